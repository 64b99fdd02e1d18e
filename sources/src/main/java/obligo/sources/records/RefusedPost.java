package obligo.sources.records;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Event;
import obligo.sources.LiveSource;
import obligo.sources.settings.Timestamps;
import obligo.sources.writers.Doubts;
import org.jspecify.annotations.Nullable;

/**
 * What could be read of a post that was not saved: its times, and how to know it if it returns.
 *
 * <p>Its good records are known by their times and events. A corrected line has nothing sure in
 * common with the bad one, and another record may have the same time. So it is known by what
 * follows it: the post's last good record returns in the same place only if no line before it was
 * left out. A single bad line after that record is known by its time and its id, if no other event
 * can have that. Nothing shows that any other has been corrected. A post of which no record was
 * read is known only by the digest of its body, if its writer has stated one.
 *
 * <pre>
 * text = base 64 of: span span span count (time mark)* placeOfLast knownTypes digest
 * span = from until hasUnknownTimes
 * </pre>
 */
public final class RefusedPost {
  private static final int MOST_IDS = 4096;

  /** What a good record is known by. */
  public record Mark(long timeMs, long value) {}

  /** The times of some lines. */
  private record Span(long fromMs, long untilMs, boolean hasUnknownTimes) {
    static final Span NONE = new Span(Long.MAX_VALUE, 0, false);
    static final Span UNKNOWN = new Span(Long.MAX_VALUE, 0, true);

    static Span at(long timeMs) {
      return new Span(timeMs, timeMs, false);
    }

    Span plus(Span other) {
      return new Span(
          Math.min(fromMs, other.fromMs),
          Math.max(untilMs, other.untilMs),
          hasUnknownTimes || other.hasUnknownTimes);
    }

    Stream<Doubts.Doubt> doubt(List<Long> marks, long unknownMs, long nowMs) {
      Span all = hasUnknownTimes ? plus(at(unknownMs)).plus(at(nowMs)) : this;
      return all.untilMs == 0
          ? Stream.empty()
          : Stream.of(new Doubts.Doubt(all.fromMs, all.untilMs, marks));
    }

    void write(ByteWriter out) {
      out.writeVarint(fromMs);
      out.writeVarint(untilMs);
      out.writeBool(hasUnknownTimes);
    }

    static Span read(ByteReader in, long latestMs) {
      return new Span(in.readVarint(), Math.min(latestMs, in.readVarint()), in.readBool());
    }
  }

  private Span whole = Span.NONE;
  private Span badBeforeLast = Span.NONE;
  private Span badAfterLast = Span.NONE;

  /** The bad line that was read last, if no line has followed. It may only be cut short. */
  private Span badAtTheEnd = Span.NONE;

  /** What the only bad line after the last good record is known by, or 0. Notices lack it. */
  private long markOfTheBadLine;

  /** Of its first, its newest and its last good record, since it may return in parts. */
  private List<Mark> marks = List.of();

  /** If all these are saved, so is the post. Null if that cannot be told. Notices lack them. */
  private @Nullable List<SourceRecord.Id> ids = new ArrayList<>();

  private long placeOfLast;
  private long digest;
  private int records;
  private boolean hasPassedOver;

  /** How many types its reader knew, if that passed a record over. Otherwise 0. */
  private int knownTypes;

  /** One that leaves no doubt about any time. */
  public static RefusedPost unread() {
    return new RefusedPost();
  }

  public static RefusedPost of(List<SourceRecord> records) {
    var post = new RefusedPost();
    records.forEach(post::add);
    return post;
  }

  public static RefusedPost of(LiveSource.Post whole) {
    RefusedPost post = of(whole.records());
    SourceRecord.Id key = whole.key();
    if (key != null) {
      post.ids = new ArrayList<>(List.of(key));
    }
    return post;
  }

  void add(SourceRecord record) {
    if (record.flaw() != null) {
      addBadLine(record.timeNs(), null);
      return;
    }
    endLine();
    records += record.follows() ? 0 : 1;
    if (record.matters()) {
      addId(record.id());
      var mark = new Mark(record.timeMs(), markOf(record.timeNs(), record.event()));
      Mark newest = marks.isEmpty() || mark.timeMs >= marks.get(1).timeMs ? mark : marks.get(1);
      marks = List.of(marks.isEmpty() ? mark : marks.getFirst(), newest, mark);
      whole = whole.plus(Span.at(mark.timeMs));
      placeOfLast = placeOf(record, records);
      badBeforeLast = badBeforeLast.plus(badAfterLast);
      badAfterLast = Span.NONE;
      markOfTheBadLine = 0;
    } else {
      hasPassedOver = true;
    }
  }

  private void addId(SourceRecord.@Nullable Id id) {
    if (ids != null && id != null && ids.size() < MOST_IDS) {
      ids.add(id);
    } else {
      ids = null;
    }
  }

  /** Whether all of it was read, and to take it would have added nothing. */
  public boolean isARepeat(Predicate<SourceRecord.Id> isSaved) {
    return ids != null && !ids.isEmpty() && ids.stream().allMatch(isSaved);
  }

  /**
   * A line that began as a record.
   *
   * @param id what it would have with any fields, if that is known
   */
  void addBadLine(long timeNs, SourceRecord.@Nullable Id id) {
    ids = null;
    endLine();
    boolean isAlone = badAfterLast.equals(Span.NONE) && !whole.hasUnknownTimes;
    markOfTheBadLine =
        isAlone && id != null && timeNs != SourceRecord.NO_TIME ? markOfAnId(timeNs, id) : 0;
    badAtTheEnd = timeNs == SourceRecord.NO_TIME ? Span.UNKNOWN : Span.at(Timestamps.toMs(timeNs));
    whole = whole.plus(badAtTheEnd);
    records++;
  }

  private void endLine() {
    badAfterLast = badAfterLast.plus(badAtTheEnd);
    badAtTheEnd = Span.NONE;
  }

  /** Further members follow on that line, which may be what is left of another record. */
  void addMoreOfTheBadLine() {
    markOfTheBadLine = 0;
  }

  /** It held more, which may be of any time. */
  public void addUnreadPart() {
    ids = null;
    markOfTheBadLine = 0;
    whole = whole.plus(Span.UNKNOWN);
  }

  /** What was read is only its start, which may end in the middle of a good line. */
  public void wasCutShort() {
    badAtTheEnd = Span.NONE;
    addUnreadPart();
  }

  /** Its writer has said that its whole body has this digest. 0 if it has not. */
  public void statedDigest(long ofItsBody) {
    digest = ofItsBody;
  }

  public long digest() {
    return digest;
  }

  public void wasReadWith(int declaredTypes) {
    knownTypes = hasPassedOver ? declaredTypes : 0;
  }

  /** Whether its reader may have passed over a record of one of so many types. */
  public boolean passedOverAnyOf(int declaredTypes) {
    return knownTypes > 0 && knownTypes < declaredTypes;
  }

  /** Whether it held no event. */
  boolean isEmpty() {
    return whole.equals(Span.NONE) && knownTypes == 0;
  }

  /** One that stands for several, and can never be known to have returned. */
  static RefusedPost spanning(List<RefusedPost> posts) {
    var all = new RefusedPost();
    all.whole = posts.stream().map(it -> it.whole).reduce(Span.NONE, Span::plus);
    return all;
  }

  /**
   * Each lasts until records with all its marks are saved. With none, nothing can show its return.
   * The good records may return without the bad lines, so those have doubts of their own.
   *
   * @param unknownMs the earliest time that its writer may still have had to send
   */
  public List<Doubts.Doubt> doubts(Predicate<Mark> isMissing, long unknownMs, long nowMs) {
    List<Long> missing = marks.stream().distinct().filter(isMissing).map(Mark::value).toList();
    List<Long> ofTheEnd = markOfTheBadLine == 0 ? List.of() : List.of(markOfTheBadLine);
    List<Doubts.Doubt> all = new ArrayList<>();
    if (marks.isEmpty() && digest != 0) {
      whole.doubt(List.of(digest), unknownMs, nowMs).forEach(all::add);
    } else if (marks.isEmpty()) {
      whole.doubt(ofTheEnd, unknownMs, nowMs).forEach(all::add);
    } else if (!missing.isEmpty()) {
      whole.doubt(missing, unknownMs, nowMs).forEach(all::add);
    }
    badBeforeLast.doubt(List.of(placeOfLast), unknownMs, nowMs).forEach(all::add);
    badAfterLast.plus(badAtTheEnd).doubt(ofTheEnd, unknownMs, nowMs).forEach(all::add);
    return all;
  }

  /** The marks that a saved post accounts for. */
  public static LongStream marksOf(List<SourceRecord> post) {
    LongStream.Builder marks = LongStream.builder();
    int count = 0;
    for (SourceRecord record : post) {
      count += record.follows() ? 0 : 1;
      if (record.matters()) {
        marks.add(markOf(record.timeNs(), record.event())).add(placeOf(record, count));
        SourceRecord.Id id = record.id();
        if (id != null && record.event() != null) {
          marks.add(markOfAnId(record.timeNs(), id));
        }
      }
    }
    return marks.build();
  }

  public static long markOf(long timeNs, @Nullable Event event) {
    return ~timeNs + ((long) Objects.hashCode(event) << 32);
  }

  private static long markOfAnId(long timeNs, SourceRecord.Id id) {
    return id.high() + SourceRecord.Id.GOLDEN_RATIO * timeNs;
  }

  /** Records are counted, from 1, and not events: a corrected line may give any number. */
  private static long placeOf(SourceRecord record, int number) {
    SourceRecord.Id id = record.id();
    return markOf(record.timeNs(), record.event())
        + (id == null ? 0 : id.high())
        + SourceRecord.Id.GOLDEN_RATIO * number;
  }

  /** One line, for another process of the same build. */
  String toText() {
    var out = new ByteWriter();
    Stream.of(whole, badBeforeLast, badAfterLast.plus(badAtTheEnd)).forEach(it -> it.write(out));
    out.writeVarint(marks.size());
    for (Mark mark : marks) {
      out.writeVarint(mark.timeMs);
      out.writeLong(mark.value);
    }
    out.writeLong(placeOfLast);
    out.writeVarint(knownTypes);
    out.writeLong(digest);
    return Base64.getEncoder().encodeToString(out.toByteArray());
  }

  /** No time after {@code latestMs} is taken, since no record could have had it. */
  static RefusedPost fromText(String text, long latestMs) {
    var in = new ByteReader(Base64.getDecoder().decode(text));
    var post = new RefusedPost();
    post.whole = Span.read(in, latestMs);
    post.badBeforeLast = Span.read(in, latestMs);
    post.badAfterLast = Span.read(in, latestMs);
    post.marks =
        Stream.generate(() -> new Mark(in.readVarint(), in.readLong()))
            .limit(Math.min(3, in.readCount()))
            .toList();
    post.placeOfLast = in.readLong();
    post.knownTypes = in.readInt();
    post.digest = in.readLong();
    return post;
  }
}
