package obligo.verdicts.records;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.BadInput;
import obligo.model.Prefetch;
import obligo.verdicts.coding.BitModel;
import obligo.verdicts.coding.Coder;
import obligo.verdicts.pending.Bits;
import obligo.verdicts.pending.Decisions;
import obligo.verdicts.pending.Entries;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.triggers.RulePrior;

/**
 * Which instances of a page a record decides. Both ends know which are open and the {@link
 * RulePrior} of each, so a bit is spent only on a surprise: when an awaited answer came, and how
 * far the answers about deadlines have got. The same code writes and reads.
 *
 * <p>An entry's <b>outlook</b> sums up its open instances: the least packed habit, then a bit for
 * each kind of habit among them. Zero stands for one that has not been worked out. Its <b>phase</b>
 * follows from that and the page's age, and is 0 while nothing should happen to the entry.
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

  /** A page with fewer touched entries than one in this many lists them, to save time. */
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

  /** How entries have fared in this record, for each situation: answers lag alike on all pages. */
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
   * @param epochs how many epochs after the page's own have been declared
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

  /** The coding of one page. */
  private final class Pass {
    private final Coder coder;
    private final EpochInstances epochInstances;
    private final BitSet touched;
    private final int[] priors;
    private final long[] outlooks;
    private final int[] rules;
    private final int[] firstRule;
    private final int[] firstInstance;
    private final long[] stillOpen;
    private final long[] decided;
    private final int age;

    // The outlook that is being worked out.
    private int least;
    private int kinds;

    Pass(Coder coder, Decisions decisions, int[] priors, int age) {
      this.coder = coder;
      this.priors = priors;
      this.age = age;
      epochInstances = decisions.epochInstances;
      touched = decisions.touched;
      Entries all = epochInstances.entries();
      outlooks = all.outlooks();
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
        if (outlook(entry) == CLOSED) {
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
      Prefetch.table(outlooks, outlooks.length);
      Prefetch.table(firstRule, outlooks.length);
      Prefetch.table(stillOpen, outlooks.length);
      int stirring = stirringPhases();
      int count = 0;
      for (int from = 0; from < outlooks.length; from += Long.SIZE) {
        for (long left = entriesIn(stirring, from); left != 0; left &= left - 1) {
          found[count] = from + Long.numberOfTrailingZeros(left);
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
      for (int entry = Math.min(from + Long.SIZE, outlooks.length) - 1; entry >= from; entry--) {
        long outlook = outlook(entry);
        bits = bits << 1 | (wantedPhases >> phase(outlook) & ~outlook >>> 63);
      }
      return bits;
    }

    private int isTouched(int entry) {
      int situation = situation(outlooks[entry]);
      int past = history[situation];
      int bit = coder.bit(entries, situation * HISTORIES + past, touched.get(entry) ? 1 : 0);
      history[situation] = (byte) (((past << 1 | bit) & 7) | ((past + 12) >> 1 & 8));
      return bit;
    }

    private int stirringPhases() {
      int wanted = 0;
      for (int entry = touched.nextSetBit(0); entry >= 0; entry = touched.nextSetBit(entry + 1)) {
        wanted |= 1 << phase(outlook(entry));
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
      beginOutlook();
      for (int from = first; from < end; from += 64) {
        long given = Bits.read(decided, from, end);
        long open = Bits.read(stillOpen, from, end) | given;
        Bits.set(
            decided, from, slots(outlooks[entry], firstRule[entry] + from - first, open, given));
      }
      touched.set(entry);
      outlooks[entry] = endOutlook();
    }

    /**
     * Up to 64 slots. Those that wait for a remote deadline that has come take a bit each. The
     * others are <b>early</b>, and one bit says that they go as is the custom for their kinds.
     */
    private long slots(long outlook, int from, long open, long given) {
      int pattern = patternOf(outlook);
      int custom = predictor.decidedKinds(pattern);
      long due = 0;
      long customary = 0;
      int leastLeft = least;
      int kindsLeft = kinds;
      // No branches: none of these tests could be predicted.
      for (long left = open; left != 0; left &= left - 1) {
        int place = Long.numberOfTrailingZeros(left);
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
        long coded = oneByOne(outlook, from, open, given, false);
        predictor.broken(pattern, kindsOf(from, coded & ~due));
        addToOutlook(from, open & ~coded);
        return coded;
      }
      predictor.kept(pattern);
      least = leastLeft;
      kinds = kindsLeft;
      long coded = due == 0 ? 0 : oneByOne(outlook, from, due, given, customary != 0);
      addToOutlook(from, due & ~coded);
      return customary | coded;
    }

    private int patternOf(long outlook) {
      int situation = Math.min(age, 2) * PHASES + phase(outlook);
      return HashCommon.murmurHash3(situation << RulePrior.KINDS | (char) outlook) & (PATTERNS - 1);
    }

    private int kindsOf(int from, long slots) {
      int seen = 0;
      for (; slots != 0; slots &= slots - 1) {
        seen |=
            1 << (priors[rules[from + Long.numberOfTrailingZeros(slots)]] & (RulePrior.KINDS - 1));
      }
      return seen;
    }

    private long oneByOne(long outlook, int from, long open, long given, boolean anyDecided) {
      var hints = new Hints(anyDecided);
      long coded = 0;
      for (; open != 0; open &= open - 1) {
        int place = Long.numberOfTrailingZeros(open);
        int prior = priors[rules[from + place]];
        int kind = prior & (RulePrior.KINDS - 1);
        int deadline = prior >> RulePrior.KIND_BITS;
        int timing = deadline > age ? Math.min(age, 2) : 3 + Math.min(age - deadline, 4);
        int hint = hints.about(kind, deadline, deadline <= age);
        int context = ((kind * TIMINGS + timing) * HINTS + hint) * PHASES + phase(outlook);
        context = context * 4 + hints.anyDecided * 2 + (deadline == deadline(outlook) ? 1 : 0);
        int bit = coder.bit(slots, context, (int) (given >>> place) & 1);
        hints.learn(kind, deadline, deadline <= age, bit);
        coded |= (long) bit << place;
      }
      return coded;
    }

    private long outlook(int entry) {
      if (outlooks[entry] == 0) {
        survey(entry);
      }
      return outlooks[entry];
    }

    /** Of what was open before this record: the writer has already closed what it decides. */
    private void survey(int entry) {
      int first = firstInstance[entry];
      int end = firstInstance[entry + 1];
      beginOutlook();
      for (int from = first; from < end; from += 64) {
        long open = Bits.read(stillOpen, from, end) | Bits.read(decided, from, end);
        addToOutlook(firstRule[entry] + from - first, open);
      }
      outlooks[entry] = endOutlook();
    }

    private void beginOutlook() {
      least = Integer.MAX_VALUE;
      kinds = 0;
    }

    private void addToOutlook(int from, long slots) {
      for (; slots != 0; slots &= slots - 1) {
        int prior = priors[rules[from + Long.numberOfTrailingZeros(slots)]];
        least = Math.min(least, prior);
        kinds |= 1 << (prior & (RulePrior.KINDS - 1));
      }
    }

    private long endOutlook() {
      return kinds == 0 ? CLOSED : (long) least << RulePrior.KINDS | kinds;
    }

    private int phase(long outlook) {
      return (~(age - deadline(outlook)) >> 31 & DUE)
          | Math.min((int) outlook & AWAITING_KINDS, AWAITING);
    }

    private int situation(long outlook) {
      int deadline = deadline(outlook);
      int remote = ((int) (outlook >> RulePrior.KINDS) & RulePrior.REMOTE) / RulePrior.REMOTE;
      int epochs = deadline <= age ? age - deadline : age;
      return (phase(outlook) * 2 + remote) * AGES + Math.min(epochs, AGES - 1);
    }

    private static int deadline(long outlook) {
      return (int) (outlook >> (RulePrior.KINDS + RulePrior.KIND_BITS));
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
