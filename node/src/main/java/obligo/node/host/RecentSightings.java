package obligo.node.host;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.function.LongSupplier;
import obligo.control.ControlPosition;
import obligo.node.host.ControlCalls.Sighting;

/**
 * The last positions that a {@link ControlWitness} has saved. It has shown each to the control log
 * before it took the next, and goes on showing the last, so it vouches for all of them. Any thread
 * may call it.
 */
final class RecentSightings {
  private static final int KEPT = 16;
  private static final int FRESH_MS = 2_500;

  private final LongSupplier monotonicMs;
  private final Deque<ControlPosition> positions = new ArrayDeque<>();
  private Optional<Sighting> last = Optional.empty();
  private long lastMs;

  RecentSightings(LongSupplier monotonicMs) {
    this.monotonicMs = monotonicMs;
  }

  /** Takes an answer of the control log, after which the witness has that position. */
  synchronized void note(Sighting sighting, ControlPosition saved) {
    if (!sighting.haltReason().isEmpty()) {
      positions.clear();
      last = Optional.empty();
    } else if (sighting.position().equals(saved)) {
      if (!positions.contains(saved)) {
        positions.add(saved);
      }
      if (positions.size() > KEPT) {
        positions.remove();
      }
      last = Optional.of(sighting);
      lastMs = monotonicMs.getAsLong();
    }
  }

  synchronized boolean has(ControlPosition position) {
    return position.equals(ControlPosition.NONE) || positions.contains(position);
  }

  /** What the control log has just said, unless it has halted or fallen silent. */
  synchronized Optional<Sighting> fresh() {
    return last.filter(_ -> monotonicMs.getAsLong() - lastMs < FRESH_MS);
  }
}
