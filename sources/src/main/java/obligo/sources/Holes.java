package obligo.sources;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Notices when a writer's times leap from one post to the next by far more than they usually do.
 * Posts in between may be on their way, so the hole is waited for. If the writer's {@link Rhythm}
 * was steady they may have been dropped, so what stays empty ends as a gap.
 *
 * <p>A writer may stand still for its source. So a {@link Hold} ends its run, unless it was silent
 * for too long even without the time of the hold.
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

    /** That backlog has no later time than this. */
    long endOfBacklogMs;

    /** The hold's stamp at its last post. */
    long heardStampMs;

    boolean wasHeld;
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

  void noteAHold() {
    writers.values().forEach(it -> it.wasHeld = true);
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
    long unheldMs = state.hold.stampMs() - known.heardStampMs;
    if (known.wasHeld && !known.rhythm.suggestsALoss(unheldMs, Frontiers.SILENT_AFTER_MS)) {
      known.rhythm = known.rhythm.withoutItsRun();
    }
    long reachedMs = known.rhythm.reachedMs();
    long latenessMs = state.lateness.ms();
    long newestMs = 0;
    long pauseMs = 0;
    if (timesMs.length > 0) {
      long oldestMs = timesMs[0];
      for (long timeMs : timesMs) {
        pauseMs = Math.max(pauseMs, newestMs == 0 ? 0 : timeMs - newestMs);
        oldestMs = Math.min(oldestMs, timeMs);
        newestMs = Math.max(newestMs, timeMs);
      }
      long lastMs = timesMs[timesMs.length - 1];
      // A time that the rest of its own post stays far behind is a stray, and fills nothing.
      boolean hasAStray = lastMs < newestMs - latenessMs && lastMs > reachedMs;
      if (state.doubts.fill(writer, oldestMs, hasAStray ? lastMs : newestMs, nowMs)) {
        doubt(known, clockMs, nowMs);
      }
      if (untilMs == 0 && reachedMs > 0) {
        awaitAnyBacklog(known, newestMs, clockMs, nowMs);
        pauseMs = Math.max(pauseMs, leap(writer, known, reachedMs, oldestMs, nowMs));
        if (hasAStray) {
          var _ = leap(writer, known, lastMs, newestMs, nowMs);
        }
      }
    }
    if (untilMs > reachedMs && reachedMs > 0) {
      pauseMs = Math.max(pauseMs, idled(known, untilMs - reachedMs));
    }
    if (timesMs.length > 0 || pauseMs > 0) {
      known.rhythm = known.rhythm.afterAPauseOf(pauseMs);
    }
    known.heardMs = clockMs;
    known.heardStampMs = state.hold.stampMs();
    known.wasHeld = false;
    long statedMs = Math.max(newestMs, untilMs);
    if (statedMs > reachedMs) {
      known.rhythm =
          known.rhythm.afterAStepTo(statedMs, Rhythm.isLive(statedMs, clockMs, latenessMs));
      known.posts++;
    }
  }

  /**
   * The step to an {@code until} is a pause too, and this gives its length. An unusual one counts
   * only in part, lest one long lull hide the holes that follow it.
   */
  private static long idled(Writer known, long lengthMs) {
    long slackMs = known.rhythm.slackMs();
    if (lengthMs > slackMs) {
      known.rhythm = known.rhythm.withoutItsRun();
    }
    return Math.min(lengthMs, slackMs);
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
    boolean isALoss = known.rhythm.suggestsALoss(lengthMs, Frontiers.SILENT_AFTER_MS);
    boolean isGap = isALoss || nowMs < known.doubtedUntilMs;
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
    if (isALoss) {
      doubt(known, state.writersTimeMs(nowMs), nowMs);
    } else if (isGap && fromMs < known.endOfBacklogMs - slackMs) {
      // Were a later leap to renew it, a writer that has slowed down would be doubted for ever.
      doubt(known, known.endOfBacklogMs, nowMs);
    }
    // A leap just after an outage of the source says nothing of the writer's habits.
    return isGap || state.hold.reason().isPresent() ? 0 : lengthMs;
  }

  private void doubt(Writer known, long endOfBacklogMs, long nowMs) {
    known.endOfBacklogMs = endOfBacklogMs;
    known.doubtedUntilMs = nowMs + state.source.timing().retryMs();
  }
}
