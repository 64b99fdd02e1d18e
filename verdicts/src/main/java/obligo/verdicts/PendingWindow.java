package obligo.verdicts;

import java.util.ArrayDeque;
import java.util.Deque;
import obligo.verdicts.pending.PendingInstances;

/**
 * How much an owner may still add to its pending set. Each acknowledgement says what the log has
 * room for beyond the records that it covers. All amounts are in the running total of declared
 * bytes.
 */
final class PendingWindow {
  /** What an owner may declare before the log has said anything. */
  private static final long FIRST_BYTES = 16 << 10;

  /** Other owners may have made room, and the log says so only in answer to a record. */
  private static final int ASK_EVERY_MS = 500;

  /** So much had been declared by this place in the stream. */
  private record Mark(long offset, long declared) {}

  private final Deque<Mark> unacknowledged = new ArrayDeque<>();
  private long acknowledgedOffset;
  private long start;
  private long size = FIRST_BYTES;
  private long writtenThrough;
  private long askAtMs;
  private boolean isShort;

  boolean isOpen(long declared) {
    return declared - start < size;
  }

  boolean isShort() {
    return isShort;
  }

  /** Whether the log's last word was that it has no room at all. */
  boolean isShut() {
    return size == 0;
  }

  boolean isHalfUsed(long declared) {
    return declared - start >= size / 2;
  }

  /** When a record must be written for the window's sake, even one that says nothing. */
  long dueMs(PendingInstances pending) {
    long declared = pending.declaredBytes();
    if (isHalfUsed(declared) && declared > writtenThrough) {
      return 0;
    }
    boolean wantsRoom = !isOpen(declared) || isShort;
    return wantsRoom && unacknowledged.isEmpty() ? askAtMs : Long.MAX_VALUE;
  }

  /** The stream has been written up to this offset. */
  void written(long offset, long declared, long nowMs) {
    unacknowledged.add(new Mark(offset, declared));
    writtenThrough = declared;
    askAtMs = nowMs + ASK_EVERY_MS;
  }

  void acknowledge(long offset, long bytes, boolean isShort) {
    if (offset >= acknowledgedOffset) {
      acknowledgedOffset = offset;
      size = bytes;
      this.isShort = isShort;
      while (!unacknowledged.isEmpty() && unacknowledged.getFirst().offset <= offset) {
        start = unacknowledged.removeFirst().declared;
      }
    }
  }
}
