package obligo.sources;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.stream.LongStream;

/** What could be read of a post that was not saved: its times, and how to know it if it returns. */
public final class RefusedPost {
  private long fromMs = Long.MAX_VALUE;
  private long untilMs;
  private boolean hasUnknownTimes;

  /** Of its first and its last good record, since it may return in parts. */
  private List<Long> marks = List.of();

  /** Their times. Only a few such lines are read. */
  private final List<Long> marksOfBadLines = new ArrayList<>();

  /** One of which nothing is known, such as one that was cut short. */
  public static RefusedPost unread() {
    return new RefusedPost();
  }

  public static RefusedPost of(List<SourceRecord> records) {
    var post = new RefusedPost();
    records.forEach(post::add);
    return post;
  }

  void add(SourceRecord record) {
    if (record.matters()) {
      long mark = markOf(record);
      marks = marks.isEmpty() ? List.of(mark) : List.of(marks.getFirst(), mark);
      addTime(record.timeMs());
    }
  }

  /** Once it is corrected, only its time is likely to be the same. */
  void addBadLine(long timeNs) {
    if (timeNs == SourceRecord.NO_TIME) {
      addUnreadPart();
    } else {
      marksOfBadLines.add(timeNs);
      addTime(Timestamps.toMs(timeNs));
    }
  }

  /** It held more, which may be of any time. */
  public void addUnreadPart() {
    hasUnknownTimes = true;
  }

  private void addTime(long timeMs) {
    fromMs = Math.min(fromMs, timeMs);
    untilMs = Math.max(untilMs, timeMs);
  }

  /** Whether its return could be noticed. */
  public boolean isRecognisable() {
    return !marks.isEmpty();
  }

  /**
   * Each lasts until records with all its marks are saved. With none, nothing can show its return.
   * The good records may return without the bad lines, so those have a doubt of their own.
   *
   * @param unknownMs the earliest time that its writer may still have had to send
   */
  List<Doubts.Doubt> doubts(long unknownMs, long nowMs) {
    if (!hasUnknownTimes && untilMs == 0) {
      return List.of();
    }
    var whole =
        new Doubts.Doubt(
            hasUnknownTimes ? Math.min(fromMs, unknownMs) : fromMs,
            hasUnknownTimes ? Math.max(untilMs, nowMs) : untilMs,
            marks.isEmpty() ? marksOfBadLines : marks);
    if (marksOfBadLines.isEmpty()) {
      return List.of(whole);
    }
    LongSummaryStatistics bad =
        marksOfBadLines.stream().mapToLong(Timestamps::toMs).summaryStatistics();
    return List.of(whole, new Doubts.Doubt(bad.getMin(), bad.getMax(), marksOfBadLines));
  }

  /** The marks that a saved record accounts for. */
  static LongStream marksOf(SourceRecord record) {
    return LongStream.of(markOf(record), record.timeNs());
  }

  private static long markOf(SourceRecord record) {
    return ~record.timeNs() + ((long) Objects.hashCode(record.event()) << 32);
  }
}
