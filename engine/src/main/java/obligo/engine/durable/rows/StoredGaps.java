package obligo.engine.durable.rows;

import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import obligo.state.Keys;
import obligo.state.Table;
import obligo.state.Tables;

/**
 * {@link GapRanges} with a row of {@link Table#PROGRESS} for each, so that a commit has only those
 * that have changed.
 *
 * <pre>
 * key = prefix first-epoch        value = last-epoch
 * </pre>
 */
public final class StoredGaps {
  private final Tables tables;
  private final byte[] prefix;
  private final GapRanges ranges = new GapRanges();

  public StoredGaps(Tables tables, byte[] prefix) {
    this.tables = tables;
    this.prefix = prefix;
  }

  /** Takes a row that the store has, whose key has been read to the end of the prefix. */
  public void load(ByteReader key, ByteReader value) {
    var _ = ranges.add(Keys.readNumber(key), value.readVarint());
  }

  /** Returns whether any of it is new. */
  public boolean add(long first, long last) {
    List<Long> touched = List.copyOf(in(first - 1, Epochs.plus(last, 1)).keySet());
    if (!ranges.add(first, last)) {
      return false;
    }
    touched.forEach(from -> tables.delete(Table.PROGRESS, keyOf(from)));
    in(first, first).forEach(this::put);
    return true;
  }

  /** See {@link GapRanges#in}. Nobody changes the map. */
  public Map<Long, Long> in(long from, long to) {
    return ranges.in(from, to);
  }

  /** It is an error if there is none. */
  public long firstEpoch() {
    return in(0, Epochs.FOREVER).keySet().iterator().next();
  }

  public boolean isEmpty() {
    return ranges.isEmpty();
  }

  /** Deletes those that end before an epoch, up to a limit. Returns how many. */
  public int forgetBefore(long epoch, int limit) {
    int forgotten = 0;
    var each = in(0, Epochs.FOREVER).entrySet().iterator();
    for (; forgotten < limit && each.hasNext(); forgotten++) {
      Map.Entry<Long, Long> gap = each.next();
      if (gap.getValue() >= epoch) {
        break;
      }
      tables.delete(Table.PROGRESS, keyOf(gap.getKey()));
      each.remove();
    }
    return forgotten;
  }

  private void put(long first, long last) {
    var value = new ByteWriter(Long.BYTES);
    value.writeVarint(last);
    tables.put(Table.PROGRESS, keyOf(first), value.toByteArray());
  }

  private byte[] keyOf(long first) {
    var key = new ByteWriter(prefix.length + Long.BYTES);
    key.writeRaw(prefix, 0, prefix.length);
    Keys.writeNumber(key, first);
    return key.toByteArray();
  }
}
