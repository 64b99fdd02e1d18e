package obligo.sources.writers;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.EpochTimes;
import obligo.sources.LiveSource;
import obligo.sources.SavedMap;
import obligo.sources.batches.Coverage;
import obligo.sources.records.RefusedPost;
import obligo.sources.settings.Source;
import obligo.sources.settings.Timestamps;

/**
 * The times that may lack events, whatever the watermarks say. Each is waited for for a writer's
 * retry, and then ends as a gap unless what was missing has come.
 *
 * <pre>
 * doubt = writer from until margin slack (spare &lt;&lt; 1 | isGap) count mark*    no spare before version 13
 * </pre>
 */
public final class Doubts {
  static final int TAG = 4;

  /** With more, the earliest half become one gap. */
  private static final int MOST = 4096;

  /**
   * The time from one millisecond through another.
   *
   * @param writer whose hole it is
   * @param marginMs what is missing may be so much older than {@code fromMs}, or newer than {@code
   *     untilMs}
   * @param slackMs what is left of a hole is forgiven if it is no longer than this. 0 if it is none
   * @param isGap false for a hole that may well be a pause, unless an old post falls into it
   * @param marks of a refused post: see {@link RefusedPost#doubts}
   * @param spareNs so much of its last millisecond is not in doubt
   */
  public record Doubt(
      String writer,
      long fromMs,
      long untilMs,
      long marginMs,
      long slackMs,
      boolean isGap,
      List<Long> marks,
      long spareNs) {
    Doubt(
        String writer,
        long fromMs,
        long untilMs,
        long marginMs,
        long slackMs,
        boolean isGap,
        List<Long> marks) {
      this(writer, fromMs, untilMs, marginMs, slackMs, isGap, marks, 0);
    }

    public Doubt(long fromMs, long untilMs, List<Long> marks) {
      this("", fromMs, untilMs, 0, 0, true, marks);
    }

    long earliestMs() {
      return fromMs - marginMs;
    }

    long latestMs() {
      return untilMs + marginMs;
    }

    /** Nothing of this time or a later one is missing. */
    private long endNs() {
      return (latestMs() + 1) * Timestamps.NANOS_IN_MS - spareNs;
    }

    private Doubt joinedWith(Doubt other) {
      Doubt later = other.endNs() > endNs() ? other : this;
      return new Doubt(
          writer,
          Math.min(fromMs, other.fromMs),
          Math.max(untilMs, other.untilMs),
          marginMs,
          slackMs,
          isGap || other.isGap,
          marks,
          later.spareNs);
    }

    private Doubt part(long from, long until, boolean endsAsGap) {
      return new Doubt(writer, from, until, marginMs, slackMs, endsAsGap, marks);
    }

    private void write(ByteWriter out) {
      out.writeText(writer);
      LongStream.of(fromMs, untilMs, marginMs, slackMs).forEach(out::writeVarint);
      out.writeVarint(2 * spareNs + (isGap ? 1 : 0));
      out.writeVarint(marks.size());
      marks.forEach(out::writeLong);
    }

    private static Doubt read(ByteReader in) {
      String writer = in.readText();
      long fromMs = in.readVarint();
      long untilMs = in.readVarint();
      long marginMs = in.readVarint();
      long slackMs = in.readVarint();
      long spareAndIsGap = in.readVarint();
      List<Long> marks = Stream.generate(in::readLong).limit(in.readCount()).toList();
      return new Doubt(
          writer,
          fromMs,
          untilMs,
          marginMs,
          slackMs,
          spareAndIsGap % 2 == 1,
          marks,
          spareAndIsGap / 2);
    }
  }

  public final SavedMap<Doubt> open = new SavedMap<>(TAG, Doubt::write, Doubt::read);
  public final Backlogs awaited;
  private final EpochTimes times;

  public Doubts(Source source) {
    times = source.times();
    awaited = new Backlogs(source.timing());
  }

  /** No epoch from this time on may end yet. */
  public long awaitedFromMs() {
    return awaited.earliestMs();
  }

  /** Events of this time are lost, so there is nothing to wait for. */
  public void addGap(long fromMs, long untilMs) {
    put(new Doubt(fromMs, untilMs, List.of()));
  }

  /** The same up to, but not including, an exact time. */
  void addGapBefore(long fromMs, long beforeNs) {
    long untilMs = Timestamps.toMs(beforeNs - 1);
    long spareNs = (untilMs + 1) * Timestamps.NANOS_IN_MS - beforeNs;
    put(new Doubt("", fromMs, untilMs, 0, 0, true, List.of(), spareNs));
  }

  void add(Doubt doubt, long nowMs) {
    put(doubt);
    awaited.add(doubt.earliestMs(), nowMs);
  }

  /** A post that is refused again takes the place of its first refusal. */
  private void put(Doubt doubt) {
    String key = doubt.marks.isEmpty() ? doubt.writer + " " + doubt.fromMs : doubt.marks.toString();
    open.put(key, doubt.joinedWith(open.view().getOrDefault(key, doubt)));
    if (open.view().size() > MOST) {
      List<Doubt> earliest =
          all().sorted(Comparator.comparingLong(Doubt::earliestMs)).limit(MOST / 2).toList();
      open.removeIf(Set.copyOf(earliest)::contains);
      addGap(
          earliest.getFirst().earliestMs(),
          earliest.stream().mapToLong(Doubt::latestMs).max().orElseThrow());
    }
  }

  /** Withdraws the doubts about refused posts that have returned in this one. */
  void saved(LiveSource.Post post) {
    Set<Long> missing = new HashSet<>();
    all().forEach(doubt -> missing.addAll(doubt.marks));
    if (missing.isEmpty()) {
      return;
    }
    RefusedPost.marksOf(post.records()).forEach(missing::remove);
    if (post.digest() != 0) {
      missing.remove(post.digest());
    }
    for (Map.Entry<String, Doubt> each : Map.copyOf(open.view()).entrySet()) {
      Doubt doubt = each.getValue();
      List<Long> left = doubt.marks.stream().filter(missing::contains).toList();
      if (!left.isEmpty()) {
        open.put(each.getKey(), new Doubt(doubt.fromMs, doubt.untilMs, left));
      } else if (!doubt.marks.isEmpty()) {
        open.remove(each.getKey());
      }
    }
  }

  /**
   * Takes the times of a post out of its writer's holes. Returns whether it was older than the
   * lateness explains, which shows that the writer's posts come out of order.
   */
  boolean fill(String writer, long fromMs, long untilMs, long nowMs) {
    var holes = Map.copyOf(open.view().subMap(writer + " ", writer + "!"));
    boolean isOutOfOrder = false;
    for (Map.Entry<String, Doubt> each : holes.entrySet()) {
      Doubt hole = each.getValue();
      if (hole.slackMs > 0 && fromMs < hole.untilMs && untilMs > hole.fromMs) {
        boolean isOld = fromMs < hole.untilMs - hole.marginMs;
        isOutOfOrder |= isOld;
        open.remove(each.getKey());
        Stream.of(
                hole.part(hole.fromMs, fromMs, hole.isGap || isOld),
                hole.part(untilMs, hole.untilMs, hole.isGap || isOld))
            .filter(part -> part.untilMs - part.fromMs > hole.slackMs)
            .forEach(this::put);
      }
    }
    if (isOutOfOrder) {
      holes.values().forEach(hole -> awaited.add(hole.earliestMs(), nowMs));
    }
    return isOutOfOrder;
  }

  public List<Coverage.Epochs> gapsBefore(long epoch) {
    return all()
        .filter(Doubt::isGap)
        .map(
            it ->
                new Coverage.Epochs(
                    times.epochAt(it.earliestMs()), times.epochAt(it.latestMs()) + 1))
        .filter(it -> it.from() < epoch)
        .toList();
  }

  /** When the last of the gaps ends that begin in this epoch or before it, or 0. */
  public long endNsOfGapsThrough(long epoch) {
    return all()
        .filter(it -> it.isGap && times.epochAt(it.earliestMs()) <= epoch)
        .mapToLong(Doubt::endNs)
        .max()
        .orElse(0);
  }

  public void dropBefore(long sealedUntilMs) {
    open.removeIf(doubt -> doubt.latestMs() < sealedUntilMs);
  }

  private Stream<Doubt> all() {
    return open.view().values().stream();
  }
}
