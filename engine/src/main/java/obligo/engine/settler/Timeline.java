package obligo.engine.settler;

import java.util.Arrays;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import obligo.protocol.Matches;

/** The epochs in which a state was set, in ascending order, each with the value that it got. */
final class Timeline {
  private static final int VALUE_BITS = 2;
  private static final int VALUE_MASK = (1 << VALUE_BITS) - 1;

  private long[] entries = new long[1];
  private int size;

  int size() {
    return size;
  }

  /** The epoch of an entry. That of the one after the last is later than any other. */
  long epoch(int entry) {
    return entry < size ? entries[entry] >> VALUE_BITS : Long.MAX_VALUE;
  }

  int value(int entry) {
    return (int) entries[entry] & VALUE_MASK;
  }

  /** Adds an entry, or replaces the last one if that is of the same epoch. */
  void set(long epoch, int value) {
    if (size > 0 && epoch(size - 1) == epoch) {
      size--;
    } else if (size == entries.length) {
      entries = Arrays.copyOf(entries, 2 * size + 1);
    }
    entries[size++] = (epoch << VALUE_BITS) | value;
  }

  /** The last entry in or before an epoch, or -1. */
  int lastThrough(long epoch) {
    // No value has all its bits set, so the search ends between two entries.
    return -Arrays.binarySearch(entries, 0, size, (epoch << VALUE_BITS) | VALUE_MASK) - 2;
  }

  /** Another, with the entries before an epoch. */
  Timeline before(long epoch) {
    var copy = new Timeline();
    copy.size = lastThrough(epoch - 1) + 1;
    copy.entries = Arrays.copyOf(entries, copy.size);
    return copy;
  }

  void clear() {
    size = 0;
  }

  void dropFirst(int count) {
    if (count > 0) {
      entries = Arrays.copyOfRange(entries, count, size);
      size -= count;
    }
  }

  void dropFrom(long epoch) {
    size = lastThrough(epoch - 1) + 1;
  }

  /** Writes the count, and then each entry's distance from the last, or from -1, and its value. */
  void write(ByteWriter out) {
    out.writeVarint(size);
    for (int entry = 0; entry < size; entry++) {
      out.writeVarint(epoch(entry) - (entry == 0 ? -1 : epoch(entry - 1)));
      out.writeVarint(value(entry));
    }
  }

  static Timeline read(ByteReader in) {
    var timeline = new Timeline();
    long epoch = -1;
    for (int left = in.readCount(); left > 0; left--) {
      epoch += in.readAtMost(Epochs.MAX + 1 - epoch);
      timeline.set(epoch, in.readBelow(Matches.UNKNOWN + 1));
    }
    return timeline;
  }
}
