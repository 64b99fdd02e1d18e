package obligo.engine.catchup;

import java.util.Arrays;
import java.util.function.IntConsumer;

/** The entries of one epoch whose instances of one rule are held, in about a byte each. */
final class HeldRun {
  /** What it takes of the heap without its entries. */
  private static final int EMPTY_BYTES = 72;

  private static final int LEAST_CAPACITY = 8;

  /** In place of the distance from the entry before, it says that the entry itself follows. */
  private static final byte WHOLE = Byte.MIN_VALUE;

  final long epoch;
  private byte[] coded = new byte[LEAST_CAPACITY];
  private int head;
  private int end;
  private int lastAdded;
  private int lastTaken;
  private int size;

  HeldRun(long epoch) {
    this.epoch = epoch;
  }

  int size() {
    return size;
  }

  /** By estimate. Its array is about half full. */
  long bytes() {
    return size == 0 ? 0 : EMPTY_BYTES + 2L * (end - head);
  }

  void add(int entry) {
    if (end + 1 + Integer.BYTES > coded.length) {
      resize();
    }
    boolean isNear = Math.abs(entry - lastAdded) <= Byte.MAX_VALUE;
    coded[end++] = isNear ? (byte) (entry - lastAdded) : WHOLE;
    for (int shift = 0; !isNear && shift < Integer.SIZE; shift += Byte.SIZE) {
      coded[end++] = (byte) (entry >>> shift);
    }
    lastAdded = entry;
    size++;
  }

  /** Removes the entry that was added first. */
  int take() {
    lastTaken = entryAt(head, lastTaken);
    head = after(head);
    size--;
    if (size > 0 && head > end - head) {
      resize();
    }
    return lastTaken;
  }

  void forEach(IntConsumer entries) {
    int entry = lastTaken;
    for (int at = head; at < end; at = after(at)) {
      entry = entryAt(at, entry);
      entries.accept(entry);
    }
  }

  private int entryAt(int at, int entryBefore) {
    if (coded[at] != WHOLE) {
      return entryBefore + coded[at];
    }
    int entry = 0;
    for (int i = 0; i < Integer.BYTES; i++) {
      entry |= Byte.toUnsignedInt(coded[at + 1 + i]) << (i * Byte.SIZE);
    }
    return entry;
  }

  private int after(int at) {
    return at + 1 + (coded[at] == WHOLE ? Integer.BYTES : 0);
  }

  private void resize() {
    coded = Arrays.copyOfRange(coded, head, end + (end - head) / 2 + LEAST_CAPACITY);
    end -= head;
    head = 0;
  }
}
