package obligo.monitor;

import java.util.List;
import java.util.Optional;
import obligo.model.Batch;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a node's ingest must refuse batches for want of heap. Threads may share it.
 *
 * <p>The room for instances and for obligations is freed by later epochs, perhaps this ledger's
 * own. So a refusal for that room is final only while nobody waits for this node. Otherwise a
 * ledger that insists is let in, and its epochs wait in the journal until the owner has room.
 */
public final class IngestGate {
  /** What a node has no room for. */
  public enum Shortage {
    INSTANCES,
    /** The settler must take every saved epoch, so these cannot wait in the journal. */
    STATE_KEYS,
    OBLIGATIONS
  }

  /** A ledger that would rather drop events than have late verdicts has so long to do that. */
  private static final int INSIST_MS = 2_000;

  private final Runnable onOverflow;
  private @Nullable Position refusedAt;
  private long refusedSinceMs;

  /** It lasts until the owner has caught up, or the ledger would have to insist on every batch. */
  private boolean isOverflowing;

  /** {@code onOverflow} is told when it begins to let batches in that there is no room for. */
  public IngestGate(Runnable onOverflow) {
    this.onOverflow = onOverflow;
  }

  /** Empty if the batches may be saved. {@code saved} is the journal's position. */
  public synchronized Optional<Shortage> refusal(
      NodeMonitor.Pressure pressure, List<Batch> batches, Position saved, long nowMs) {
    List<Batch> fresh = batches.stream().filter(batch -> batch.next().isAfter(saved)).toList();
    isOverflowing &= pressure.full() || pressure.crowdedPeer().isPresent() || pressure.behind();
    boolean fitsHere = fresh.stream().allMatch(pressure::hasRoomForInstances);
    boolean fitsAtPeers = fresh.stream().allMatch(pressure::hasRoomAtPeers);
    boolean mayPass =
        (fitsHere && fitsAtPeers) || (hasInsisted(saved, nowMs) && pressure.awaited());
    if (!mayPass && !fitsHere) {
      return Optional.of(Shortage.INSTANCES);
    }
    if (!fresh.stream().allMatch(pressure::hasRoomForStates)) {
      return Optional.of(Shortage.STATE_KEYS);
    }
    if (!mayPass) {
      return Optional.of(Shortage.OBLIGATIONS);
    }
    if (!isOverflowing && !(fitsHere && fitsAtPeers)) {
      isOverflowing = true;
      onOverflow.run();
    }
    return Optional.empty();
  }

  private boolean hasInsisted(Position saved, long nowMs) {
    if (!saved.equals(refusedAt)) {
      refusedAt = saved;
      refusedSinceMs = nowMs;
    }
    return isOverflowing || nowMs - refusedSinceMs >= INSIST_MS;
  }
}
