package obligo.sources.writers;

import java.util.ArrayDeque;
import java.util.Deque;
import obligo.sources.settings.Source;

/** Times that somebody may have come no further than. Each is waited for for a writer's retry. */
public final class Backlogs {
  private static final long STEP_MS = 100;

  private record Backlog(long reachedMs, long untilMs) {}

  private final long retryMs;

  /** Both times ascend, so the first is the one furthest behind. */
  private final Deque<Backlog> all = new ArrayDeque<>();

  Backlogs(Source.Timing timing) {
    retryMs = timing.retryMs();
  }

  /** The retry counts from {@code fromMs}. */
  void add(long reachedMs, long fromMs) {
    long untilMs = Math.ceilDiv(fromMs + retryMs, STEP_MS) * STEP_MS;
    while (!all.isEmpty() && all.getLast().reachedMs >= reachedMs) {
      untilMs = Math.max(untilMs, all.removeLast().untilMs);
    }
    if (all.isEmpty() || all.getLast().untilMs < untilMs) {
      all.add(new Backlog(reachedMs, untilMs));
    }
  }

  /** None is waited for longer because the clock has been set back. */
  public void clockWasSetBack(long ms) {
    for (int left = all.size(); left > 0; left--) {
      Backlog backlog = all.removeFirst();
      all.add(new Backlog(backlog.reachedMs, backlog.untilMs - ms));
    }
  }

  public void advanceTo(long nowMs) {
    while (!all.isEmpty() && all.getFirst().untilMs <= nowMs) {
      all.removeFirst();
    }
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  /** The earliest that is still waited for, or the largest number. */
  long earliestMs() {
    return all.isEmpty() ? Long.MAX_VALUE : all.getFirst().reachedMs;
  }
}
