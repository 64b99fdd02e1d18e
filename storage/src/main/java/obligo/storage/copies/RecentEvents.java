package obligo.storage.copies;

import java.util.Arrays;

/**
 * The latest events of a stream, as bytes in a ring. It grows to hold some seconds of its node's
 * events, alike at both ends.
 *
 * <pre>
 * record = symbol bound* event          two bytes for the symbol and for each bound
 * </pre>
 */
final class RecentEvents {
  static final int NONE = -1;
  private static final int ENTRIES_KEPT = 24;
  private static final int MOST_EVENTS = 1 << 17;
  private static final int MOST_BYTES = 4 << 20;

  private byte[] ring = new byte[32 << 10];
  private long[] starts = new long[512];
  private long count;
  private long end;
  private long oldestEvent;
  private long oldestByte;
  private long countBeforeEntry;
  private long endBeforeEntry;

  byte[] ring() {
    return ring;
  }

  long count() {
    return count;
  }

  int capacity() {
    return starts.length;
  }

  /** The record of the event so many before the present one, or {@link #NONE}. */
  int ago(long distance) {
    if (distance <= 0 || distance > starts.length || count - distance < oldestEvent) {
      return NONE;
    }
    long start = starts[(int) (count - distance) & (starts.length - 1)];
    return start < oldestByte || end - start > ring.length ? NONE : (int) start & (ring.length - 1);
  }

  int symbol(int record) {
    return (ring[record] & 255) | (ring[record + 1] & 255) << 8;
  }

  /** Where a field begins in the ring. The one after the last stands for the end. */
  int bound(int record, int field) {
    return record + symbol(record + 2 + 2 * field);
  }

  /** Where the event itself begins. */
  static int start(int record, int fields) {
    return record + 4 + 2 * fields;
  }

  void add(int symbol, byte[] entry, int from, int[] bounds, int fields) {
    int head = start(0, fields);
    int length = head + bounds[fields] - from;
    int record = (int) end & (ring.length - 1);
    if (record + length > ring.length) {
      end += ring.length - record;
      record = 0;
    }
    put(record, symbol);
    for (int i = 0; i <= fields; i++) {
      put(record + 2 + 2 * i, head + bounds[i] - from);
    }
    System.arraycopy(entry, from, ring, record + head, length - head);
    starts[(int) count++ & (starts.length - 1)] = end;
    end += length;
  }

  private void put(int at, int value) {
    ring[at] = (byte) value;
    ring[at + 1] = (byte) (value >> 8);
  }

  /** A ring that is copied into both halves of a larger one keeps everything in its place. */
  void endEntry() {
    while (ring.length < Math.min(MOST_BYTES, ENTRIES_KEPT * (end - endBeforeEntry))) {
      oldestByte = Math.max(oldestByte, end - ring.length);
      ring = Arrays.copyOf(ring, 2 * ring.length);
      System.arraycopy(ring, 0, ring, ring.length / 2, ring.length / 2);
    }
    while (starts.length < Math.min(MOST_EVENTS, ENTRIES_KEPT * (count - countBeforeEntry))) {
      oldestEvent = Math.max(oldestEvent, count - starts.length);
      starts = Arrays.copyOf(starts, 2 * starts.length);
      System.arraycopy(starts, 0, starts, starts.length / 2, starts.length / 2);
    }
    countBeforeEntry = count;
    endBeforeEntry = end;
  }
}
