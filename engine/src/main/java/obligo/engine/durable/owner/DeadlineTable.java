package obligo.engine.durable.owner;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongMap;
import java.util.ArrayList;
import java.util.List;
import obligo.engine.durable.rows.InstanceKeys;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import obligo.protocol.InstanceId;
import obligo.state.Keys;
import obligo.state.Row;
import obligo.state.Table;
import obligo.state.Tables;
import org.jspecify.annotations.Nullable;

/**
 * The rows of the {@link Deadlines}, by lane and epoch. Neighbours of one rule mostly share their
 * deadline, so they share a row. One that is no longer needed stays until its time.
 *
 * <pre>
 * key   = lane epoch instance      the first of 64 entries
 * value = bitmap                   of those entries, as a varint
 * </pre>
 */
final class DeadlineTable {
  private record Key(long lane, long epoch, InstanceId first) {}

  private final Tables tables;
  private final Object2LongMap<Key> added = new Object2LongLinkedOpenHashMap<>();

  /** By lane, where its rows begin, so that no scan passes over those that were deleted. */
  private final Long2ObjectMap<byte[]> firstKeys = new Long2ObjectOpenHashMap<>();

  /** By lane, no row has an earlier epoch. So time passes without a read. */
  private final Long2LongMap firstEpochs = new Long2LongOpenHashMap();

  DeadlineTable(Tables tables) {
    this.tables = tables;
  }

  /** It is an error to name an epoch that has been {@linkplain #take taken}. */
  void add(long lane, long epoch, InstanceId id) {
    int place = id.entry() % Long.SIZE;
    var key = new Key(lane, epoch, new InstanceId(id.epoch(), id.entry() - place, id.rule()));
    firstEpochs.put(lane, Math.min(epoch, firstEpochs.get(lane)));
    added.put(key, added.getLong(key) | 1L << place);
  }

  /** Gives the tables those that have been added. */
  void write() {
    for (var each : added.object2LongEntrySet()) {
      ByteWriter key = prefix(each.getKey().lane(), each.getKey().epoch());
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
  List<InstanceId> peek(long lane, long through, int limit) {
    List<InstanceId> due = new ArrayList<>();
    var _ = read(lane, through, limit, due);
    return due;
  }

  /** The same, and removes them. */
  List<InstanceId> take(long lane, long through, int limit) {
    if (limit <= 0 || through < firstEpochs.get(lane)) {
      return List.of();
    }
    List<InstanceId> due = new ArrayList<>();
    List<Row> rows = read(lane, through, limit, due);
    firstKeys.put(lane, due.size() < limit ? endKey(lane, through) : rows.getLast().key());
    rows.forEach(row -> tables.delete(Table.DEADLINES, row.key()));
    if (due.size() < limit) {
      firstEpochs.put(lane, firstEpochAfter(lane, through));
    }
    return due;
  }

  /**
   * Adds those of some epochs until there are about so many, and removes none. Returns the key at
   * which a further call goes on, or null if that was all.
   */
  byte @Nullable [] readOn(
      long lane, long first, long last, byte @Nullable [] next, int limit, List<InstanceId> due) {
    List<Row> rows =
        read(next == null ? endKey(lane, first - 1) : next, endKey(lane, last), limit, due);
    return due.size() < limit ? null : Keys.after(rows.getLast().key());
  }

  /** No row of the lane has an earlier epoch. */
  long firstEpoch(long lane) {
    return Math.min(Epochs.FOREVER, firstEpochs.get(lane));
  }

  private long firstEpochAfter(long lane, long epoch) {
    List<Row> next =
        tables.scan(Table.DEADLINES, endKey(lane, epoch), endKey(lane, Epochs.FOREVER), 1);
    if (next.isEmpty()) {
      return Long.MAX_VALUE;
    }
    var key = new ByteReader(next.getFirst().key());
    var _ = Keys.readNumber(key);
    return Keys.readNumber(key);
  }

  private List<Row> read(long lane, long through, int limit, List<InstanceId> due) {
    byte[] first = firstKeys.computeIfAbsent(lane, _ -> endKey(lane, -1));
    return read(first, endKey(lane, through), limit, due);
  }

  private List<Row> read(byte[] first, byte[] end, int limit, List<InstanceId> due) {
    write();
    List<Row> all = new ArrayList<>();
    for (byte[] from = first; due.size() < limit; ) {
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

  private static byte[] endKey(long lane, long through) {
    return prefix(lane, through + 1).toByteArray();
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

  private static ByteWriter prefix(long lane, long epoch) {
    var out = new ByteWriter(3 * Long.BYTES);
    Keys.writeNumber(out, lane);
    Keys.writeNumber(out, epoch);
    return out;
  }
}
