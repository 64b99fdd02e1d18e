package obligo.verdicts;

import java.util.Collection;
import obligo.verdicts.pending.PendingInstances;

/**
 * Divides what a replica of a partition has for pending sets among its owners. A part of it is
 * reserved for each, so that one whose instances pile up does not stop the others. The rest is for
 * their checkpoints and shelves, and for whoever needs it.
 */
final class PendingRoom {
  /**
   * How much a pending set may grow before its owner must ask again.
   *
   * @param isShort whether what is left should be kept for instances that have a deadline
   */
  record Window(long bytes, boolean isShort) {}

  private static final long LEAST_BYTES = 64 << 10;
  private static final int RESERVED_PART = 4;

  /** No owner declares this much before it is answered. */
  private static final long WIDEST_WINDOW_BYTES = (1 << 28) - 1;

  /** To compact a pending set is worth its time once that can free this part of the room. */
  private static final int COMPACTED_PART = 16;

  /**
   * An owner is short of room once both the log and its own set can grow by less than this part.
   */
  private static final int SHORT_PART = 8;

  private final long bytes;
  private final int owners;

  PendingRoom(long bytes, int owners) {
    this.bytes = Math.max(LEAST_BYTES, bytes);
    this.owners = owners;
  }

  /** All owners may use theirs at once. */
  Window windowFor(PendingInstances own, Collection<OwnerState> all) {
    long reserve = bytes / RESERVED_PART / owners;
    if (common(all, reserve) < bytes / SHORT_PART) {
      all.forEach(each -> each.pending().packIfOver(bytes / COMPACTED_PART / owners));
    }
    long free = common(all, reserve);
    // Some is left even then, since they hear that it is short only with their next windows.
    long offered = Math.max(free / 2, free - bytes / SHORT_PART / 2);
    // Otherwise the last of it would be handed out in ever smaller parts, each good for an epoch.
    long part = free < reserve / RESERVED_PART ? 0 : offered / owners;
    long window = Math.max(0, reserve - own.bytesAtTheLog()) + part;
    return new Window(
        Math.min(WIDEST_WINDOW_BYTES, window),
        free < bytes / SHORT_PART && window < own.bytesAtTheLog() / SHORT_PART);
  }

  private long common(Collection<OwnerState> all, long reserve) {
    long free = bytes - reserve * owners;
    for (OwnerState each : all) {
      free -= Math.max(0, each.pending().bytesAtTheLog() - reserve) + each.otherBytes();
    }
    return free;
  }
}
