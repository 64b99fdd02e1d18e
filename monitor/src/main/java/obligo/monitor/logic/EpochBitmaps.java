package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;

import obligo.monitor.logic.CoreFormula.Truth;
import org.jspecify.annotations.Nullable;

/**
 * Judges a nested literal of {@link FlatCode} as a {@link Timeline} would, but with one word for
 * each set of epochs. Bit 0 stands for the first epoch of the literal's window. It declines if it
 * meets a gap.
 */
final class EpochBitmaps {
  // For each atom: where it is known to hold, where it may hold, and where it will hold if no more
  // matches come. The last array says how many epochs ahead it reads.
  private final long[] sure = new long[FlatCode.MOST_ATOMS];
  private final long[] possible = new long[FlatCode.MOST_ATOMS];
  private final long[] ifQuiet = new long[FlatCode.MOST_ATOMS];
  private final long[] lookAhead = new long[FlatCode.MOST_ATOMS];

  // The same for each bit of a clause, under the supposition that is being tried.
  private final long[] surely = new long[2 * FlatCode.MOST_ATOMS];
  private final long[] possibly = new long[2 * FlatCode.MOST_ATOMS];

  private final BitCounters sureNodes = new BitCounters();
  private final BitCounters possibleNodes = new BitCounters();
  private final BitCounters quietNodes = new BitCounters();

  // The literal that has been loaded. The hold and the goal are where their clauses begin.
  private int[] code = {};
  private int atoms;
  private int hold;
  private int goal;
  private boolean looksBack;
  private long firstEpoch;
  private long length;
  private long goalWindow;
  private long through;

  private long work;

  /** A running count, in the units of {@link Progression#work}. */
  long work() {
    return work;
  }

  /** The {@link #truth} of a count of nodes, or null if it declines. */
  @Nullable Truth truthOfNodes(int[] flat, int at, Knowledge knowledge, long anchor) {
    code = flat;
    firstEpoch = anchor;
    length = 1;
    if (!loadAtom(0, at, knowledge)) {
      return null;
    }
    return (sure[0] & 1) != 0 ? Truth.TRUE : (possible[0] & 1) == 0 ? Truth.FALSE : Truth.UNKNOWN;
  }

  /** Turns to an until or a since. Returns false if it declines. */
  boolean load(int[] flat, int at, Knowledge knowledge, long anchor) {
    code = flat;
    atoms = code[at + FlatCode.ATOMS];
    hold = FlatCode.atomOf(at, atoms);
    goal = hold + 1 + code[hold];
    through = FOREVER;
    loadWindow(at, anchor);
    for (int i = 0; i < atoms; i++) {
      if (!loadAtom(i, FlatCode.atomOf(at, i), knowledge)) {
        return false;
      }
    }
    return true;
  }

  /** How many epochs, from the first of the window on, all its nodes have answered for. */
  long epochsOver() {
    return through + 1 - firstEpoch;
  }

  /** {@code UNKNOWN} only means that it is not known yet. */
  Truth truth() {
    return truthIfQuietThrough(-1);
  }

  /** For a literal that is not known yet: no earlier watermark can decide it without a match. */
  long due() {
    long earliest = through + 1;
    long windowEnd = firstEpoch + length - 1;
    // Most wait for the end of their window. The few that then wait on can be searched for then.
    if (earliest <= windowEnd && truthIfQuietThrough(windowEnd - 1) == Truth.UNKNOWN) {
      return windowEnd;
    }
    long latest = earliest;
    for (int i = 0; i < atoms; i++) {
      latest = Math.max(latest, windowEnd + lookAhead[i]);
    }
    while (earliest < latest) {
      long middle = earliest + (latest - earliest) / 2;
      if (truthIfQuietThrough(middle) == Truth.UNKNOWN) {
        earliest = middle + 1;
      } else {
        latest = middle;
      }
    }
    return latest;
  }

  private void loadWindow(int at, long anchor) {
    long now = anchor + code[at + FlatCode.AT];
    int from = code[at + FlatCode.WINDOW_FROM];
    int to = code[at + FlatCode.WINDOW_TO];
    looksBack = code[at] == FlatCode.SINCE;
    firstEpoch = looksBack ? now - to : now;
    length = (looksBack ? now : anchor + to) - firstEpoch + 1;
    goalWindow = looksBack ? between(0, now - from) : between(anchor + from, anchor + to);
  }

  private boolean loadAtom(int atom, int at, Knowledge knowledge) {
    NodeAnswer[] answers = knowledge.nodeAnswers(code[at + FlatCode.QUERY]);
    int from = code[at + FlatCode.FROM];
    int to = code[at + FlatCode.TO];
    for (NodeAnswer answer : answers) {
      if (answer.gaps().meets(firstEpoch + from, firstEpoch + length - 1 + to)
          || (code[at] == FlatCode.STATE_NODES
              && stateIs(MatchSeries.UNKNOWN, answer.series(), to) != 0)) {
        return false;
      }
      work += 1 + answer.series().size();
      through = Math.min(through, answer.through());
    }
    lookAhead[atom] = to;
    if (code[at] == FlatCode.COUNT) {
      loadEvents(atom, answers, code[at + FlatCode.QUERY], from, to);
    } else {
      loadNodes(atom, answers, at);
    }
    return true;
  }

  private void loadEvents(int atom, NodeAnswer[] answers, int query, int from, int to) {
    long matched = 0;
    long unanswered = 0;
    for (NodeAnswer answer : answers) {
      matched |= eventsWithin(answer.series(), query, from, to);
      unanswered |= from(answer.through() + 1 - to);
    }
    sure[atom] = matched;
    possible[atom] = matched | unanswered;
    ifQuiet[atom] = matched;
  }

  private void loadNodes(int atom, NodeAnswer[] answers, int at) {
    int ahead = code[at + FlatCode.TO];
    sureNodes.clear();
    possibleNodes.clear();
    quietNodes.clear();
    for (NodeAnswer answer : answers) {
      long holds =
          code[at] == FlatCode.STATE_NODES
              ? stateIs(MatchSeries.ON, answer.series(), ahead)
              : eventsWithin(answer.series(), code[at + FlatCode.QUERY], ahead, ahead);
      long unanswered = from(answer.through() + 1 - ahead);
      sureNodes.add(holds & ~unanswered);
      possibleNodes.add(holds | unanswered);
      quietNodes.add(holds);
    }
    int least = code[at + FlatCode.LEAST];
    sure[atom] = sureNodes.atLeast(least);
    possible[atom] = possibleNodes.atLeast(least);
    ifQuiet[atom] = quietNodes.atLeast(least);
  }

  /** The epochs t for which an event lies in t+from..t+to. */
  private long eventsWithin(MatchSeries series, int query, long from, long to) {
    long epochs = 0;
    for (int i = 0; i < series.size(); i++) {
      if (series.query(i) == query) {
        epochs |= between(series.epoch(i) - to, series.epoch(i) - from);
      }
    }
    return epochs;
  }

  /** The epochs t of the window for which a state has this value at t + ahead. */
  private long stateIs(int value, MatchSeries changes, long ahead) {
    long epochs = 0;
    for (int i = 0; i < changes.size(); i++) {
      long later = from(changes.epoch(i) - ahead);
      epochs = changes.amount(i) == value ? epochs | later : epochs & ~later;
    }
    return epochs & ~from(firstEpoch + length);
  }

  /** Supposes that every node goes on to seal all epochs up to this one, with nothing to report. */
  private Truth truthIfQuietThrough(long epoch) {
    work += atoms;
    for (int i = 0; i < atoms; i++) {
      long open = from(epoch + 1 - lookAhead[i]);
      surely[2 * i] = (sure[i] & open) | (ifQuiet[i] & ~open);
      possibly[2 * i] = (possible[i] & open) | (ifQuiet[i] & ~open);
      surely[2 * i + 1] = ~possibly[2 * i];
      possibly[2 * i + 1] = ~surely[2 * i];
    }
    return holds(surely) ? Truth.TRUE : holds(possibly) ? Truth.UNKNOWN : Truth.FALSE;
  }

  /**
   * The goal must hold no later than the first failure of the hold, or no earlier than its last.
   */
  private boolean holds(long[] values) {
    long failures = ~where(hold, values) & ~from(firstEpoch + length);
    long reachable =
        looksBack
            ? (failures == 0 ? -1L : -Long.highestOneBit(failures))
            : failures ^ (failures - 1);
    return (where(goal, values) & goalWindow & reachable) != 0;
  }

  private long where(int clauses, long[] values) {
    long any = 0;
    for (int i = 1; i <= code[clauses]; i++) {
      long all = -1L;
      for (int bits = code[clauses + i]; bits != 0; bits &= bits - 1) {
        all &= values[Integer.numberOfTrailingZeros(bits)];
      }
      any |= all;
    }
    return any;
  }

  private long between(long first, long last) {
    return from(first) & ~from(last + 1);
  }

  /** This epoch and all later ones. */
  private long from(long epoch) {
    long position = epoch - firstEpoch;
    return position >= Long.SIZE ? 0 : -1L << Math.max(0, position);
  }
}
