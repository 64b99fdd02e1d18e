package obligo.sources;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/** What could be read of a post that was not saved: its times, and how to know it if it returns. */
public final class RefusedPost {
  private long fromMs = Long.MAX_VALUE;
  private long untilMs;
  private boolean hasUnknownTimes;

  /** Of its first and its last good record, since it may return in parts. */
  private List<Long> marks = List.of();

  private List<Long> marksOfBadLines = List.of();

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
      marks = withLast(marks, markOf(record));
      addTime(record.timeMs());
    }
  }

  /** Once it is corrected, only its time is likely to be the same. */
  void addBadLine(long timeNs) {
    if (timeNs == SourceRecord.NO_TIME) {
      addUnreadPart();
    } else {
      marksOfBadLines = withLast(marksOfBadLines, timeNs);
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

  private static List<Long> withLast(List<Long> marks, long mark) {
    return marks.isEmpty() ? List.of(mark) : List.of(marks.getFirst(), mark);
  }

  /** Whether its return could be noticed. */
  public boolean isRecognisable() {
    return !marks.isEmpty();
  }

  boolean mayHoldEvents() {
    return hasUnknownTimes || untilMs > 0;
  }

  /** Its earliest time, given the earliest that its writer may still have had to send. */
  long fromMs(long unknownMs) {
    return hasUnknownTimes ? Math.min(fromMs, unknownMs) : fromMs;
  }

  long untilMs(long nowMs) {
    return hasUnknownTimes ? Math.max(untilMs, nowMs) : untilMs;
  }

  /** It has returned once records with all of these are saved. With none, nothing can show that. */
  List<Long> marks() {
    return marks.isEmpty() ? marksOfBadLines : marks;
  }

  /** The marks that a saved record accounts for. */
  static LongStream marksOf(SourceRecord record) {
    return LongStream.of(markOf(record), record.timeNs());
  }

  private static long markOf(SourceRecord record) {
    return ~record.timeNs() + ((long) Objects.hashCode(record.event()) << 32);
  }
}
