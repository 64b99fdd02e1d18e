package obligo.engine.durable;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import obligo.engine.durable.owner.AskedSource;
import obligo.engine.gate.Effort;
import obligo.engine.gate.IngestGate;
import obligo.protocol.InstanceId;

/**
 * Finds out whether a ledger makes lasting instances faster than they are stored, here or at the
 * nodes that they ask. Journals keep that backlog, and only a slower ledger bounds it. A store or a
 * node that has stopped does not count, since no pause of the ledger would help it.
 */
final class StoreBacklog {
  private static final int STORE_STOPPED_MS = 15_000;

  private static final int SOURCE_STOPPED_MS = 120_000;

  /** A source may have been away between two of its moves, so it must fall behind in several. */
  private static final long MOST_COUNTED_EPOCHS = IngestGate.MOST_LEAD_EPOCHS / 3;

  /** A ledger that leaps or sends a history makes no source slow that answers sooner than this. */
  private static final int SLOW_SOURCE_MS = 30_000;

  private static final int REVIEW_EVERY_MS = 500;

  /** How one source gets on with the rows that it is sent. */
  private static final class Lag {
    private InstanceId end = InstanceId.firstOf(0);
    private long movedAtMs = Long.MIN_VALUE;

    /** By how many epochs it was behind when it last moved, and how many of those count. */
    private long epochs;

    private long counted;
    private InstanceId awaited = InstanceId.firstOf(0);
    private long awaitedSinceMs;

    boolean hasGrownMuch(InstanceId stored, InstanceId saved, long nowMs) {
      if (end.isBefore(stored) || !stored.isBefore(saved)) {
        long now = Math.max(0, saved.epoch() - stored.epoch());
        counted = Math.clamp(counted + Math.min(now - epochs, MOST_COUNTED_EPOCHS), 0, now);
        epochs = now;
        end = stored;
        movedAtMs = nowMs;
      }
      if (!stored.isBefore(awaited)) {
        awaited = saved;
        awaitedSinceMs = nowMs;
      }
      return counted > IngestGate.MOST_LEAD_EPOCHS
          && movedAtMs > nowMs - SOURCE_STOPPED_MS
          && awaitedSinceMs <= nowMs - SLOW_SOURCE_MS;
    }
  }

  private final Effort storing = new Effort();
  private final Map<AskedSource, Lag> lags = new HashMap<>();
  private InstanceId taken = InstanceId.firstOf(0);
  private long takenAtMs = Long.MIN_VALUE;
  private long reviewAtMs = Long.MIN_VALUE;
  private boolean isASourceOutrun;

  /** The store has taken the instances before a position out of the heap. */
  void noteTaken(InstanceId position, boolean isAnyLeft, long nowMs) {
    takenAtMs = taken.isBefore(position) ? nowMs : takenAtMs;
    taken = position;
    storing.note(isAnyLeft && takenAtMs > nowMs - STORE_STOPPED_MS, nowMs);
  }

  /** The sources are sent the rows before {@code saved}. */
  void review(Collection<AskedSource> sources, InstanceId saved, long nowMs) {
    if (nowMs >= reviewAtMs) {
      reviewAtMs = nowMs + REVIEW_EVERY_MS;
      lags.keySet().retainAll(new HashSet<>(sources));
      isASourceOutrun = false;
      for (AskedSource source : sources) {
        Lag lag = lags.computeIfAbsent(source, _ -> new Lag());
        isASourceOutrun |= lag.hasGrownMuch(source.heard().cursor().end(), saved, nowMs);
      }
    }
  }

  /** The journal has so many epochs whose instances are not all declared. */
  boolean isOutrun(long undeclaredEpochs) {
    return isASourceOutrun
        || (storing.isFlatOut() && undeclaredEpochs > IngestGate.MOST_LEAD_EPOCHS);
  }
}
