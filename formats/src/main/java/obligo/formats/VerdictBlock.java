package obligo.formats;

import obligo.formats.VerdictFilter.Passing;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive verdicts of one partition, which can be read with nothing else at hand. The log
 * archives these, and binary subscribers receive them. Verdicts of one node, epoch and kind make a
 * <b>stretch</b>, which a filter can copy or pass over unread. Within it, each is a step from the
 * one before:
 *
 * <pre>
 * block    = count span stretch*                             all varints
 * stretch  = left out, count &lt;&lt; 2 | verdict, node + 1, epoch, length, ([evidence] step)*
 * step     = (rule - last rule) &lt;&lt; 2 | 0                      the same event
 *          | rule &lt;&lt; 2 | 1                                    the next event
 *          | rule &lt;&lt; 2 | 2, index change (zigzag)             another event
 * evidence = (delay &lt;&lt; 2 | TRIGGER | NEW_REASON) &lt;&lt; 2 | 3, [trigger], [reason]
 * </pre>
 *
 * Clients that do not know of a delay ignore its bits. A block that was {@linkplain #select
 * filtered} notes how many verdicts it left out before each stretch, so those that remain keep
 * their numbers.
 */
public final class VerdictBlock {
  private static final int SAME_EVENT = 0;
  private static final int NEXT_EVENT = 1;
  private static final int OTHER_EVENT = 2;
  private static final int EVIDENCE = 3;

  private static final int TRIGGER = 1;
  private static final int NEW_REASON = 2;

  private static final Verdict[] VERDICTS = {Verdict.MET, Verdict.BROKEN, Verdict.UNDECIDED};

  private final byte[] bytes;
  private final int count;
  private final int span;
  private final int stretchesAt;

  /** Takes over the bytes. Only the header is checked here; the rest as it is read. */
  public VerdictBlock(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    this.bytes = bytes;
    this.count = in.readCount();
    this.span = in.readInt();
    this.stretchesAt = in.position();
    if (span < count) {
      throw in.bad("a block holds more verdicts than it spans");
    }
  }

  /** One that covers so many numbers, and holds no verdict. */
  public static VerdictBlock leavingOut(int span) {
    var builder = new Builder();
    builder.leaveOutUpTo(span);
    return builder.build();
  }

  /** The block itself, which nobody may change. */
  public byte[] bytes() {
    return bytes;
  }

  /** How many verdicts it holds. */
  public int count() {
    return count;
  }

  /** How many of its partition's numbers it covers: the count, plus those left out. */
  public int span() {
    return span;
  }

  public void replay(VerdictSink sink) {
    new Reader().replay(sink);
  }

  /** Is asked about each stretch in turn. */
  @FunctionalInterface
  public interface Stretches {
    boolean isWanted(int node, long epoch, Verdict verdict);
  }

  /** Replays some stretches, and passes over the others unread. */
  public void replay(Stretches which, VerdictSink sink) {
    Reader reader = new Reader();
    while (reader.beginStretch()) {
      if (which.isWanted(reader.node, reader.epoch, reader.verdict)) {
        reader.replayStretch(sink);
      } else {
        reader.passOver();
      }
    }
  }

  /** The latest epoch of its verdicts, or -1 if it has none. */
  public long newestEpoch() {
    long newest = -1;
    for (Reader reader = new Reader(); reader.beginStretch(); reader.passOver()) {
      newest = Math.max(newest, reader.epoch);
    }
    return newest;
  }

  public Reader reader() {
    return new Reader();
  }

  /** The rest of this block after {@code skip} numbers, with only the verdicts that pass. */
  public VerdictBlock select(int skip, VerdictFilter filter) {
    if (skip == 0 && filter.equals(VerdictFilter.ALL)) {
      return this;
    }
    return new Builder().add(this, skip, filter).build();
  }

  /** Collects verdicts. After {@link #build} it is empty and can be used again. */
  public static final class Builder implements VerdictSink {
    private final ByteWriter out = new ByteWriter();
    private int count;
    private int span;
    private int leftOut;

    // The stretch that is being written.
    private final ByteWriter steps = new ByteWriter();
    private int stepCount;
    private int lastNode;
    private long lastEpoch;
    private Verdict lastVerdict = Verdict.MET;
    private int lastRule;
    private int lastIndex;
    private String lastReason = "";

    @Override
    public void accept(
        int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence) {
      if (node != lastNode || epoch != lastEpoch || verdict != lastVerdict) {
        endStretch();
        lastNode = node;
        lastEpoch = epoch;
        lastVerdict = verdict;
      }
      if (evidence != null) {
        write(evidence);
      }
      if (index == lastIndex && rule >= lastRule) {
        steps.writeVarint((long) (rule - lastRule) << 2 | SAME_EVENT);
      } else if (index == lastIndex + 1) {
        steps.writeVarint((long) rule << 2 | NEXT_EVENT);
      } else {
        steps.writeVarint((long) rule << 2 | OTHER_EVENT);
        steps.writeZigzag((long) index - lastIndex);
      }
      lastRule = rule;
      lastIndex = index;
      stepCount++;
    }

    /** Notes that so many verdicts come next, and are left out. */
    public void leaveOut(int verdicts) {
      leaveOutUpTo(span() + verdicts);
    }

    /** Goes on with what {@link VerdictBlock#select} would leave of a block. */
    public Builder add(VerdictBlock block, int skip, VerdictFilter filter) {
      int origin = span() - skip;
      Reader reader = block.reader();
      VerdictSink sift =
          (rule, node, epoch, index, verdict, evidence) -> {
            if (reader.covered > skip && filter.test(rule, node, epoch, verdict)) {
              leaveOutUpTo(origin + reader.covered - 1);
              accept(rule, node, epoch, index, verdict, evidence);
            }
          };
      while (reader.beginStretch()) {
        Passing passing = filter.passing(reader.node, reader.epoch, reader.verdict);
        if (passing == Passing.NONE) {
          reader.passOver();
        } else if (passing == Passing.ALL && reader.covered >= skip) {
          leaveOutUpTo(origin + reader.covered);
          endStretch();
          writeHead(reader.stepCount, reader.verdict, reader.node, reader.epoch, reader.length);
          out.writeRaw(block.bytes, reader.in.position(), reader.length);
          reader.passOver();
        } else {
          reader.replayStretch(sift);
        }
      }
      leaveOutUpTo(origin + block.span);
      return this;
    }

    public int count() {
      return count + stepCount;
    }

    /** The count, plus those left out. */
    public int span() {
      return span + leftOut + stepCount;
    }

    public int sizeBytes() {
      return out.size() + steps.size();
    }

    public VerdictBlock build() {
      endStretch();
      ByteWriter block = new ByteWriter(out.size() + 20);
      block.writeVarint(count);
      block.writeVarint(span());
      block.writeRaw(out);
      out.clear();
      count = span = leftOut = 0;
      return new VerdictBlock(block.toByteArray());
    }

    private void leaveOutUpTo(int place) {
      if (place > span()) {
        endStretch();
        leftOut = place - span;
      }
    }

    private void endStretch() {
      if (stepCount > 0) {
        writeHead(stepCount, lastVerdict, lastNode, lastEpoch, steps.size());
        out.writeRaw(steps);
        steps.clear();
        stepCount = lastRule = lastIndex = 0;
        lastReason = "";
      }
    }

    private void writeHead(int verdicts, Verdict verdict, int node, long epoch, int length) {
      out.writeVarint(leftOut);
      out.writeVarint((long) verdicts << 2 | verdict.ordinal());
      out.writeVarint(node + 1L);
      out.writeVarint(epoch);
      out.writeVarint(length);
      count += verdicts;
      span += leftOut + verdicts;
      leftOut = 0;
    }

    private void write(Evidence evidence) {
      Event trigger = evidence.trigger();
      boolean newReason = !evidence.reason().equals(lastReason);
      int flags = (trigger != null ? TRIGGER : 0) | (newReason ? NEW_REASON : 0);
      steps.writeVarint(((long) evidence.delay() << 2 | flags) << 2 | EVIDENCE);
      if (trigger != null) {
        steps.writeVarint(trigger.type());
        BatchBytes.writeWithLengths(trigger, steps);
      }
      if (newReason) {
        lastReason = evidence.reason();
        steps.writeText(lastReason);
      }
    }
  }

  /** One pass over the block, for a sink that needs to know the number of each verdict. */
  public final class Reader {
    private final ByteReader in = new ByteReader(bytes, stretchesAt, bytes.length - stretchesAt);
    private int covered;
    private int unread = count;
    private int mayLeaveOut = span - count;

    // The stretch that is being read.
    private int stepCount;
    private int length;
    private int node;
    private long epoch;
    private Verdict verdict = Verdict.MET;
    private String reason = "";

    private Reader() {}

    /** How many of the block's numbers have gone by, the verdict now being given included. */
    public int covered() {
      return covered;
    }

    public void replay(VerdictSink sink) {
      while (beginStretch()) {
        replayStretch(sink);
      }
    }

    private boolean beginStretch() {
      if (unread == 0) {
        in.expectEnd();
        return false;
      }
      int leftOut = (int) in.readAtMost(mayLeaveOut);
      mayLeaveOut -= leftOut;
      covered += leftOut;
      long head = in.readAtMost((long) unread << 2 | 3);
      if ((head & 3) >= VERDICTS.length) {
        throw in.bad("no such verdict");
      }
      verdict = VERDICTS[(int) head & 3];
      stepCount = (int) (head >>> 2);
      unread -= stepCount;
      node = inRange(in.readVarint() - 1, VerdictSink.NONE);
      epoch = in.readAtMost(Epochs.FOREVER);
      length = in.readCount();
      reason = "";
      return true;
    }

    private void passOver() {
      in.skip(length);
      covered += stepCount;
    }

    private void replayStretch(VerdictSink sink) {
      int end = in.position() + length;
      int rule = 0;
      int index = 0;
      for (int left = stepCount; left > 0; left--) {
        long step = in.readVarint();
        Evidence evidence = null;
        if ((step & 3) == EVIDENCE) {
          evidence = readEvidence(step >>> 2);
          step = in.readVarint();
        }
        int kind = (int) step & 3;
        rule = inRange((step >>> 2) + (kind == SAME_EVENT ? rule : 0), 0);
        index = inRange(index + (kind >= OTHER_EVENT ? in.readZigzag() : kind), VerdictSink.NONE);
        covered++;
        sink.accept(rule, node, epoch, index, verdict, evidence);
      }
      if (in.position() != end) {
        throw in.bad("a stretch of verdicts is not as long as it says");
      }
    }

    private Evidence readEvidence(long flags) {
      Event trigger = (flags & TRIGGER) != 0 ? BatchBytes.readWithLengths(in.readInt(), in) : null;
      if ((flags & NEW_REASON) != 0) {
        reason = in.readText();
      }
      return new Evidence(trigger, reason, inRange(flags >>> 2, 0));
    }

    private int inRange(long value, int min) {
      if (value < min || value > Integer.MAX_VALUE) {
        throw in.bad("no rule, node or index is numbered " + value);
      }
      return (int) value;
    }
  }
}
