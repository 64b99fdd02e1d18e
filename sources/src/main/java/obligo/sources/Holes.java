package obligo.sources;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Notices when a writer's times leap from one post to the next by far more than they usually do.
 * Posts in between may be on their way, so the hole is waited for. If the writer was <b>steady</b>
 * they may have been dropped, so what stays empty ends as a gap. A writer that posts seldom, or in
 * short bursts, or sends history, is never steady.
 */
final class Holes {
  private static final int MOST_WRITERS = 1000;
  private static final int POSTS_TO_KNOW_A_WRITER = 5;
  private static final int POSTS_OF_A_STEADY_RUN = 10;
  private static final long STEADY_AFTER_MS = 10_000;

  /** A post is no backlog if it is within the lateness and this of the clock. */
  private static final long MOST_DELAY_MS = 5000;

  private static final long LEAST_SLACK_MS = 1000;
  private static final int PAUSES_OF_SLACK = 3;
  private static final int PAUSES_OF_A_GAP = 10;

  /** The longest pause is forgotten by one part in so many with each post. */
  private static final int MEMORY = 64;

  private static final class Rhythm {
    long reachedMs;
    long pauseMs;
    long posts;
    long runFromMs;
    long postsOfRun;

    /** Until then its backlog may come in any order, and each further leap is a hole too. */
    long doubtedUntilMs;

    boolean isSteady() {
      return postsOfRun >= POSTS_OF_A_STEADY_RUN && reachedMs - runFromMs >= STEADY_AFTER_MS;
    }
  }

  private final SourceState state;
  private final Map<String, Rhythm> rhythms = new HashMap<>();

  Holes(SourceState state) {
    this.state = state;
  }

  /** An earlier leader knew this writer, which had come so far. */
  void inherit(String writer, long reachedMs) {
    if (reachedMs > 0) {
      var rhythm = new Rhythm();
      rhythm.reachedMs = reachedMs;
      rhythm.posts = POSTS_TO_KNOW_A_WRITER;
      rhythms.put(writer, rhythm);
    }
  }

  /** Writers may have stood still for the source, so their next leaps prove no loss. */
  void endAllRuns() {
    rhythms.values().forEach(rhythm -> rhythm.postsOfRun = 0);
  }

  void forget(String writer) {
    rhythms.remove(writer);
  }

  /**
   * A post has been saved.
   *
   * @param timesMs of its records, in their order
   * @param untilMs see {@link LiveSource.Post}
   * @param clockMs the writers' present time
   */
  void posted(String writer, long[] timesMs, long untilMs, long clockMs, long nowMs) {
    if (rhythms.size() >= MOST_WRITERS && !rhythms.containsKey(writer)) {
      rhythms.values().removeIf(it -> it.reachedMs < state.sealedUntilMs() && !it.isSteady());
      if (rhythms.size() >= MOST_WRITERS) {
        return;
      }
    }
    Rhythm rhythm = rhythms.computeIfAbsent(writer, _ -> new Rhythm());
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
      boolean hasAStray = lastMs < newestMs - latenessMs && lastMs > rhythm.reachedMs;
      if (state.doubts.fill(writer, oldestMs, hasAStray ? lastMs : newestMs, nowMs)) {
        doubt(rhythm, nowMs);
      }
      if (untilMs == 0 && rhythm.reachedMs > 0) {
        pauseMs = Math.max(pauseMs, leap(writer, rhythm, rhythm.reachedMs, oldestMs, nowMs));
        if (hasAStray) {
          var _ = leap(writer, rhythm, lastMs, newestMs, nowMs);
        }
      }
      rhythm.pauseMs = Math.max(pauseMs, rhythm.pauseMs - rhythm.pauseMs / MEMORY);
    }
    long statedMs = Math.max(newestMs, untilMs);
    if (statedMs > rhythm.reachedMs) {
      boolean isLive = statedMs >= clockMs - latenessMs - MOST_DELAY_MS;
      rhythm.runFromMs = rhythm.postsOfRun == 0 ? statedMs : rhythm.runFromMs;
      rhythm.postsOfRun = isLive ? rhythm.postsOfRun + 1 : 0;
      rhythm.posts++;
      rhythm.reachedMs = statedMs;
    }
  }

  /** Returns its length if it may have been an ordinary pause, and otherwise 0. */
  private long leap(String writer, Rhythm rhythm, long fromMs, long toMs, long nowMs) {
    long slackMs = Math.max(LEAST_SLACK_MS, PAUSES_OF_SLACK * rhythm.pauseMs);
    long lengthMs = toMs - fromMs;
    if (lengthMs <= slackMs) {
      return lengthMs;
    }
    boolean isGap =
        nowMs < rhythm.doubtedUntilMs
            || (rhythm.isSteady()
                && lengthMs
                    > Math.max(Frontiers.SILENT_AFTER_MS, PAUSES_OF_A_GAP * rhythm.pauseMs));
    boolean isAwaited =
        rhythm.posts >= POSTS_TO_KNOW_A_WRITER
            && toMs - Math.max(fromMs, state.sealedUntilMs()) > slackMs;
    if (isGap || isAwaited) {
      // A short hole is likely a pause, and so holds the seals back by little.
      long marginMs = Math.min(state.lateness.ms(), lengthMs);
      state.doubts.add(
          new Doubts.Doubt(writer, fromMs, toMs, marginMs, slackMs, isGap, List.of()), nowMs);
    }
    rhythm.postsOfRun = 0;
    if (isGap) {
      doubt(rhythm, nowMs);
    }
    return isGap ? 0 : lengthMs;
  }

  private void doubt(Rhythm rhythm, long nowMs) {
    rhythm.doubtedUntilMs = nowMs + state.source.timing().retryMs();
  }
}
