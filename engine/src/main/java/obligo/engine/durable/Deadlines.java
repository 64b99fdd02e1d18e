package obligo.engine.durable;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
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

  /** At most so many of those that are due through an epoch. */
  List<InstanceId> peek(int node, long through, int limit) {
    return tables.scan(Table.DEADLINES, firstKey(node), endKey(node, through), limit).stream()
        .map(Deadlines::instanceOf)
        .toList();
  }

  /** The same, and removes them. */
  List<InstanceId> take(int node, long through, int limit) {
    byte[] end = endKey(node, through);
    List<Row> rows = tables.scan(Table.DEADLINES, firstKey(node), end, limit);
    firstKeys.put(node, rows.size() < limit ? end : rows.getLast().key());
    rows.forEach(row -> tables.delete(Table.DEADLINES, row.key()));
    return rows.isEmpty() ? List.of() : rows.stream().map(Deadlines::instanceOf).toList();
  }

  private byte[] firstKey(int node) {
    return firstKeys.computeIfAbsent(node, _ -> endKey(node, -1));
  }

  private static byte[] endKey(int node, long through) {
    return prefix(node, through + 1).toByteArray();
  }

  private static InstanceId instanceOf(Row row) {
    var key = new ByteReader(row.key());
    var _ = Keys.readNumber(key);
    var _ = Keys.readNumber(key);
    return InstanceKeys.read(key);
  }

  private static ByteWriter prefix(int node, long epoch) {
    var out = new ByteWriter(3 * Long.BYTES);
    Keys.writeNumber(out, node);
    Keys.writeNumber(out, epoch);
    return out;
  }
}
