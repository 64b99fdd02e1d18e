package obligo.engine.durable;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import obligo.engine.store.Keys;
import obligo.engine.store.Row;
import obligo.engine.store.Table;
import obligo.engine.store.Tables;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.protocol.InstanceId;

/**
 * The instances to judge again once a node has answered through an epoch. A key is the node, the
 * epoch and the instance, and has no value. One that is no longer needed stays until its time.
 */
final class Deadlines {
  private static final byte[] NO_VALUE = {};

  private final Tables tables;

  /** By node, where its rows begin, so that no scan passes over those that were deleted. */
  private final Int2ObjectMap<byte[]> firstKeys = new Int2ObjectOpenHashMap<>();

  Deadlines(Tables tables) {
    this.tables = tables;
  }

  /** It is an error to name an epoch that has been {@linkplain #take taken}. */
  void add(int node, long epoch, InstanceId instance) {
    ByteWriter key = prefix(node, epoch);
    InstanceKeys.write(key, instance);
    tables.put(Table.DEADLINES, key.toByteArray(), NO_VALUE);
  }

  /** Removes and returns at most so many of those that are due. */
  List<InstanceId> take(int node, long through, int limit) {
    if (through < 0) {
      return List.of();
    }
    byte[] from = firstKeys.computeIfAbsent(node, _ -> prefix(node, 0).toByteArray());
    byte[] end = Keys.endOf(prefix(node, through).toByteArray());
    List<Row> rows = tables.scan(Table.DEADLINES, from, end, limit);
    firstKeys.put(node, rows.size() < limit ? end : rows.getLast().key());
    List<InstanceId> due = new ArrayList<>();
    for (Row row : rows) {
      var key = new ByteReader(row.key());
      var _ = Keys.readNumber(key);
      var _ = Keys.readNumber(key);
      due.add(InstanceKeys.read(key));
      tables.delete(Table.DEADLINES, row.key());
    }
    return due;
  }

  private static ByteWriter prefix(int node, long epoch) {
    var out = new ByteWriter(3 * Long.BYTES);
    Keys.writeNumber(out, node);
    Keys.writeNumber(out, epoch);
    return out;
  }
}
