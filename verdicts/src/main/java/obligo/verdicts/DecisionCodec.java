package obligo.verdicts;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import obligo.model.BadInput;

/**
 * Which instances of a page a record decides. Both ends know which are open and the {@link Habit}
 * of each, so a bit is spent only on a surprise: when an awaited answer came, and how far the
 * answers about deadlines have got. The same code writes and reads.
 *
 * <p>An entry's <b>outlook</b> sums up its open instances: the least packed habit, then a bit for
 * whether any of them awaits an event. Its <b>phase</b> follows from that and the page's age.
 */
final class DecisionCodec {
  /** Nothing should happen to the entry yet. */
  private static final int RESTING = 0;

  /** No deadline has come, but an event may decide some of it. */
  private static final int AWAITING = 1;

  /** A deadline has come. Together with AWAITING, it is a phase of its own. */
  private static final int DUE = 2;

  private static final int PHASES = 4;

  /** Set in every outlook, since zero stands for one that has not been worked out. */
  private static final int KNOWN = 1 << 30;

  private static final int CLOSED = -1;

  /** A page with fewer touched entries than one in this many lists them, to save time. */
  private static final int SPARSE = 256;

  private static final int AGES = 32;
  private static final int SITUATIONS = PHASES * 2 * AGES;

  /** The last three bits, or fewer, behind a leading one. */
  private static final int HISTORIES = 16;

  private static final int TIMINGS = 8;
  private static final int HINTS = 3;

  private final Odds sparse = new Odds(1);
  private final Odds numbers = new Odds(2 * Coder.NUMBER_CONTEXTS);
  private final Odds phases = new Odds(2 * AGES * PHASES);
  private final Odds entries = new Odds(SITUATIONS * HISTORIES);
  private final Odds slots = new Odds(Habit.KINDS * TIMINGS * HINTS * PHASES * 4);

  /** How entries have fared in this record, for each situation: answers lag alike on all pages. */
  private final byte[] history = new byte[SITUATIONS];

  List<Odds> odds() {
    return List.of(sparse, numbers, phases, entries, slots);
  }

  void beginRecord() {
    Arrays.fill(history, (byte) 1);
  }

  /**
   * Writes the decisions, or reads them into empty ones.
   *
   * @param epochs how many epochs after the page's own have been declared
   */
  void code(Coder coder, Decisions decisions, int[] habits, long epochs) {
    var pass = new Pass(coder, decisions, habits, Math.clamp(epochs, 0, Habit.MAX_DEADLINE - 1));
    int touched = decisions.touched.cardinality();
    if (coder.flag(sparse, 0, touched < decisions.page.size() / SPARSE)) {
      pass.list(touched);
    } else {
      pass.sweep();
    }
  }

  /** The coding of one page. */
  private final class Pass {
    private final Coder coder;
    private final Decisions decisions;
    private final Page page;
    private final BitSet touched;
    private final int[] habits;
    private final int[] outlooks;
    private final int age;

    Pass(Coder coder, Decisions decisions, int[] habits, int age) {
      this.coder = coder;
      this.decisions = decisions;
      this.habits = habits;
      this.age = age;
      page = decisions.page;
      touched = decisions.touched;
      outlooks = page.outlooks();
    }

    /** The touched entries, each as the number skipped since the last. */
    void list(int count) {
      int from = 0;
      for (long left = coder.number(numbers, 0, page.size(), count); left > 0; left--) {
        int skipped = coder.reading() ? 0 : touched.nextSetBit(from) - from;
        int entry = from + (int) coder.number(numbers, 1, page.size() - from - 1, skipped);
        if (outlook(entry) == CLOSED) {
          throw new BadInput("it decides an entry that is closed");
        }
        slots(entry);
        from = entry + 1;
      }
    }

    /** The phases that have a touched entry, then a bit for each open entry in those. */
    void sweep() {
      int stirring = stirringPhases();
      for (int entry = 0; entry < outlooks.length; entry++) {
        int outlook = outlook(entry);
        if (outlook != CLOSED && (stirring >> phase(outlook) & 1) != 0) {
          int situation = situation(outlook);
          int past = history[situation];
          int bit = coder.bit(entries, situation * HISTORIES + past, touched.get(entry) ? 1 : 0);
          history[situation] = (byte) (((past << 1 | bit) & 7) | (past >= 4 ? 8 : 0));
          if (bit == 1) {
            slots(entry);
          }
        }
      }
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

    /** A bit for each open instance of a touched entry. */
    private void slots(int entry) {
      int phase = phase(outlooks[entry]);
      int earliest = deadline(outlooks[entry]);
      int[] rules = page.rules(entry);
      int first = page.firstInstance(entry);
      int end = first + rules.length;
      var hints = new Hints();
      int least = Integer.MAX_VALUE;
      int all = 0;
      for (int from = first; from < end; from += 64) {
        long given = Bits.read(decisions.decided, from, end);
        long coded = 0;
        for (long open = wereOpen(from, end); open != 0; open &= open - 1) {
          int place = Long.numberOfTrailingZeros(open);
          int habit = habits[rules[from - first + place]];
          int kind = habit & (Habit.KINDS - 1);
          int deadline = habit >> Habit.KIND_BITS;
          int timing = deadline > age ? Math.min(age, 2) : 3 + Math.min(age - deadline, 4);
          int hint = hints.about(kind, deadline, deadline <= age);
          int context = ((kind * TIMINGS + timing) * HINTS + hint) * PHASES + phase;
          context = context * 4 + hints.anyDecided * 2 + (deadline == earliest ? 1 : 0);
          int bit = coder.bit(slots, context, (int) (given >>> place) & 1);
          hints.learn(kind, deadline, deadline <= age, bit);
          coded |= (long) bit << place;
          least = Math.min(least, bit == 0 ? habit : Integer.MAX_VALUE);
          all |= bit == 0 ? habit : 0;
        }
        Bits.set(decisions.decided, from, coded);
      }
      touched.set(entry);
      outlooks[entry] = outlookOf(least, all);
    }

    private int outlook(int entry) {
      if (outlooks[entry] == 0) {
        outlooks[entry] = survey(entry);
      }
      return outlooks[entry];
    }

    private int survey(int entry) {
      int[] rules = page.rules(entry);
      int first = page.firstInstance(entry);
      int end = page.firstInstance(entry + 1);
      int least = Integer.MAX_VALUE;
      int all = 0;
      for (int from = first; from < end; from += 64) {
        for (long open = wereOpen(from, end); open != 0; open &= open - 1) {
          int habit = habits[rules[from - first + Long.numberOfTrailingZeros(open)]];
          least = Math.min(least, habit);
          all |= habit;
        }
      }
      return outlookOf(least, all);
    }

    /** Takes the least of the open instances' habits, and the union of their bits. */
    private static int outlookOf(int least, int all) {
      return least == Integer.MAX_VALUE ? CLOSED : KNOWN | least << 1 | (all & Habit.AWAITS);
    }

    /** What was open before this record: the writer has already closed what it decides. */
    private long wereOpen(int from, int end) {
      return Bits.read(page.open(), from, end) | Bits.read(decisions.decided, from, end);
    }

    private int phase(int outlook) {
      return (deadline(outlook) <= age ? DUE : RESTING) | (outlook & AWAITING);
    }

    private int situation(int outlook) {
      int deadline = deadline(outlook);
      int remote = (outlook >> 1 & Habit.REMOTE) / Habit.REMOTE;
      int epochs = deadline <= age ? age - deadline : age;
      return (phase(outlook) * 2 + remote) * AGES + Math.min(epochs, AGES - 1);
    }

    private static int deadline(int outlook) {
      return (outlook ^ KNOWN) >> (Habit.KIND_BITS + 1);
    }
  }

  /** What the slots of an entry so far say about the next: nothing (0), no (1) or yes (2). */
  private static final class Hints {
    private int anyDecided;
    private int byKind;
    private int latestDecided = -1;
    private int earliestWaiting = Integer.MAX_VALUE;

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
      return due && (kind & Habit.REMOTE) != 0;
    }
  }
}
