package obligo.verdicts.records;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Epochs;
import obligo.model.Verdict;
import obligo.verdicts.coding.BitModel;
import obligo.verdicts.coding.Coder;
import obligo.verdicts.pending.Decisions;
import obligo.verdicts.pending.Entries;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.FormerRuleVerdict;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.pending.Report;
import obligo.verdicts.pending.Selection;
import obligo.verdicts.triggers.Triggers;
import org.jspecify.annotations.Nullable;

/**
 * Turns the reports of one lease into records, or back. All of a record goes through one {@link
 * Coder}, whose probabilities carry on from record to record, so each must be read once and in
 * order.
 *
 * <pre>
 * record   = epochs-declared [0] version started rest-from skip... selection count
 *            declared... count decided... [former] checkpoint check    the 0 says that it has former
 * skip     = 3 epoch entries                                   closed ones, before its new ones
 * selection = 0 | 1 | 2 epoch epochs rest-from                 all, postponed or resumed
 * declared = epoch {@link EntryCodec entries}                  a hub's entry is implied
 * decided  = epoch {@link DecisionCodec decisions} {@link FailureCodec failures}
 * former   = count (age index rule is-met [failure])...         see {@link FormerRuleVerdict}
 * </pre>
 *
 * The check is a hash of what the record means, not of its bytes: it shows if the two ends should
 * ever disagree about the probabilities or the rules.
 */
public final class RecordCodec {
  private static final int CHECK_BITS = 16;
  private static final int INT_BITS = Integer.SIZE - 1;
  private static final int MAX_CHECKPOINT_BYTES = 1 << 28;
  private static final int MAX_EPOCHS = 1 << 20;

  /** It stands where the kind of a selection would. */
  private static final int SKIP = 3;

  /** The one refusal that is no fault: its owner had not heard of a change of rules in time. */
  public static final class OutdatedRules extends BadInput {
    OutdatedRules() {
      super("it was made without a version of the rules that it needs");
    }
  }

  private enum Count {
    EPOCHS,
    STARTED,
    VERSION,
    DECLARED,
    DECLARED_STEP,
    DECIDED,
    OLDEST_DECIDED,
    DECIDED_STEP,
    CHECKPOINT,
    REST_FROM,
    SELECTION,
    RESUMED
  }

  private final PendingInstances pending;
  private final BitModel counts = new BitModel(Count.values().length * Coder.NUMBER_CONTEXTS);
  private final BitModel checkpointBytes = new BitModel(Coder.symbolContexts(256));
  private final DecisionCodec decisionCodec = new DecisionCodec();
  private final FailureCodec failureCodec;
  private EntryCodec entryCodec;

  /** As of the last record. */
  private long next;

  /** See {@link PendingInstances#restFrom}. It too is as of the last record. */
  private int restFrom;

  /** How many negative keys the record in hand may have. */
  private int startKeys;

  /** The id of the newest version that the writer of the record in hand knew. */
  private long versionId;

  /** Whether the record in hand has verdicts of former rules. */
  private boolean hasFormer;

  public RecordCodec(PendingInstances pending) {
    this.pending = pending;
    next = pending.next();
    restFrom = pending.restFrom();
    // A record that was refused may have left summaries of a state that was never reached.
    pending.forgetSummaries();
    entryCodec = new EntryCodec(pending.triggersAt(next));
    failureCodec = new FailureCodec(pending.rulebook().firstSchema());
  }

  public byte[] encode(Report report) {
    Coder coder = Coder.writer();
    long incomplete = firstIncomplete();
    hasFormer = !report.ofFormerRules().isEmpty();
    head(coder, report.next(), report.restFrom(), report.started());
    for (Report.Declaration declaration : report.declared()) {
      if (declaration.skipped() > 0) {
        kind(coder, SKIP);
        count(coder, Count.RESUMED, next, declaration.epochInstances().key());
        count(coder, Count.RESUMED, EpochInstances.MAX_SIZE, declaration.skipped());
      }
    }
    int kind = kind(coder, kindOf(report.selection()));
    long from = firstDeclarable(selection(coder, kind, report.selection()), incomplete);
    count(coder, Count.DECLARED, MAX_EPOCHS, report.declared().size());
    for (Report.Declaration declaration : report.declared()) {
      long key = declaredKey(coder, from, declaration.epochInstances().key());
      from = Math.max(from, key + 1);
      if (!pending.isHub()) {
        entryCodecAt(key).write(coder, declaration);
      }
    }
    count(coder, Count.DECIDED, MAX_EPOCHS, report.decided().size());
    long key = next;
    for (Decisions decisions : report.decided()) {
      key = decidedKey(coder, key, decisions.epochInstances.key());
      code(coder, decisions);
    }
    former(coder, report.ofFormerRules());
    checkpoint(coder, report.checkpoint());
    coder.raw(CHECK_BITS, check(report));
    return coder.finish();
  }

  /**
   * Reads a record without changing the pending set.
   *
   * @throws BadInput if it is malformed, after which this codec is of no more use
   */
  public Report decode(byte[] record) {
    Coder coder = Coder.reader(record);
    long incomplete = firstIncomplete();
    int started = head(coder, next, 0, 0);
    Map<Long, Integer> skipped = new HashMap<>();
    int kind = kind(coder, 0);
    for (; kind == SKIP; kind = kind(coder, 0)) {
      long epoch = count(coder, Count.RESUMED, next, 0);
      skipped.put(epoch, (int) count(coder, Count.RESUMED, EpochInstances.MAX_SIZE, 0));
    }
    Selection selection = selection(coder, kind, new Selection.All());
    long from = firstDeclarable(selection, incomplete);
    List<Report.Declaration> declared = new ArrayList<>();
    Map<Long, EpochInstances> fresh = new HashMap<>();
    for (long left = count(coder, Count.DECLARED, MAX_EPOCHS, 0); left > 0; left--) {
      long key = declaredKey(coder, from, 0);
      from = Math.max(from, key + 1);
      declared.add(
          pending.declarationOf(readEpoch(coder, key, selection), skipped.getOrDefault(key, 0)));
      fresh.put(key, declared.getLast().epochInstances());
    }
    List<Decisions> decided = new ArrayList<>();
    long key = next;
    for (long left = count(coder, Count.DECIDED, MAX_EPOCHS, 0); left > 0; left--) {
      key = decidedKey(coder, key, 0);
      EpochInstances epochInstances = fresh.getOrDefault(key, pending.epochInstances(key));
      if (epochInstances == null) {
        throw new BadInput("it decides an epoch that is not open");
      }
      decided.add(new Decisions(epochInstances));
      code(coder, decided.getLast());
    }
    List<FormerRuleVerdict> former = former(coder, List.of());
    var report =
        new Report(
            next, restFrom, started, selection, declared, decided, former, checkpoint(coder, null));
    if (coder.raw(CHECK_BITS, 0) != check(report)) {
      throw new BadInput("it fails its check");
    }
    coder.expectEnd();
    return report;
  }

  /** Whether the next record declares this epoch or a later one. The record is not consumed. */
  public boolean goesBeyond(long limit, byte[] record) {
    long most = Epochs.FOREVER - next;
    return limit != Epochs.FOREVER
        && next + Coder.reader(record).number(counts.copy(), Count.EPOCHS.ordinal(), most, 0)
            > limit;
  }

  public void save(ByteWriter out) {
    out.writeVarint(entryCodec.triggers().version().start());
    entryCodec.save(out);
    counts.save(out);
    checkpointBytes.save(out);
    decisionCodec.save(out);
    failureCodec.save(out);
  }

  /**
   * Reads a snapshot into a new codec, which must have been made after its pending set was loaded.
   */
  public void load(ByteReader in) {
    entryCodecAt(in.readAtMost(Epochs.FOREVER)).load(in);
    counts.load(in);
    checkpointBytes.load(in);
    decisionCodec.load(in);
    failureCodec.load(in);
  }

  FailureCodec failureCodec() {
    return failureCodec;
  }

  private long firstIncomplete() {
    return restFrom > 0 ? next - 1 : next;
  }

  /** Moves {@link #next} on, and returns how many versions have been started. */
  private int head(Coder coder, long newNext, int newRestFrom, int started) {
    decisionCodec.beginRecord();
    next += count(coder, Count.EPOCHS, Epochs.FOREVER - next, newNext - next);
    Rulebook book = pending.rulebook();
    int known =
        (int) count(coder, Count.VERSION, Integer.MAX_VALUE, hasFormer ? 0 : book.version());
    hasFormer = known == 0;
    if (hasFormer) {
      known = (int) count(coder, Count.VERSION, Integer.MAX_VALUE, book.version());
    }
    if (known < 1 || known > book.version()) {
      throw new BadInput("it was made with a version of the rules that the log does not have");
    } else if (known < book.version() && next > book.version(known + 1).notice()) {
      throw new OutdatedRules();
    }
    versionId = book.version(known).id();
    int coded = (int) count(coder, Count.STARTED, pending.isHub() ? known : 1, started);
    startKeys = Math.max(1, coded);
    if (!pending.isHub()) {
      restFrom = (int) count(coder, Count.REST_FROM, Integer.MAX_VALUE, newRestFrom);
    }
    return coded;
  }

  private int kind(Coder coder, int given) {
    return pending.isHub() ? 0 : (int) count(coder, Count.SELECTION, SKIP, given);
  }

  private Selection selection(Coder coder, int kind, Selection given) {
    var resumed = given instanceof Selection.Resumed some ? some : new Selection.Resumed(0, 0, 0);
    if (kind < 2) {
      return kind == 0 ? new Selection.All() : new Selection.Postponed();
    }
    long epoch = count(coder, Count.RESUMED, next, resumed.epoch());
    long epochs = count(coder, Count.RESUMED, next - epoch, resumed.next() - epoch);
    long rest = count(coder, Count.RESUMED, Integer.MAX_VALUE, resumed.restFrom());
    return new Selection.Resumed(epoch, epoch + epochs, (int) rest);
  }

  private static int kindOf(Selection selection) {
    return switch (selection) {
      case Selection.All _ -> 0;
      case Selection.Postponed _ -> 1;
      case Selection.Resumed _ -> 2;
    };
  }

  private static long firstDeclarable(Selection selection, long firstIncomplete) {
    return selection instanceof Selection.Resumed resumed ? resumed.epoch() : firstIncomplete;
  }

  /** The keys of the versions' starts come first, and then the epochs that are possible. */
  private long declaredKey(Coder coder, long from, long key) {
    long step =
        count(
            coder,
            Count.DECLARED_STEP,
            next - from + startKeys - 1,
            (key < 0 ? key : key - from) + startKeys);
    return step - startKeys + (step < startKeys ? 0 : from);
  }

  /** The first, for which {@code before} is {@link #next}, by its age; the others as steps. */
  private long decidedKey(Coder coder, long before, long key) {
    return before == next
        ? next - 1 - count(coder, Count.OLDEST_DECIDED, next + startKeys - 1, next - 1 - key)
        : before + 1 + count(coder, Count.DECIDED_STEP, next - 2 - before, key - before - 1);
  }

  private EpochInstances readEpoch(Coder coder, long key, Selection selection) {
    long epoch = pending.epochOf(key);
    EpochInstances.Builder builder =
        pending.isHub() ? pending.global(key) : entryCodecAt(epoch).read(coder, epoch, selection);
    if (builder.isEmpty() || (key < 0 && !pending.isHub())) {
      throw new BadInput("it declares an epoch that no rule asks for");
    }
    return builder.build(key, epoch);
  }

  private EntryCodec entryCodecAt(long epoch) {
    // Not by identity: writer and reader may forget a version's triggers at different times.
    if (pending.rulebook().inForceAt(epoch).number() != entryCodec.triggers().version().number()) {
      entryCodec = new EntryCodec(pending.triggersAt(epoch));
    }
    return entryCodec;
  }

  private void code(Coder coder, Decisions decisions) {
    long epoch = decisions.epochInstances.epoch();
    Triggers triggers = pending.triggersAt(epoch);
    int[] priors = triggers.triggerCache().priors();
    decisionCodec.code(coder, decisions, priors, next - 1 - epoch);
    failureCodec.code(coder, decisions, triggers.version().ruleSet());
  }

  /** They are rare, so their numbers have no learnt probabilities. */
  private List<FormerRuleVerdict> former(Coder coder, List<FormerRuleVerdict> given) {
    List<FormerRuleVerdict> coded = new ArrayList<>();
    long count = hasFormer ? coder.raw(INT_BITS, given.size()) : 0;
    for (int i = 0; i < count; i++) {
      var each =
          coder.reading() ? new FormerRuleVerdict(0, 0, 0, Verdict.BROKEN, null) : given.get(i);
      long epoch = next - 1 - count(coder, Count.OLDEST_DECIDED, next, next - 1 - each.epoch());
      int index = (int) coder.raw(INT_BITS, each.index());
      int rule = (int) coder.raw(INT_BITS, each.rule());
      Rulebook.Version version = pending.rulebook().inForceAt(Math.max(0, epoch));
      if (epoch < 0 || rule >= version.summary().rules().size() + version.removed().get().size()) {
        throw new BadInput("it has a verdict of a rule that there never was");
      }
      var failure = new Decisions.Failure(0, Verdict.MET, null);
      if (coder.raw(1, each.verdict() == Verdict.MET && each.evidence() == null ? 1 : 0) == 0) {
        failure = new Decisions.Failure(0, each.verdict(), each.evidence());
        failure = failureCodec.code(coder, failure, epoch, version.ruleSet());
      }
      coded.add(new FormerRuleVerdict(epoch, index, rule, failure.verdict(), failure.evidence()));
    }
    return coded;
  }

  private byte @Nullable [] checkpoint(Coder coder, byte @Nullable [] given) {
    int wanted = given == null ? 0 : given.length + 1;
    long length = count(coder, Count.CHECKPOINT, MAX_CHECKPOINT_BYTES, wanted) - 1;
    if (length < 0) {
      return null;
    }
    var blob = new ByteWriter();
    for (int i = 0; i < length; i++) {
      blob.writeByte(coder.symbol(checkpointBytes, 0, 256, given == null ? 0 : given[i] & 0xFF));
    }
    return blob.toByteArray();
  }

  private long count(Coder coder, Count count, long max, long value) {
    return coder.number(counts, count.ordinal(), max, value);
  }

  private long check(Report report) {
    long hash = mix(versionId + report.next(), Arrays.hashCode(report.checkpoint()));
    hash = mix(mix(hash, report.restFrom()), kindOf(report.selection()));
    if (report.selection() instanceof Selection.Resumed resumed) {
      hash = mix(mix(hash, resumed.next()), resumed.restFrom());
    }
    for (Report.Declaration declaration : report.declared()) {
      EpochInstances epochInstances = declaration.epochInstances();
      hash = mix(hash, epochInstances.key());
      Entries all = epochInstances.entries();
      hash = mix(hash, (long) Arrays.hashCode(all.rules()) << 32 ^ Arrays.hashCode(all.indices()));
      hash = mix(hash, Arrays.hashCode(all.firstRule()));
    }
    for (Decisions decisions : report.decided()) {
      hash = mix(hash, decisions.epochInstances.key());
      for (long word : decisions.decided) {
        hash = mix(hash, word);
      }
      for (Decisions.Failure failure : decisions.failures) {
        hash = mix(hash, 4L * failure.instance() + failure.verdict().ordinal());
      }
    }
    for (FormerRuleVerdict each : report.ofFormerRules()) {
      hash =
          mix(
              mix(mix(hash, each.epoch()), each.index()),
              4L * each.rule() + each.verdict().ordinal());
    }
    return hash >>> (Long.SIZE - CHECK_BITS);
  }

  private static long mix(long hash, long value) {
    return HashCommon.mix(hash + value + 1);
  }
}
