package obligo.engine.durable;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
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
 * The instances to judge again once a node has answered through an epoch. Neighbours of one rule
 * mostly share their deadline, so they share a row. One that is no longer needed stays until its
 * time.
 *
 * <pre>
 * key   = node epoch instance      the first of 64 entries
 * value = bitmap                   of those entries, as a varint
 * </pre>
 */
final class Deadlines {
  private record Key(int node, long epoch, InstanceId first) {}

  private final Tables tables;
  private final Object2LongMap<Key> added = new Object2LongLinkedOpenHashMap<>();

  /** By node, where its rows begin, so that no scan passes over those that were deleted. */
  private final Int2ObjectMap<byte[]> firstKeys = new Int2ObjectOpenHashMap<>();

  Deadlines(Tables tables) {
    this.tables = tables;
  }

  /** It is an error to name an epoch that has been {@linkplain #take taken}. */
  void add(int node, long epoch, InstanceId id) {
    int place = id.entry() % Long.SIZE;
    var key = new Key(node, epoch, new InstanceId(id.epoch(), id.entry() - place, id.rule()));
    added.put(key, added.getLong(key) | 1L << place);
  }

  /** Gives the tables those that have been added. */
  void write() {
    for (var each : added.object2LongEntrySet()) {
      ByteWriter key = prefix(each.getKey().node(), each.getKey().epoch());
      InstanceKeys.write(key, each.getKey().first());
      byte[] earlier = tables.get(Table.DEADLINES, key.toByteArray());
      long had = earlier == null ? 0 : bitmapOf(earlier);
      if ((each.getLongValue() & ~had) != 0) {
        var value = new ByteWriter(2 * Long.BYTES);
        value.writeVarint(had | each.getLongValue());
        tables.put(Table.DEADLINES, key.toByteArray(), value.toByteArray());
      }
    }
    added.clear();
  }

  /** About so many of those that are due through an epoch. There are fewer only if that is all. */
  List<InstanceId> peek(int node, long through, int limit) {
    List<InstanceId> due = new ArrayList<>();
    var _ = read(node, through, limit, due);
    return due;
  }

  /** The same, and removes them. */
  List<InstanceId> take(int node, long through, int limit) {
    List<InstanceId> due = new ArrayList<>();
    List<Row> rows = read(node, through, limit, due);
    firstKeys.put(node, due.size() < limit ? endKey(node, through) : rows.getLast().key());
    rows.forEach(row -> tables.delete(Table.DEADLINES, row.key()));
    return due;
  }

  private List<Row> read(int node, long through, int limit, List<InstanceId> due) {
    write();
    List<Row> all = new ArrayList<>();
    byte[] end = endKey(node, through);
    byte[] from = firstKeys.computeIfAbsent(node, _ -> endKey(node, -1));
    while (due.size() < limit) {
      int count = Math.ceilDiv(limit - due.size(), Long.SIZE / 4);
      List<Row> rows = tables.scan(Table.DEADLINES, from, end, count);
      rows.forEach(row -> addInstances(row, due));
      all.addAll(rows);
      if (rows.size() < count) {
        break;
      }
      from = Keys.after(rows.getLast().key());
    }
    return all;
  }

  private static byte[] endKey(int node, long through) {
    return prefix(node, through + 1).toByteArray();
  }

  private static void addInstances(Row row, List<InstanceId> to) {
    var key = new ByteReader(row.key());
    var _ = Keys.readNumber(key);
    var _ = Keys.readNumber(key);
    InstanceId first = InstanceKeys.read(key);
    for (long left = bitmapOf(row.value()); left != 0; left &= left - 1) {
      int entry = first.entry() + Long.numberOfTrailingZeros(left);
      to.add(new InstanceId(first.epoch(), entry, first.rule()));
    }
  }

  private static long bitmapOf(byte[] value) {
    return new ByteReader(value).readVarint();
  }

  private static ByteWriter prefix(int node, long epoch) {
    var out = new ByteWriter(3 * Long.BYTES);
    Keys.writeNumber(out, node);
    Keys.writeNumber(out, epoch);
    return out;
  }
}
