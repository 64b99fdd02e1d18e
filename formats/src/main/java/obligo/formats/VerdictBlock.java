package obligo.formats;

import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import org.jspecify.annotations.Nullable;

/**
 * A run of one partition's verdicts, which can be read with nothing else at hand. The log archives
 * these, and binary subscribers receive them. A verdict is written as a step from the one before:
 *
 * <pre>
 * block = count span step*                                   all varints unless marked
 * step  = (rule - last rule) &lt;&lt; 2 | 0                         met, same event
 *       | rule &lt;&lt; 2 | 1                                       met, the next event
 *       | rule &lt;&lt; 2 | 2, index change (zigzag)                met, another event of that epoch
 *       | rule &lt;&lt; 2 | 3, flags, [left out], node + 1, epoch change (zigzag), index + 1,
 *                        [trigger], [reason]                  anything else
 * flags = verdict (2 bits) | LEFT_OUT | EVIDENCE | TRIGGER | NEW_REASON
 * </pre>
 *
 * A block that was {@linkplain #select filtered} notes how many verdicts it left out, so those that
 * remain keep their numbers.
 */
public final class VerdictBlock {
  private static final int SAME_EVENT = 0;
  private static final int NEXT_EVENT = 1;
  private static final int OTHER_EVENT = 2;
  private static final int ANYTHING = 3;

  private static final int VERDICT_BITS = 3;
  private static final int LEFT_OUT = 4;
  private static final int EVIDENCE = 8;
  private static final int TRIGGER = 16;
  private static final int NEW_REASON = 32;

  private static final Verdict[] VERDICTS = {Verdict.MET, Verdict.BROKEN, Verdict.UNDECIDED};

  private final byte[] bytes;
  private final int count;
  private final int span;
  private final int stepsAt;

  /** Takes over the bytes. Only the header is checked here; the rest as it is read. */
  public VerdictBlock(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    this.bytes = bytes;
    this.count = in.readCount();
    this.span = in.readInt();
    this.stepsAt = in.position();
    if (span < count) {
      throw in.bad("a block holds more verdicts than it spans");
    }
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

  public Reader reader() {
    return new Reader();
  }

  /** The rest of this block after {@code skip} numbers, with only the verdicts that pass. */
  public VerdictBlock select(int skip, VerdictFilter filter) {
    if (skip == 0 && filter.equals(VerdictFilter.ALL)) {
      return this;
    }
    Builder kept = new Builder();
    Reader reader = new Reader();
    reader.replay(
        (rule, node, epoch, index, verdict, evidence) -> {
          if (reader.covered() > skip && filter.test(rule, node, epoch, verdict)) {
            kept.leaveOut(reader.covered() - 1 - skip - kept.span);
            kept.accept(rule, node, epoch, index, verdict, evidence);
          }
        });
    kept.leaveOut(span - skip - kept.span);
    return kept.build();
  }

  /** Collects verdicts. After {@link #build} it is empty and can be used again. */
  public static final class Builder implements VerdictSink {
    private final ByteWriter out = new ByteWriter();
    private int count;
    private int span;
    private int leftOut;
    private int lastRule;
    private int lastNode;
    private long lastEpoch;
    private int lastIndex;
    private String lastReason = "";

    @Override
    public void accept(
        int rule, int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence) {
      boolean plain = verdict == Verdict.MET && evidence == null && leftOut == 0;
      if (!plain || node != lastNode || epoch != lastEpoch) {
        out.writeVarint((long) rule << 2 | ANYTHING);
        writeAnything(node, epoch, index, verdict, evidence);
      } else if (index == lastIndex && rule >= lastRule) {
        out.writeVarint((long) (rule - lastRule) << 2 | SAME_EVENT);
      } else if (index == lastIndex + 1) {
        out.writeVarint((long) rule << 2 | NEXT_EVENT);
      } else {
        out.writeVarint((long) rule << 2 | OTHER_EVENT);
        out.writeZigzag((long) index - lastIndex);
      }
      lastRule = rule;
      lastIndex = index;
      count++;
      span++;
    }

    public int count() {
      return count;
    }

    public int sizeBytes() {
      return out.size();
    }

    public VerdictBlock build() {
      ByteWriter block = new ByteWriter(out.size() + 20);
      block.writeVarint(count);
      block.writeVarint(span);
      block.writeRaw(out);
      out.clear();
      count = span = leftOut = lastRule = lastNode = lastIndex = 0;
      lastEpoch = 0;
      lastReason = "";
      return new VerdictBlock(block.toByteArray());
    }

    private void leaveOut(int verdicts) {
      leftOut += verdicts;
      span += verdicts;
    }

    private void writeAnything(
        int node, long epoch, int index, Verdict verdict, @Nullable Evidence evidence) {
      Event trigger = evidence == null ? null : evidence.trigger();
      String reason = evidence == null ? lastReason : evidence.reason();
      boolean newReason = !reason.equals(lastReason);
      out.writeVarint(
          verdict.ordinal()
              | (leftOut > 0 ? LEFT_OUT : 0)
              | (evidence != null ? EVIDENCE : 0)
              | (trigger != null ? TRIGGER : 0)
              | (newReason ? NEW_REASON : 0));
      if (leftOut > 0) {
        out.writeVarint(leftOut);
      }
      out.writeVarint(node + 1L);
      out.writeZigzag(epoch - lastEpoch);
      out.writeVarint(index + 1L);
      if (trigger != null) {
        out.writeVarint(trigger.type());
        BatchBytes.writeWithLengths(trigger, out);
      }
      if (newReason) {
        out.writeText(reason);
      }
      leftOut = 0;
      lastNode = node;
      lastEpoch = epoch;
      lastReason = reason;
    }
  }

  /** One pass over the block, for a sink that needs to know the number of each verdict. */
  public final class Reader {
    private final ByteReader in = new ByteReader(bytes, stepsAt, bytes.length - stepsAt);
    private int covered;
    private int mayLeaveOut = span - count;
    private int node;
    private long epoch;
    private int index;
    private String reason = "";

    private Reader() {}

    /** How many of the block's numbers have gone by, the verdict now being given included. */
    public int covered() {
      return covered;
    }

    public void replay(VerdictSink sink) {
      int rule = 0;
      for (int i = 0; i < count; i++) {
        long step = in.readVarint();
        int kind = (int) step & 3;
        rule = inRange((step >>> 2) + (kind == SAME_EVENT ? rule : 0), 0);
        covered++;
        if (kind == ANYTHING) {
          readAnything(rule, sink);
          continue;
        }
        index = inRange(index + (kind == OTHER_EVENT ? in.readZigzag() : kind), VerdictSink.NONE);
        sink.accept(rule, node, epoch, index, Verdict.MET, null);
      }
      in.expectEnd();
    }

    private void readAnything(int rule, VerdictSink sink) {
      int flags = in.readBelow(2 * NEW_REASON);
      if ((flags & LEFT_OUT) != 0) {
        int leftOut = (int) in.readAtMost(mayLeaveOut);
        mayLeaveOut -= leftOut;
        covered += leftOut;
      }
      node = inRange(in.readVarint() - 1, VerdictSink.NONE);
      epoch += in.readZigzag();
      index = inRange(in.readVarint() - 1, VerdictSink.NONE);
      Event trigger = (flags & TRIGGER) != 0 ? BatchBytes.readWithLengths(in.readInt(), in) : null;
      if ((flags & NEW_REASON) != 0) {
        reason = in.readText();
      }
      if ((flags & VERDICT_BITS) >= VERDICTS.length || epoch < 0 || epoch > Epochs.FOREVER) {
        throw in.bad("no such verdict or epoch");
      }
      Evidence evidence = (flags & EVIDENCE) != 0 ? new Evidence(trigger, reason) : null;
      sink.accept(rule, node, epoch, index, VERDICTS[flags & VERDICT_BITS], evidence);
    }

    private int inRange(long value, int min) {
      if (value < min || value > Integer.MAX_VALUE) {
        throw in.bad("no rule, node or index is numbered " + value);
      }
      return (int) value;
    }
  }
}
