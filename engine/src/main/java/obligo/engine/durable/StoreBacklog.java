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

  /** A source has stopped if it has stored nothing for so long, and is slow if rows wait longer. */
  private static final int SLOW_SOURCE_MS = 30_000;

  private static final int REVIEW_EVERY_MS = 500;

  /** How one source gets on with the rows that it is sent. */
  private static final class Lag {
    private InstanceId end = InstanceId.firstOf(0);
    private long movedAtMs = Long.MIN_VALUE;

    /** In epochs, since it last stopped. One that returns with a backlog is not slow for that. */
    private long least;

    private InstanceId awaited = InstanceId.firstOf(0);
    private long awaitedSinceMs;

    boolean hasGrownMuch(InstanceId stored, InstanceId saved, long nowMs) {
      long epochs = saved.epoch() - stored.epoch();
      boolean hadStopped = movedAtMs <= nowMs - SLOW_SOURCE_MS;
      least = hadStopped ? epochs : Math.min(least, epochs);
      movedAtMs = end.isBefore(stored) || !stored.isBefore(saved) ? nowMs : movedAtMs;
      end = stored;
      if (!stored.isBefore(awaited)) {
        awaited = saved;
        awaitedSinceMs = nowMs;
      }
      return epochs - least > IngestGate.MOST_LEAD_EPOCHS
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
