package obligo.sources;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Notices when a writer's times leap from one post to the next by far more than they usually do.
 * Posts in between may be on their way, so the hole is waited for. If the writer's {@link Rhythm}
 * was steady they may have been dropped, so what stays empty ends as a gap.
 */
final class Holes {
  private static final int MOST_WRITERS = 1000;
  private static final int POSTS_TO_KNOW_A_WRITER = 5;

  private static final class Writer {
    Rhythm rhythm = Rhythm.NONE;
    long posts;

    /** When its last post was saved, by the writers' clock. */
    long heardMs;

    /** Until then its backlog may come in any order, and each further leap is a hole too. */
    long doubtedUntilMs;
  }

  private final SourceState state;
  private final Map<String, Writer> writers = new HashMap<>();

  Holes(SourceState state) {
    this.state = state;
  }

  /** An earlier leader knew this writer, which had come so far. */
  void inherit(String writer, long reachedMs) {
    if (reachedMs > 0) {
      var known = new Writer();
      known.rhythm = Rhythm.NONE.afterAStepTo(reachedMs, false);
      known.posts = POSTS_TO_KNOW_A_WRITER;
      known.heardMs = reachedMs;
      writers.put(writer, known);
    }
  }

  /** Writers may have stood still for the source, so their next leaps prove no loss. */
  void endAllRuns() {
    writers.values().forEach(it -> it.rhythm = it.rhythm.withoutItsRun());
  }

  void forget(String writer) {
    writers.remove(writer);
  }

  /**
   * A post has been saved.
   *
   * @param timesMs of its records, in their order
   * @param untilMs see {@link LiveSource.Post}
   * @param clockMs the writers' present time
   */
  void posted(String writer, long[] timesMs, long untilMs, long clockMs, long nowMs) {
    if (writers.size() >= MOST_WRITERS && !writers.containsKey(writer)) {
      writers
          .values()
          .removeIf(it -> it.rhythm.reachedMs() < state.sealedUntilMs() && !it.rhythm.isSteady());
      if (writers.size() >= MOST_WRITERS) {
        return;
      }
    }
    Writer known = writers.computeIfAbsent(writer, _ -> new Writer());
    long reachedMs = known.rhythm.reachedMs();
    long latenessMs = state.lateness.ms();
    long newestMs = 0;
    if (timesMs.length > 0) {
      long oldestMs = timesMs[0];
      long pauseMs = 0;
      for (long timeMs : timesMs) {
        pauseMs = Math.max(pauseMs, newestMs == 0 ? 0 : timeMs - newestMs);
        oldestMs = Math.min(oldestMs, timeMs);
        newestMs = Math.max(newestMs, timeMs);
      }
      long lastMs = timesMs[timesMs.length - 1];
      // A time that the rest of its own post stays far behind is a stray, and fills nothing.
      boolean hasAStray = lastMs < newestMs - latenessMs && lastMs > reachedMs;
      if (state.doubts.fill(writer, oldestMs, hasAStray ? lastMs : newestMs, nowMs)) {
        doubt(known, nowMs);
      }
      if (untilMs == 0 && reachedMs > 0) {
        awaitAnyBacklog(known, newestMs, clockMs, nowMs);
        pauseMs = Math.max(pauseMs, leap(writer, known, reachedMs, oldestMs, nowMs));
        if (hasAStray) {
          var _ = leap(writer, known, lastMs, newestMs, nowMs);
        }
      }
      known.rhythm = known.rhythm.afterAPauseOf(pauseMs);
    }
    known.heardMs = clockMs;
    long statedMs = Math.max(newestMs, untilMs);
    if (statedMs > reachedMs) {
      known.rhythm =
          known.rhythm.afterAStepTo(statedMs, Rhythm.isLive(statedMs, clockMs, latenessMs));
      known.posts++;
    }
  }

  /**
   * A writer that ends an unusual silence with an old post was held up. Its other posts may come in
   * any order, and leave holes that are too short to see.
   */
  private void awaitAnyBacklog(Writer known, long newestMs, long clockMs, long nowMs) {
    long usualMs = clockMs - known.rhythm.slackMs() - state.lateness.ms();
    if (known.posts >= POSTS_TO_KNOW_A_WRITER && Math.max(known.heardMs, newestMs) < usualMs) {
      state.doubts.awaited.add(known.rhythm.reachedMs() - state.lateness.ms(), nowMs);
    }
  }

  /** Returns its length if it may have been an ordinary pause, and otherwise 0. */
  private long leap(String writer, Writer known, long fromMs, long toMs, long nowMs) {
    long slackMs = known.rhythm.slackMs();
    long lengthMs = toMs - fromMs;
    if (lengthMs <= slackMs) {
      return lengthMs;
    }
    boolean isGap =
        nowMs < known.doubtedUntilMs
            || known.rhythm.suggestsALoss(lengthMs, Frontiers.SILENT_AFTER_MS);
    boolean isAwaited =
        known.posts >= POSTS_TO_KNOW_A_WRITER
            && toMs - Math.max(fromMs, state.sealedUntilMs()) > slackMs;
    if (isGap || isAwaited) {
      // A short hole is likely a pause, and so holds the seals back by little.
      long marginMs = Math.min(state.lateness.ms(), lengthMs);
      state.doubts.add(
          new Doubts.Doubt(writer, fromMs, toMs, marginMs, slackMs, isGap, List.of()), nowMs);
    }
    known.rhythm = known.rhythm.withoutItsRun();
    if (isGap) {
      doubt(known, nowMs);
    }
    // A leap just after an outage of the source says nothing of the writer's habits.
    return isGap || state.hold.reason().isPresent() ? 0 : lengthMs;
  }

  private void doubt(Writer known, long nowMs) {
    known.doubtedUntilMs = nowMs + state.source.timing().retryMs();
  }
}
