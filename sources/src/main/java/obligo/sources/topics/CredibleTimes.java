package obligo.sources.topics;

import java.util.List;
import java.util.TreeMap;
import obligo.sources.SourceReport;
import obligo.sources.records.SourceRecord;
import obligo.sources.settings.Source;

/**
 * How far each record of a part shows its partition to have come. That is its own time, unless it
 * is a <b>stray</b>: it lies in the future, or it leaps ahead of the records that follow it. To
 * believe one would end the wait for those. A time in the future shows the present only if nothing
 * waits behind it, since it may have been written long ago.
 */
final class CredibleTimes {
  private final long[] timesMs;
  private int known;

  /**
   * @param reachedMs how far the partition had come before
   * @param believedUntilMs any leap from before this time is believed
   * @param hasMore whether other messages wait behind the records
   * @param readUntilMs all that was written to the partition before this time has been read
   */
  CredibleTimes(
      List<SourceRecord> records,
      long reachedMs,
      long believedUntilMs,
      boolean hasMore,
      long readUntilMs,
      Source source,
      long nowMs) {
    long leapMs = Math.max(source.timing().latenessMs(), SourceReport.MOST_LEAD_OF_A_CLOCK_MS);
    long presentMs = nowMs + SourceReport.MOST_LEAD_OF_A_CLOCK_MS;
    timesMs = new long[records.size()];
    known = records.size();
    var following = new Following(records);
    long beforeMs = reachedMs;
    // A stray that was judged in an earlier post may have set the partition's time to a later
    // one's.
    long newFromMs = reachedMs;
    for (int i = 0; i < timesMs.length; i++) {
      long timeMs = records.get(i).timeMs();
      boolean isLast = i == timesMs.length - 1;
      timesMs[i] = timeMs <= presentMs ? timeMs : isLast && !hasMore ? presentMs : readUntilMs;
      if (beforeMs >= believedUntilMs && timeMs > beforeMs + leapMs) {
        long nextMs = following.leastAfter(i, newFromMs);
        if (nextMs < timeMs - leapMs) {
          timesMs[i] = Math.min(timesMs[i], nextMs);
        }
        known = hasMore && i > 0 && isLast ? i : known;
      }
      beforeMs = Math.max(beforeMs, timesMs[i]);
      newFromMs = timesMs[i] == timeMs ? Math.max(newFromMs, timeMs + 1) : newFromMs;
    }
  }

  /** The times of a part's records. They are sorted only if one leaps, which is rare. */
  private static final class Following {
    private final List<SourceRecord> records;
    private final TreeMap<Long, Integer> lastIndexByTime = new TreeMap<>();
    private boolean isSorted;

    Following(List<SourceRecord> records) {
      this.records = records;
    }

    /** The least time from one on, after an index. It is an error to go back to a lesser index. */
    long leastAfter(int index, long fromMs) {
      for (int i = index + 1; !isSorted && i < records.size(); i++) {
        lastIndexByTime.put(records.get(i).timeMs(), i);
      }
      isSorted = true;
      for (var it = lastIndexByTime.ceilingEntry(fromMs);
          it != null;
          it = lastIndexByTime.ceilingEntry(fromMs)) {
        if (it.getValue() > index) {
          return it.getKey();
        }
        lastIndexByTime.remove(it.getKey());
      }
      return Long.MAX_VALUE;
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
