package obligo.sources.writers;

import java.util.stream.LongStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * How regularly a writer's times have advanced, and so whether a hole in them suggests a loss. A
 * writer is <b>steady</b> after a run of some steps and seconds with no unusual pause. One that
 * writes seldom, or in short bursts, or sends history, never is.
 *
 * @param pauseMs its longest ordinary pause of late
 */
public record Rhythm(long reachedMs, long pauseMs, long runFromMs, long stepsOfRun) {
  public static final Rhythm NONE = new Rhythm(0, 0, 0, 0);

  public static final long STEADY_AFTER_MS = 10_000;

  private static final int STEPS_OF_A_STEADY_RUN = 10;

  /** A time is no history if it was written within the lateness and this. */
  private static final long MOST_DELAY_MS = 5000;

  private static final long LEAST_SLACK_MS = 1000;
  static final int PAUSES_OF_SLACK = 3;
  private static final int PAUSES_OF_A_GAP = 10;

  /** The longest pause is forgotten by one part in so many with each step. */
  private static final int MEMORY = 64;

  public static boolean isLive(long timeMs, long writtenMs, long latenessMs) {
    return timeMs >= writtenMs - latenessMs - MOST_DELAY_MS;
  }

  public boolean isSteady() {
    return stepsOfRun >= STEPS_OF_A_STEADY_RUN && reachedMs - runFromMs >= STEADY_AFTER_MS;
  }

  /** A longer pause is unusual. */
  public long slackMs() {
    return Math.max(LEAST_SLACK_MS, PAUSES_OF_SLACK * pauseMs);
  }

  /** Whether records were probably dropped in such a hole. None are in one of {@code safeMs}. */
  public boolean suggestsALoss(long holeMs, long safeMs) {
    return isSteady() && holeMs > longestLullMs(safeMs);
  }

  long longestLullMs(long safeMs) {
    return Math.max(safeMs, PAUSES_OF_A_GAP * pauseMs);
  }

  public Rhythm afterAPauseOf(long ms) {
    return new Rhythm(reachedMs, Math.max(ms, pauseMs - pauseMs / MEMORY), runFromMs, stepsOfRun);
  }

  public Rhythm withoutItsRun() {
    return new Rhythm(reachedMs, pauseMs, 0, 0);
  }

  /** It is steady again after as many steps as at first, however quickly they come. */
  Rhythm withoutItsSteps() {
    return new Rhythm(reachedMs, pauseMs, runFromMs, 1);
  }

  public Rhythm afterAStepTo(long timeMs, boolean isLive) {
    long steps = isLive ? Math.min(stepsOfRun + 1, STEPS_OF_A_STEADY_RUN) : 0;
    return new Rhythm(timeMs, pauseMs, stepsOfRun == 0 ? timeMs : runFromMs, steps);
  }

  public void write(ByteWriter out) {
    LongStream.of(reachedMs, pauseMs, reachedMs - runFromMs, stepsOfRun).forEach(out::writeVarint);
  }

  public static Rhythm read(ByteReader in) {
    long reachedMs = in.readVarint();
    return new Rhythm(reachedMs, in.readVarint(), reachedMs - in.readVarint(), in.readVarint());
  }
}
