package obligo.verdicts.records;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.RuleSet;
import obligo.model.BadInput;
import obligo.model.Verdict;
import obligo.verdicts.coding.BitModel;
import obligo.verdicts.coding.Coder;
import obligo.verdicts.pending.Decisions.Failure;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelfMoves;
import obligo.verdicts.shelf.ShelfReport;
import obligo.verdicts.shelf.ShelfReport.Decision;
import obligo.verdicts.shelf.ShelfReport.Move;
import obligo.verdicts.shelf.ShelfReport.Return;
import org.jspecify.annotations.Nullable;

/**
 * Turns the reports about one lease's shelf into records, or back. They lie among those of its
 * {@link RecordCodec}, and share what that has learnt of evidence.
 *
 * <pre>
 * record   = count [first-epoch instances rule-step...] count decision... check
 *          | 0 0 length list end check               a return, with its bytes as they are
 * decision = epoch-step entry rule is-met [{@link FailureCodec failure}]
 * </pre>
 *
 * Within an epoch, an entry too is a step from the last.
 */
public final class ShelfCodec {
  private static final int CHECK_BITS = 16;
  private static final int MAX_COUNT = 1 << 20;
  private static final Decision BLANK = new Decision(ShelfKey.FIRST, Verdict.MET, null);

  private enum Count {
    MOVED_RULES,
    MOVED_AGE,
    MOVED,
    RULE_STEP,
    DECIDED,
    OLDEST_AGE,
    EPOCH_STEP,
    ENTRY,
    ENTRY_STEP,
    RULE,
    IS_MET
  }

  private final PendingInstances pending;
  private final RecordCodec others;
  private final BitModel counts = new BitModel(Count.values().length * Coder.NUMBER_CONTEXTS);

  public ShelfCodec(PendingInstances pending, RecordCodec others) {
    this.pending = pending;
    this.others = others;
  }

  public byte[] encode(ShelfReport report) {
    Coder coder = Coder.writer();
    writeMove(coder, report.move());
    count(coder, Count.DECIDED, MAX_COUNT, report.decided().size());
    ShelfKey last = null;
    for (Decision decision : report.decided()) {
      last = code(coder, last, decision).key();
    }
    if (report.returned() != null) {
      writeReturn(coder, report.returned());
    }
    coder.raw(CHECK_BITS, check(report));
    return coder.finish();
  }

  /**
   * Reads a record without changing the pending set.
   *
   * @param shelved the key after the last that has been shelved
   * @param cut only instances of earlier epochs may be put back
   * @throws BadInput if it is malformed, after which this codec is of no more use
   */
  public ShelfReport decode(byte[] record, ShelfKey shelved, long cut) {
    Coder coder = Coder.reader(record);
    Move move = readMove(coder, shelved);
    List<Decision> decided = new ArrayList<>();
    for (long left = count(coder, Count.DECIDED, MAX_COUNT, 0); left > 0; left--) {
      decided.add(code(coder, decided.isEmpty() ? null : decided.getLast().key(), BLANK));
    }
    boolean isReturn = decided.isEmpty() && move == null;
    if (isReturn
        ? shelved.epoch() >= cut
        : !decided.isEmpty() && !decided.getLast().key().isBefore(shelved)) {
      throw new BadInput("it decides what was never shelved");
    }
    var report = new ShelfReport(move, decided, isReturn ? readReturn(coder, shelved, cut) : null);
    if (coder.raw(CHECK_BITS, 0) != check(report)) {
      throw new BadInput("it fails its check");
    }
    coder.expectEnd();
    return report;
  }

  public void save(ByteWriter out) {
    counts.save(out);
  }

  public void load(ByteReader in) {
    counts.load(in);
  }

  private void writeReturn(Coder coder, Return returned) {
    var out = new ByteWriter();
    returned.instances().write(out);
    returned.end().write(out);
    count(coder, Count.MOVED, MAX_COUNT, out.size());
    for (byte each : out.toByteArray()) {
      coder.raw(Byte.SIZE, Byte.toUnsignedInt(each));
    }
  }

  private Return readReturn(Coder coder, ShelfKey shelved, long cut) {
    byte[] bytes = new byte[(int) count(coder, Count.MOVED, MAX_COUNT, 0)];
    for (int at = 0; at < bytes.length; at++) {
      bytes[at] = (byte) coder.raw(Byte.SIZE, 0);
    }
    var in = new ByteReader(bytes);
    var returned = new Return(new InstanceList().read(in), ShelfKey.read(in));
    in.expectEnd();
    ShelfKey least = shelved;
    for (int place = 0; place < returned.instances().size(); place++) {
      ShelfKey key = returned.instances().key(place);
      if (key.isBefore(least) || key.rule() > lastRuleAt(key.epoch())) {
        throw new BadInput("it puts back an instance twice, or one of no rule");
      }
      least = key.next();
    }
    if (returned.end().isBefore(least) || ShelfKey.firstOf(cut).isBefore(returned.end())) {
      throw new BadInput("it puts back what was not lost");
    }
    return returned;
  }

  private void writeMove(Coder coder, @Nullable Move move) {
    count(coder, Count.MOVED_RULES, MAX_COUNT, move == null ? 0 : move.rules().size());
    if (move != null) {
      count(coder, Count.MOVED_AGE, pending.next(), pending.next() - move.firstEpoch());
      count(coder, Count.MOVED, Move.MOST_INSTANCES - 1, move.instances().size() - 1);
      int least = 0;
      for (int rule : move.rules()) {
        count(coder, Count.RULE_STEP, lastRuleAt(move.firstEpoch()) - least, rule - least);
        least = rule + 1;
      }
    }
  }

  private @Nullable Move readMove(Coder coder, ShelfKey shelved) {
    long ruleCount = count(coder, Count.MOVED_RULES, MAX_COUNT, 0);
    if (ruleCount == 0) {
      return null;
    }
    long from = pending.next() - count(coder, Count.MOVED_AGE, pending.next(), 0);
    int instances = 1 + (int) count(coder, Count.MOVED, Move.MOST_INSTANCES - 1, 0);
    var rules = new IntArrayList();
    for (int least = 0; rules.size() < ruleCount; least = rules.topInt() + 1) {
      rules.add(least + (int) count(coder, Count.RULE_STEP, lastRuleAt(from) - least, 0));
    }
    return ShelfMoves.read(
        pending, ShelfKey.max(shelved, ShelfKey.firstOf(from)), rules, instances);
  }

  /** The same code writes and reads, and a reader passes a placeholder. */
  private Decision code(Coder coder, @Nullable ShelfKey last, Decision given) {
    ShelfKey key = key(coder, last, given.key());
    boolean isBare = given.verdict() == Verdict.MET && given.evidence() == null;
    if (count(coder, Count.IS_MET, 1, isBare ? 1 : 0) == 1) {
      return new Decision(key, Verdict.MET, null);
    }
    Failure failure =
        others
            .failureCodec()
            .code(
                coder,
                new Failure(0, given.verdict(), given.evidence()),
                key.epoch(),
                rulesAt(key.epoch()));
    return new Decision(key, failure.verdict(), failure.evidence());
  }

  private ShelfKey key(Coder coder, @Nullable ShelfKey last, ShelfKey given) {
    long newest = pending.next() - 1;
    long epoch =
        last == null
            ? newest - count(coder, Count.OLDEST_AGE, newest, newest - given.epoch())
            : last.epoch()
                + count(
                    coder, Count.EPOCH_STEP, newest - last.epoch(), given.epoch() - last.epoch());
    boolean follows = last != null && epoch == last.epoch();
    int least = last != null && follows ? last.entry() : 0;
    Count kind = follows ? Count.ENTRY_STEP : Count.ENTRY;
    long entry = least + count(coder, kind, Integer.MAX_VALUE - least, given.entry() - least);
    return new ShelfKey(
        epoch, (int) entry, (int) count(coder, Count.RULE, lastRuleAt(epoch), given.rule()));
  }

  private int lastRuleAt(long epoch) {
    return rulesAt(epoch).rules().size() - 1;
  }

  private RuleSet rulesAt(long epoch) {
    return pending.rulebook().inForceAt(epoch).ruleSet();
  }

  private long count(Coder coder, Count count, long max, long value) {
    return coder.number(counts, count.ordinal(), max, value);
  }

  /** A hash of what the record means, so it covers the instances that a move comes to. */
  private static long check(ShelfReport report) {
    Move move = report.move();
    long hash = move == null ? 0 : mix(1, move.instances().digest());
    Return returned = report.returned();
    hash = returned == null ? hash : mix(returned.end().epoch(), returned.instances().digest());
    for (Decision decision : report.decided()) {
      ShelfKey key = decision.key();
      hash = mix(mix(hash, key.epoch()), (long) key.entry() << Integer.SIZE | key.rule());
      hash = mix(hash, decision.verdict().ordinal());
    }
    return hash >>> (Long.SIZE - CHECK_BITS);
  }

  private static long mix(long hash, long value) {
    return HashCommon.mix(hash + value + 1);
  }
}
