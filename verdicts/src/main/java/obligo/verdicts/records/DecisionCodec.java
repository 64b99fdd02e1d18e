package obligo.verdicts.records;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.model.LowestBit;
import obligo.model.Prefetch;
import obligo.verdicts.coding.BitModel;
import obligo.verdicts.coding.Coder;
import obligo.verdicts.pending.Bits;
import obligo.verdicts.pending.Decisions;
import obligo.verdicts.pending.Entries;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.triggers.RulePrior;

/**
 * Codes which instances of an epoch a record decides. Both ends know which are open and the {@link
 * RulePrior} of each, so bits are spent only on what cannot be predicted: when an awaited event
 * came, and how far the watermarks have got. The same code writes and reads.
 *
 * <p>An entry's <b>summary</b> describes its open instances: the lowest packed prior among them,
 * and then a bit for each kind of prior. Zero means that it has not been computed. An entry's
 * <b>phase</b> follows from its summary and its age, and is 0 while no verdict is expected. An
 * entry is <b>touched</b> if the record decides any of its instances.
 */
final class DecisionCodec {
  /** No deadline has come, but an event may decide some of it. */
  private static final int AWAITING = 1;

  /** A deadline has come. Together with AWAITING, it is a phase of its own. */
  private static final int DUE = 2;

  private static final int PHASES = 4;

  /** The kinds with the bit {@link RulePrior#AWAITS}. */
  private static final int AWAITING_KINDS = 0xAAAA;

  private static final long CLOSED = -1;

  /** If fewer than one entry in this many is touched, they are listed, which is faster. */
  private static final int SPARSE = 256;

  private static final int AGES = 32;
  private static final int SITUATIONS = PHASES * 2 * AGES;

  /** The last three bits, or fewer, behind a leading one. */
  private static final int HISTORIES = 16;

  private static final int TIMINGS = 8;
  private static final int HINTS = 3;

  /** How many patterns of early instances are told apart. */
  private static final int PATTERNS = 256;

  private final BitModel sparse = new BitModel(1);
  private final BitModel numbers = new BitModel(2 * Coder.NUMBER_CONTEXTS);
  private final BitModel phases = new BitModel(2 * AGES * PHASES);
  private final BitModel entries = new BitModel(SITUATIONS * HISTORIES);
  private final BitModel slots = new BitModel(RulePrior.KINDS * TIMINGS * HINTS * PHASES * 4);
  private final BitModel usual = new BitModel(PATTERNS);
  private final PatternPredictor predictor = new PatternPredictor(PATTERNS);

  /**
   * For each situation, whether the last entries were touched. Answers are equally late in all
   * epochs of a record.
   */
  private final byte[] history = new byte[SITUATIONS];

  /** Touched entries whose slots are yet to be coded. */
  private final int[] found = new int[Prefetch.BUNCH];

  void save(ByteWriter out) {
    odds().forEach(each -> each.save(out));
    predictor.save(out);
  }

  void load(ByteReader in) {
    odds().forEach(each -> each.load(in));
    predictor.load(in);
  }

  private List<BitModel> odds() {
    return List.of(sparse, numbers, phases, entries, slots, usual);
  }

  void beginRecord() {
    Arrays.fill(history, (byte) 1);
  }

  /**
   * Writes the decisions, or reads them into empty ones.
   *
   * @param epochs how many epochs after theirs have been declared
   */
  void code(Coder coder, Decisions decisions, int[] priors, long epochs) {
    var pass =
        new Pass(coder, decisions, priors, Math.clamp(epochs, 0, RulePrior.MAX_DEADLINE - 1));
    int touched = decisions.touched.cardinality();
    if (coder.flag(sparse, 0, touched < decisions.epochInstances.size() / SPARSE)) {
      pass.list(touched);
    } else {
      pass.sweep();
    }
  }

  /** The coding of one epoch's decisions. */
  private final class Pass {
    private final Coder coder;
    private final EpochInstances epochInstances;
    private final BitSet touched;
    private final int[] priors;
    private final long[] summaries;
    private final int[] rules;
    private final int[] firstRule;
    private final int[] firstInstance;
    private final long[] stillOpen;
    private final long[] decided;
    private final int age;

    // The summary that is being computed.
    private int least;
    private int kinds;

    Pass(Coder coder, Decisions decisions, int[] priors, int age) {
      this.coder = coder;
      this.priors = priors;
      this.age = age;
      epochInstances = decisions.epochInstances;
      touched = decisions.touched;
      Entries all = epochInstances.entries();
      summaries = all.summaries();
      rules = all.rules();
      firstRule = all.firstRule();
      firstInstance = all.firstInstance();
      stillOpen = all.open();
      decided = decisions.decided;
    }

    /** The touched entries, each as the number skipped since the last. */
    void list(int count) {
      int from = 0;
      for (long left = coder.number(numbers, 0, epochInstances.size(), count); left > 0; left--) {
        int skipped = coder.reading() ? 0 : touched.nextSetBit(from) - from;
        int entry =
            from + (int) coder.number(numbers, 1, epochInstances.size() - from - 1, skipped);
        if (summary(entry) == CLOSED) {
          throw new BadInput("it decides an entry that is closed");
        }
        slots(entry);
        from = entry + 1;
      }
    }

    /**
     * The phases that have a touched entry, then a bit for each open entry in those, and then the
     * slots of those that are touched.
     */
    void sweep() {
      Prefetch.table(summaries, summaries.length);
      Prefetch.table(firstRule, summaries.length);
      Prefetch.table(stillOpen, summaries.length);
      int stirring = stirringPhases();
      int count = 0;
      for (int from = 0; from < summaries.length; from += Long.SIZE) {
        for (long left = entriesIn(stirring, from); left != 0; left &= left - 1) {
          found[count] = from + LowestBit.of(left);
          count += isTouched(found[count]);
        }
        if (count > found.length - Long.SIZE) {
          foundSlots(count);
          count = 0;
        }
      }
      foundSlots(count);
    }

    private void foundSlots(int count) {
      long sum = 0;
      for (int i = 0; i < count; i++) {
        sum += rules[firstRule[found[i]]] + rules[firstRule[found[i] + 1] - 1];
      }
      Prefetch.keep(sum);
      for (int i = 0; i < count; i++) {
        slots(found[i]);
      }
    }

    /** A bit for each of 64 entries, set if it is open and in one of these phases. */
    private long entriesIn(int wantedPhases, int from) {
      long bits = 0;
      for (int entry = Math.min(from + Long.SIZE, summaries.length) - 1; entry >= from; entry--) {
        long summary = summary(entry);
        bits = bits << 1 | (wantedPhases >> phase(summary) & ~summary >>> 63);
      }
      return bits;
    }

    private int isTouched(int entry) {
      int situation = situation(summaries[entry]);
      int past = history[situation];
      int bit = coder.bit(entries, situation * HISTORIES + past, touched.get(entry) ? 1 : 0);
      history[situation] = (byte) (((past << 1 | bit) & 7) | ((past + 12) >> 1 & 8));
      return bit;
    }

    private int stirringPhases() {
      int wanted = 0;
      for (int entry = touched.nextSetBit(0); entry >= 0; entry = touched.nextSetBit(entry + 1)) {
        wanted |= 1 << phase(summary(entry));
      }
      int stirring = 0;
      for (int phase = 0; phase < PHASES; phase++) {
        int context = (Math.min(age, AGES - 1) * PHASES + phase) * 2 + Math.min(stirring, 1);
        stirring |= coder.bit(phases, context, wanted >> phase & 1) << phase;
      }
      return stirring;
    }

    /** Which open instances of a touched entry are decided. */
    private void slots(int entry) {
      int first = firstInstance[entry];
      int end = firstInstance[entry + 1];
      beginSummary();
      for (int from = first; from < end; from += 64) {
        long given = Bits.read(decided, from, end);
        long open = Bits.read(stillOpen, from, end) | given;
        Bits.set(
            decided, from, slots(summaries[entry], firstRule[entry] + from - first, open, given));
      }
      touched.set(entry);
      summaries[entry] = endSummary();
    }

    /**
     * Codes up to 64 slots. Those whose deadline at another node has come take a bit each. The
     * others are <b>early</b>, and one bit says that they are decided as the {@link
     * PatternPredictor} expects.
     */
    private long slots(long summary, int from, long open, long given) {
      int pattern = patternOf(summary);
      int custom = predictor.decidedKinds(pattern);
      long due = 0;
      long customary = 0;
      int leastLeft = least;
      int kindsLeft = kinds;
      // No branches: none of these tests could be predicted.
      for (long left = open; left != 0; left &= left - 1) {
        int place = LowestBit.of(left);
        int prior = priors[rules[from + place]];
        int kind = prior & (RulePrior.KINDS - 1);
        int isDue = ~(age - (prior >> RulePrior.KIND_BITS)) >>> 31 & kind / RulePrior.REMOTE;
        int goes = (custom >> kind | isDue) & 1;
        due |= (long) isDue << place;
        customary |= (long) (goes - isDue) << place;
        leastLeft = Math.min(leastLeft, prior | -goes >>> 1);
        kindsLeft |= (1 - goes) << kind;
      }
      if (due != open && !coder.flag(usual, pattern, (given & ~due) == customary)) {
        long coded = oneByOne(summary, from, open, given, false);
        predictor.broken(pattern, kindsOf(from, coded & ~due));
        addToSummary(from, open & ~coded);
        return coded;
      }
      predictor.kept(pattern);
      least = leastLeft;
      kinds = kindsLeft;
      long coded = due == 0 ? 0 : oneByOne(summary, from, due, given, customary != 0);
      addToSummary(from, due & ~coded);
      return customary | coded;
    }

    private int patternOf(long summary) {
      int situation = Math.min(age, 2) * PHASES + phase(summary);
      return HashCommon.murmurHash3(situation << RulePrior.KINDS | (char) summary) & (PATTERNS - 1);
    }

    private int kindsOf(int from, long slots) {
      int seen = 0;
      for (; slots != 0; slots &= slots - 1) {
        seen |= 1 << (priors[rules[from + LowestBit.of(slots)]] & (RulePrior.KINDS - 1));
      }
      return seen;
    }

    private long oneByOne(long summary, int from, long open, long given, boolean anyDecided) {
      var hints = new Hints(anyDecided);
      long coded = 0;
      for (; open != 0; open &= open - 1) {
        int place = LowestBit.of(open);
        int prior = priors[rules[from + place]];
        int kind = prior & (RulePrior.KINDS - 1);
        int deadline = prior >> RulePrior.KIND_BITS;
        int timing = deadline > age ? Math.min(age, 2) : 3 + Math.min(age - deadline, 4);
        int hint = hints.about(kind, deadline, deadline <= age);
        int context = ((kind * TIMINGS + timing) * HINTS + hint) * PHASES + phase(summary);
        context = context * 4 + hints.anyDecided * 2 + (deadline == deadline(summary) ? 1 : 0);
        int bit = coder.bit(slots, context, (int) (given >>> place) & 1);
        hints.learn(kind, deadline, deadline <= age, bit);
        coded |= (long) bit << place;
      }
      return coded;
    }

    private long summary(int entry) {
      if (summaries[entry] == 0) {
        summarise(entry);
      }
      return summaries[entry];
    }

    /**
     * Summarises what was open before this record, since the writer has already closed what it
     * decides.
     */
    private void summarise(int entry) {
      int first = firstInstance[entry];
      int end = firstInstance[entry + 1];
      beginSummary();
      for (int from = first; from < end; from += 64) {
        long open = Bits.read(stillOpen, from, end) | Bits.read(decided, from, end);
        addToSummary(firstRule[entry] + from - first, open);
      }
      summaries[entry] = endSummary();
    }

    private void beginSummary() {
      least = Integer.MAX_VALUE;
      kinds = 0;
    }

    private void addToSummary(int from, long slots) {
      for (; slots != 0; slots &= slots - 1) {
        int prior = priors[rules[from + LowestBit.of(slots)]];
        least = Math.min(least, prior);
        kinds |= 1 << (prior & (RulePrior.KINDS - 1));
      }
    }

    private long endSummary() {
      return kinds == 0 ? CLOSED : (long) least << RulePrior.KINDS | kinds;
    }

    private int phase(long summary) {
      return (~(age - deadline(summary)) >> 31 & DUE)
          | Math.min((int) summary & AWAITING_KINDS, AWAITING);
    }

    private int situation(long summary) {
      int deadline = deadline(summary);
      int remote = ((int) (summary >> RulePrior.KINDS) & RulePrior.REMOTE) / RulePrior.REMOTE;
      int epochs = deadline <= age ? age - deadline : age;
      return (phase(summary) * 2 + remote) * AGES + Math.min(epochs, AGES - 1);
    }

    private static int deadline(long summary) {
      return (int) (summary >> (RulePrior.KINDS + RulePrior.KIND_BITS));
    }
  }

  /** What the slots of an entry so far say about the next: nothing (0), no (1) or yes (2). */
  private static final class Hints {
    private int anyDecided;
    private int byKind;
    private int latestDecided = -1;
    private int earliestWaiting = Integer.MAX_VALUE;

    Hints(boolean anyDecided) {
      this.anyDecided = anyDecided ? 1 : 0;
    }

    /** Deadlines pass in order. Before its deadline, a rule goes with the others of its kind. */
    int about(int kind, int deadline, boolean due) {
      if (!byDeadline(kind, due)) {
        return (byKind >>> (2 * kind)) & 3;
      }
      return deadline <= latestDecided ? 2 : deadline >= earliestWaiting ? 1 : 0;
    }

    void learn(int kind, int deadline, boolean due, int bit) {
      anyDecided |= bit;
      byKind = (byKind & ~(3 << (2 * kind))) | ((bit + 1) << (2 * kind));
      if (byDeadline(kind, due)) {
        latestDecided = Math.max(latestDecided, bit == 1 ? deadline : -1);
        earliestWaiting = Math.min(earliestWaiting, bit == 0 ? deadline : Integer.MAX_VALUE);
      }
    }

    private static boolean byDeadline(int kind, boolean due) {
      return due && (kind & RulePrior.REMOTE) != 0;
    }
  }
}
