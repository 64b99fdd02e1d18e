package obligo.engine.durable.rows;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import obligo.formats.ByteReader;
import obligo.model.Epochs;

/** The epochs of one node that are unknown. */
public final class GapRanges {
  /** From first to last epoch. No two touch. */
  private final NavigableMap<Long, Long> gaps = new TreeMap<>();

  /** Returns whether any of it is new. */
  public boolean add(long first, long last) {
    long from = first;
    Map.Entry<Long, Long> before = gaps.floorEntry(from);
    if (before != null && before.getValue() >= last) {
      return false;
    } else if (before != null && before.getValue() >= from - 1) {
      from = before.getKey();
    }
    var touched = gaps.subMap(from, true, Epochs.plus(last, 1), true);
    long to = touched.isEmpty() ? last : Math.max(last, touched.lastEntry().getValue());
    touched.clear();
    gaps.put(from, to);
    return true;
  }

  /** The gaps that reach into a range of epochs, which is not empty. */
  public Map<Long, Long> in(long from, long to) {
    Map.Entry<Long, Long> before = gaps.floorEntry(from);
    return gaps.subMap(
        before != null && before.getValue() >= from ? before.getKey() : from, true, to, true);
  }

  boolean isEmpty() {
    return gaps.isEmpty();
  }

  /** Reads a list that is part of another row, which before version 10 had all gaps. */
  public static Map<Long, Long> readList(ByteReader in) {
    Map<Long, Long> all = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      all.put(in.readVarint(), in.readVarint());
    }
    return all;
  }
}
