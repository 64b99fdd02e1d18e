package obligo.verdicts;

import java.util.Collection;
import obligo.verdicts.pending.PendingInstances;

/**
 * Divides what a replica of a partition has for pending sets among its owners. A part of it is
 * reserved for each, so that one whose instances pile up does not stop the others. The rest is for
 * their checkpoints, and for whoever needs it.
 */
final class PendingRoom {
  private static final long LEAST_BYTES = 64 << 10;
  private static final int RESERVED_PART = 4;

  /** No owner declares this much before it is answered. */
  private static final long WIDEST_WINDOW_BYTES = (1 << 28) - 1;

  /** To compact a pending set is worth its time once that can free this part of the room. */
  private static final int COMPACTED_PART = 16;

  private final long bytes;
  private final int owners;

  PendingRoom(long bytes, int owners) {
    this.bytes = Math.max(LEAST_BYTES, bytes);
    this.owners = owners;
  }

  /**
   * How much one of the pending sets may grow before its owner must ask again. All owners may use
   * theirs at once.
   */
  long windowFor(PendingInstances own, Collection<OwnerState> all) {
    long reserve = bytes / RESERVED_PART / owners;
    if (common(all, reserve) < bytes / COMPACTED_PART) {
      all.forEach(each -> each.pending().compactIfOver(bytes / COMPACTED_PART / owners));
    }
    long free = common(all, reserve);
    // Otherwise the last of it would be handed out in ever smaller parts, each good for an epoch.
    long part = free < reserve / RESERVED_PART ? 0 : free / owners;
    return Math.min(WIDEST_WINDOW_BYTES, Math.max(0, reserve - own.bytesAtTheLog()) + part);
  }

  private long common(Collection<OwnerState> all, long reserve) {
    long free = bytes - reserve * owners;
    for (OwnerState each : all) {
      free -= Math.max(0, each.pending().bytesAtTheLog() - reserve) + each.checkpointBytes();
    }
    return free;
  }
}
