package obligo.engine.gate;

import java.util.List;
import java.util.Optional;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * Says whether a node must refuse batches for want of heap or of processor time. Threads may share
 * it.
 *
 * <p>Epochs with no events are always taken. They cost next to nothing, and let deadlines pass.
 *
 * <p>The room for instances is freed by later epochs, perhaps this ledger's own. So while somebody
 * waits for this node, a ledger that insists is let in, and its instances wait in the journal. That
 * ends once the overflow {@linkplain Overflow#isLong is long}, which bounds what the journal holds.
 */
public final class IngestGate {
  /** What a node is short of. */
  public enum Shortage {
    INSTANCES,
    /** Its monitor works flat out, and is far behind its ledger. */
    OWN_TIME,
    /** The hubs or nodes that it asks have the epochs, but are far behind with its questions. */
    PEERS_TIME,
    /** Lasting instances come faster than they are stored, here or at the nodes that they ask. */
    STORES,
    /** The settler must take every saved epoch, so these cannot wait in the journal. */
    STATE_KEYS
  }

  /** How far a ledger may run ahead of a monitor that is working flat out. */
  public static final long MOST_LEAD_EPOCHS = 600;

  /** A ledger that would rather drop events than have late verdicts has so long to do that. */
  private static final int INSIST_MS = 2_000;

  /**
   * By then every window that a refusal waits for would have ended. So the instances wait for a
   * node that is away, which must not stop this one.
   */
  private static final int LONGEST_REFUSAL_MS = 90_000;

  /** An overflow is over once it has not been seen for so long. One slow probe hides it briefly. */
  private static final int CALM_MS = 5_000;

  private final EpochOffset offset;
  private final Runnable onOverflow;
  private @Nullable Position refusedAt;
  private long refusedSinceMs;
  private long overflowSeenMs;

  /** It lasts as long as the overflow, or the ledger would have to insist on every batch. */
  private boolean hasGivenIn;

  /** {@code onOverflow} is told when it begins to let batches in that there is no room for. */
  public IngestGate(EpochOffset offset, Runnable onOverflow) {
    this.offset = offset;
    this.onOverflow = onOverflow;
  }

  /**
   * Empty if the batches may be saved. {@code saved} is the journal's position, as ledgers count.
   */
  public synchronized Optional<Shortage> refusal(
      Pressure pressure, List<Batch> batches, Position saved, long nowMs) {
    List<Batch> fresh = batches.stream().filter(batch -> batch.next().isAfter(saved)).toList();
    if (!pressure.instances().types().isEmpty()) {
      overflowSeenMs = nowMs;
    } else if (nowMs - overflowSeenMs >= CALM_MS) {
      hasGivenIn = false;
    }
    if (!fresh.stream().allMatch(pressure.keys()::admits)) {
      return Optional.of(Shortage.STATE_KEYS);
    } else if (offset.internal(saved.epoch()) - pressure.workingOn() > MOST_LEAD_EPOCHS
        && fresh.stream().anyMatch(batch -> !batch.events().isEmpty())) {
      boolean isStoring = pressure.instances().shortage() == Shortage.STORES;
      return Optional.of(isStoring ? Shortage.STORES : Shortage.OWN_TIME);
    } else if (fresh.stream().allMatch(pressure.instances()::admits)) {
      return Optional.empty();
    } else if (refusedForMs(saved, nowMs) < patienceMs(pressure)) {
      return Optional.of(pressure.instances().shortage());
    } else if (!hasGivenIn) {
      hasGivenIn = true;
      onOverflow.run();
    }
    return Optional.empty();
  }

  private long patienceMs(Pressure pressure) {
    if (pressure.instances().isLong()) {
      return LONGEST_REFUSAL_MS;
    }
    return hasGivenIn ? 0 : pressure.isAwaited() ? INSIST_MS : LONGEST_REFUSAL_MS;
  }

  private long refusedForMs(Position saved, long nowMs) {
    if (!saved.equals(refusedAt)) {
      refusedAt = saved;
      refusedSinceMs = nowMs;
    }
    return nowMs - refusedSinceMs;
  }
}
