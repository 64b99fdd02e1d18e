package obligo.sources;

import java.util.List;

/**
 * How far each record of a part shows its partition to have come. That is its own time, unless it
 * is a <b>stray</b>: it lies in the future, or it leaps ahead of the records that follow it. To
 * believe one would end the wait for those.
 */
final class CredibleTimes {
  /** A stray is known by one of so many records after it. */
  private static final int LOOK_AHEAD = 100;

  private final long[] timesMs;
  private int known;

  /**
   * @param reachedMs how far the partition had come before
   * @param believedUntilMs any leap from before this time is believed
   * @param hasMore whether other messages wait behind the part
   */
  CredibleTimes(
      List<SourceRecord> records,
      long reachedMs,
      long believedUntilMs,
      boolean hasMore,
      Source source,
      long nowMs) {
    Source.Timing timing = source.timing();
    long leapMs = Math.max(timing.latenessMs(), SourceReport.MOST_LEAD_OF_A_CLOCK_MS);
    // A stray is saved early, and its id must still be known when its own time comes.
    long mostLeadMs = timing.repeatsWithinMs() - TopicSource.MOST_LEAD_MS;
    timesMs = new long[records.size()];
    known = records.size();
    long beforeMs = reachedMs;
    for (int i = 0; i < timesMs.length; i++) {
      long timeMs = records.get(i).timeMs();
      timesMs[i] = Math.min(timeMs, nowMs + SourceReport.MOST_LEAD_OF_A_CLOCK_MS);
      if (beforeMs >= believedUntilMs && timeMs > beforeMs + leapMs) {
        for (SourceRecord next :
            records.subList(i + 1, Math.min(timesMs.length, i + 1 + LOOK_AHEAD))) {
          long leadMs = timeMs - next.timeMs();
          // The first may have been judged in an earlier post, and have set the partition's time.
          boolean isNew = next.timeMs() > beforeMs || (i == 0 && next.timeMs() == beforeMs);
          if (isNew && leadMs > leapMs && leadMs <= mostLeadMs) {
            timesMs[i] = Math.min(timesMs[i], next.timeMs());
          }
        }
        known = hasMore && i > 0 && i == timesMs.length - 1 ? i : known;
      }
      beforeMs = Math.max(beforeMs, timesMs[i]);
    }
  }

  /** How many records it has judged. A last one that leaps waits to be seen with what follows. */
  int known() {
    return known;
  }

  /** 0 beyond those that it has judged. */
  long of(int index) {
    return index < known ? timesMs[index] : 0;
  }

  long greatest(int from, int end) {
    long greatestMs = 0;
    for (int i = from; i < end; i++) {
      greatestMs = Math.max(greatestMs, of(i));
    }
    return greatestMs;
  }
}
