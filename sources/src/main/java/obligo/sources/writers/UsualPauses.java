package obligo.sources.writers;

/**
 * A long memory of a writer's pauses. One that ticks never pauses much longer than it has done, but
 * one that posts at random soon does, the more so the fewer of its pauses are known. The figures
 * are from journal/bugs/k2-a-short-hole-was-sealed-as-empty.md.
 */
final class UsualPauses {
  /** The longest is forgotten by one part in so many with each post. */
  private static final int MEMORY = 1024;

  private static final double MOST_GROWTH = 1.25;

  /** From so many posts on, the allowance for chance is down to the spread of their pauses. */
  private static final int POSTS_PER_SPREAD = 70;

  private double longestMs;
  private double shortestMs = Double.MAX_VALUE;
  private long count;

  /** One odd pause of a steady writer counts only in part, lest it hide the holes that follow. */
  void add(long pauseMs, boolean isSteady) {
    double countedMs =
        isSteady && count > 0 ? Math.min((double) pauseMs, MOST_GROWTH * longestMs) : pauseMs;
    longestMs = Math.max(countedMs, longestMs - longestMs / MEMORY);
    shortestMs = Math.min(shortestMs, countedMs);
    count = Math.min(count + 1, POSTS_PER_SPREAD);
  }

  long longestMs() {
    return (long) longestMs;
  }

  /** Chance explains no longer pause. */
  long boundMs() {
    double allowanceMs = count == 0 ? 0 : POSTS_PER_SPREAD * (longestMs - shortestMs) / count;
    return (long) (Rhythm.PAUSES_OF_SLACK * longestMs + allowanceMs);
  }
}
