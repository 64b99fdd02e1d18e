package obligo.engine.durable.rows;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.state.Keys;
import obligo.state.Table;
import obligo.state.Tables;
import org.jspecify.annotations.Nullable;

/**
 * Values whose texts are too long to be copied into a row for every rule. Each is kept once in
 * {@link Table#PROGRESS}, for as long as it has a <b>user</b>: a row that holds its name.
 *
 * <pre>
 * key = letter name                value = its bytes
 * key = letter name table key      value = none, for each user
 * </pre>
 */
public final class SharedValues<T> {
  public static final int LEAST_CHARS = 2048;

  private final Tables tables;
  private final Progress kind;

  private final Recent<ByteBuffer, T> recent = new Recent<>();

  /** No name may begin with another. */
  public SharedValues(Tables tables, Progress kind) {
    this.tables = tables;
    this.kind = kind;
  }

  public static boolean areLarge(String[] texts) {
    return charsOf(texts) >= LEAST_CHARS;
  }

  /** What stays in a row in place of these. */
  public static String[] emptied(String[] texts) {
    String[] empty = new String[texts.length];
    Arrays.fill(empty, "");
    return empty;
  }

  static long charsOf(String[] texts) {
    long chars = 0;
    for (String text : texts) {
      chars += text.length();
    }
    return chars;
  }

  public boolean isEmpty() {
    return !hasRowsAfter(kind.beginKey().toByteArray());
  }

  /** It is an error if it has no user. */
  public T get(byte[] name, Function<ByteReader, T> reader) {
    return requireNonNull(find(name, reader));
  }

  public @Nullable T find(byte[] name, Function<ByteReader, T> reader) {
    T value = recent.get(ByteBuffer.wrap(name));
    byte[] bytes = value == null ? tables.get(Table.PROGRESS, keyOf(name).toByteArray()) : null;
    if (bytes != null) {
      value = reader.apply(new ByteReader(bytes));
      recent.put(ByteBuffer.wrap(name), value, bytes.length);
    }
    return value;
  }

  public void addUser(byte[] name, Consumer<ByteWriter> writer, Table table, byte[] user) {
    byte[] key = keyOf(name).toByteArray();
    if (!hasRowsAfter(key)) {
      var value = new ByteWriter();
      writer.accept(value);
      tables.put(Table.PROGRESS, key, value.toByteArray());
    }
    tables.put(Table.PROGRESS, keyOf(name, table, user), new byte[0]);
  }

  public void removeUser(byte[] name, Table table, byte[] user) {
    tables.delete(Table.PROGRESS, keyOf(name, table, user));
    byte[] key = keyOf(name).toByteArray();
    if (!hasRowsAfter(key)) {
      tables.delete(Table.PROGRESS, key);
    }
  }

  private boolean hasRowsAfter(byte[] prefix) {
    return !tables.scan(Table.PROGRESS, Keys.after(prefix), Keys.endOf(prefix), 1).isEmpty();
  }

  private ByteWriter keyOf(byte[] name) {
    ByteWriter key = kind.beginKey();
    key.writeRaw(name, 0, name.length);
    return key;
  }

  private byte[] keyOf(byte[] name, Table table, byte[] user) {
    ByteWriter key = keyOf(name);
    key.writeText(table.name());
    key.writeRaw(user, 0, user.length);
    return key.toByteArray();
  }
}
