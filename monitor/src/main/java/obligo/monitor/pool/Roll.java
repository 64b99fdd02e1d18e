package obligo.monitor.pool;

import static obligo.model.Epochs.FOREVER;

import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import obligo.monitor.bits.BitReader;
import obligo.monitor.bits.BitWriter;
import obligo.monitor.logic.EpochSet;

/**
 * For which members a pool speaks, and for which of their epochs. The hub keeps it, and each owner
 * a copy, which every letter of answers brings up to date.
 *
 * <p>When a member comes in or goes out its line is <i>renewed</i>: the pool drops all the watches
 * that concern it, and owners ask again. So no obligation is ever answered under two rolls.
 *
 * <pre>
 * news  = changed lines, (member, renewed?, from, gaps)*, level, others, (member, next)*
 * </pre>
 */
final class Roll {
  /**
   * One member's. While it is in, the pool has all its events from {@code from} up to {@code next}.
   */
  static final class Line {
    /** {@code FOREVER} while it is out. */
    long from = FOREVER;

    /** {@code FOREVER} once it has closed. */
    long next;

    EpochSet gaps = EpochSet.NONE;
    private long renewedIn;
    private long changedIn;

    boolean isIn() {
      return from < FOREVER;
    }

    long mark() {
      return next == FOREVER ? FOREVER : next - 1;
    }
  }

  /** How much one owner has been told. */
  static final class Told {
    private long revision;
    private long level;
  }

  private final List<Line> lines;
  private long revision;

  /** The epoch that half the members have come to. It never falls. */
  private long level;

  Roll(int members) {
    lines = Stream.generate(Line::new).limit(members).toList();
  }

  int size() {
    return lines.size();
  }

  Line line(int member) {
    return lines.get(member);
  }

  long level() {
    return level;
  }

  void raiseLevel(long epoch) {
    level = Math.max(level, epoch);
  }

  /** The last epoch that all who are in have fed. */
  long mark() {
    long mark = FOREVER;
    for (Line line : lines) {
      mark = line.isIn() ? Math.min(mark, line.mark()) : mark;
    }
    return mark;
  }

  /** Takes a member in from this epoch on, or leaves it out, with {@code FOREVER}. */
  void renew(int member, long from) {
    Line line = line(member);
    line.from = from;
    line.renewedIn = ++revision;
    line.changedIn = revision;
  }

  void setGaps(int member, EpochSet gaps) {
    line(member).gaps = gaps;
    line(member).changedIn = ++revision;
  }

  void writeNews(Told told, BitWriter out) {
    out.writeSmall(count(line -> line.changedIn > told.revision));
    for (int member = 0; member < size() && told.revision < revision; member++) {
      Line line = line(member);
      if (line.changedIn > told.revision) {
        out.writeSmall(member);
        out.write(line.renewedIn > told.revision);
        out.writeLong(line.from);
        write(line.gaps, out);
      }
    }
    out.writeSmall(level - told.level);
    out.writeSmall(count(this::isApart));
    for (int member = 0, previous = 0; member < size(); member++) {
      if (isApart(line(member))) {
        out.writeNear(member - previous, 2);
        out.writeSigned(line(member).next == FOREVER ? 0 : line(member).next - level);
        previous = member;
      }
    }
    told.revision = revision;
    told.level = level;
  }

  /** Returns the members whose lines have been renewed. */
  BitSet readNews(BitReader in) {
    BitSet renewed = new BitSet(0);
    for (int left = in.readAtMost(size()); left > 0; left--) {
      int member = in.readAtMost(size() - 1);
      renewed.set(member, in.readBit());
      line(member).from = readEpoch(0, in);
      line(member).gaps = readGaps(in);
    }
    level += in.readSmall();
    in.require(level < FOREVER);
    lines.forEach(line -> line.next = level);
    long member = 0;
    for (int left = in.readAtMost(size()); left > 0; left--) {
      member += in.readNear(2);
      long ahead = in.readSigned();
      in.require(member < size() && ahead >= -level && ahead < FOREVER - level);
      line((int) member).next = ahead == 0 ? FOREVER : level + ahead;
    }
    return renewed;
  }

  private boolean isApart(Line line) {
    return line.isIn() && line.next != level;
  }

  private int count(Predicate<Line> test) {
    int count = 0;
    for (Line line : lines) {
      count += test.test(line) ? 1 : 0;
    }
    return count;
  }

  private static void write(EpochSet gaps, BitWriter out) {
    out.writeSmall(gaps.runs());
    for (int run = 0; run < gaps.runs(); run++) {
      out.writeLong(gaps.start(run));
      out.writeLong(gaps.end(run));
    }
  }

  private static EpochSet readGaps(BitReader in) {
    EpochSet.Builder gaps = new EpochSet.Builder();
    long end = 0;
    for (int left = in.readCount(); left > 0; left--) {
      long start = readEpoch(end, in);
      end = readEpoch(start + 1, in);
      gaps.add(start, end);
    }
    return gaps.build();
  }

  private static long readEpoch(long least, BitReader in) {
    long epoch = in.readLong();
    in.require(epoch >= least && epoch <= FOREVER);
    return epoch;
  }
}
