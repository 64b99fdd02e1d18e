package obligo.engine.durable;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import obligo.engine.store.Keys;
import obligo.engine.store.Table;
import obligo.engine.store.Tables;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;
import obligo.protocol.InstanceId;
import org.jspecify.annotations.Nullable;

/**
 * The triggers whose texts are too long to be copied into the row of each of their instances. Each
 * is kept once in {@link Table#PROGRESS}, for as long as it has a <b>user</b>: a row that names it.
 *
 * <pre>
 * key = letter epoch entry                value = the event
 * key = letter epoch entry table key      value = none, for each user
 * </pre>
 */
final class LargeTriggers {
  private static final int LEAST_CHARS = 2048;

  private final Tables tables;

  /** The instances of one trigger are neighbours, so only the last that was read is in the heap. */
  private byte @Nullable [] lastKey;

  private Event last = Event.UNDECLARED;

  LargeTriggers(Tables tables) {
    this.tables = tables;
  }

  static boolean isLarge(Event trigger) {
    long chars = 0;
    for (String text : trigger.texts()) {
      chars += text.length();
    }
    return chars >= LEAST_CHARS;
  }

  /** It is an error if it has no user. */
  Event get(InstanceId id, BatchBytes codec) {
    byte[] key = keyOf(id).toByteArray();
    if (!Arrays.equals(key, lastKey)) {
      last = codec.readEvent(new ByteReader(requireNonNull(tables.get(Table.PROGRESS, key))));
      lastKey = key;
    }
    return last;
  }

  void addUser(StoredInstance instance, BatchBytes codec, Table table, byte[] user) {
    byte[] key = keyOf(instance.id).toByteArray();
    if (!hasUsers(key)) {
      var value = new ByteWriter();
      codec.writeEvent(instance.trigger(), value);
      tables.put(Table.PROGRESS, key, value.toByteArray());
    }
    tables.put(Table.PROGRESS, keyOf(instance.id, table, user), new byte[0]);
  }

  void removeUser(InstanceId id, Table table, byte[] user) {
    tables.delete(Table.PROGRESS, keyOf(id, table, user));
    byte[] key = keyOf(id).toByteArray();
    if (!hasUsers(key)) {
      tables.delete(Table.PROGRESS, key);
    }
  }

  private boolean hasUsers(byte[] key) {
    return !tables.scan(Table.PROGRESS, Keys.after(key), Keys.endOf(key), 1).isEmpty();
  }

  private static ByteWriter keyOf(InstanceId id) {
    ByteWriter key = Progress.TRIGGER.beginKey();
    Keys.writeNumber(key, id.epoch());
    Keys.writeNumber(key, id.entry());
    return key;
  }

  private static byte[] keyOf(InstanceId id, Table table, byte[] user) {
    ByteWriter key = keyOf(id);
    key.writeText(table.name());
    key.writeRaw(user, 0, user.length);
    return key.toByteArray();
  }
}
