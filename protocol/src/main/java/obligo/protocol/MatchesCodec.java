package obligo.protocol;

import static obligo.model.Epochs.FOREVER;

import obligo.logic.Facts;
import obligo.model.Prefetch;
import obligo.planner.Values;

/**
 * Codes the matches of one direction of a session. One symbol tells what is usual in a row, and
 * only the rest follows.
 *
 * <pre>
 * matches = count, [is feed, rows]
 * row     = step of the obligation, or a key; [0, traits]; moves; [node]; [step of epoch]; [value]; [report]
 * </pre>
 */
final class MatchesCodec {
  // How a row's node and epoch differ from those of the row before. One of each is added up.
  private static final int SAME_NODE = 0;
  private static final int OTHER_NODE = 4;
  private static final int NO_NODE = 8;
  private static final int SAME_EPOCH = 0;
  private static final int NEXT_EPOCH = 1;
  private static final int EPOCH_BEFORE = 2;
  private static final int OTHER_EPOCH = 3;

  /** In place of those: the traits change, and come first. */
  private static final int OTHER_TRAITS = 12;

  // The traits of a row.
  private static final int OTHER_VALUE = 1;
  private static final int REPORT = 1 << 1;
  private static final int WITNESS = 1 << 2;
  private static final int OTHER_LAYOUT = 1 << 3;

  /** The kind that fed keys are of. */
  private static final int FED = -1;

  /** A reader makes room for no more rows than this before it has read them. */
  private static final int MOST_RESERVED = 1 << 12;

  /** Counts of matches fall into so many classes, by their length. More matches lie closer. */
  private static final int SIZES = 7;

  private final int nodes;
  private final KeyCodec keys;
  private final ValuesCodec reports = new ValuesCodec();

  /** By the class of the count before. Answers to batches of one age have about as many matches. */
  private final Odds counts = new Odds(SIZES);

  private final Odds feeds = new Odds();
  private final Odds steps = new Odds(3 * SIZES);
  private final Odds moves = new Odds(4 * 4);
  private final Odds movesAfterTraits = new Odds();
  private final Odds traits = new Odds(OTHER_LAYOUT);
  private final Odds otherNodes = new Odds(2);
  private final Odds epochSteps = new Odds(2);
  private final Odds values = new Odds();
  private int node;
  private long epoch;
  private long layout = ValuesCodec.EMPTY;
  private int movedOn;
  private int lastTraits;

  private int size;

  MatchesCodec(int nodes, KeyCodec keys) {
    this.nodes = nodes;
    this.keys = keys;
  }

  void write(MessageWriter out, Matches matches) {
    prefetch(matches.size());
    out.number(counts, size, matches.size());
    size = classOf(matches.size());
    boolean isFeed = matches.size() > 0 && out.flag(feeds, matches.hasKeys());
    if (isFeed) {
      keys.beginBatch(matches.size(), 0);
    }
    long step = -1;
    for (int row = 0; row < matches.size(); row++) {
      if (isFeed) {
        var _ = keys.write(out, matches.keyHigh(row), matches.keyLow(row), FED, 0);
      } else if (row == 0) {
        out.number(steps, contextAfter(step), matches.obligation(row));
      } else {
        int context = contextAfter(step);
        step = (long) matches.obligation(row) - matches.obligation(row - 1);
        // A step back is rare, and goes round the ring of all numbers.
        out.number(steps, context, Integer.toUnsignedLong((int) step));
      }
      writeFacts(out, matches, row, contextOfMoves(isFeed, step), step == 0);
    }
  }

  private void prefetch(int rows) {
    if (rows >= Odds.ROWS_WORTH_A_PREFETCH) {
      Prefetch.keep(
          steps.prefetch()
              + moves.prefetch()
              + epochSteps.prefetch()
              + traits.prefetch()
              + movesAfterTraits.prefetch());
    }
  }

  private void writeFacts(
      MessageWriter out, Matches matches, int row, int context, boolean continues) {
    int ofNode =
        matches.node(row) == Facts.ANY_NODE
            ? NO_NODE
            : matches.node(row) == node ? SAME_NODE : OTHER_NODE;
    long step = matches.epoch(row) - epoch;
    int ofEpoch =
        step == 0 ? SAME_EPOCH : step == 1 ? NEXT_EPOCH : step == -1 ? EPOCH_BEFORE : OTHER_EPOCH;
    int next = traitsOf(matches, row);
    out.nibble(moves, context, next == lastTraits ? ofNode + ofEpoch : OTHER_TRAITS);
    if (next != lastTraits) {
      out.nibble(traits, lastTraits % OTHER_LAYOUT, next);
      out.nibble(movesAfterTraits, 0, ofNode + ofEpoch);
      lastTraits = next;
    }
    if (ofNode == OTHER_NODE) {
      // One obligation's nodes ascend. A step back goes round the ring of all nodes.
      int code = continues ? Math.floorMod(matches.node(row) - node, nodes) : matches.node(row);
      node = matches.node(row);
      out.rank(otherNodes, continues ? 1 : 0, code);
    }
    if (ofEpoch == OTHER_EPOCH) {
      out.signed(epochSteps, movedOn, step);
    }
    move(step);
    if (has(OTHER_VALUE)) {
      out.number(values, matches.value(row));
    }
    if (has(OTHER_LAYOUT)) {
      layout = ValuesCodec.layoutOf(matches.report(row));
      ValuesCodec.writeLayout(out, layout);
    }
    if (has(REPORT)) {
      reports.beginKey();
      reports.write(out, matches.report(row), 0);
    }
    if (has(WITNESS)) {
      out.witnesses.add(matches.witness(row));
    }
  }

  private int traitsOf(Matches matches, int row) {
    int of = matches.value(row) != 1 ? OTHER_VALUE : 0;
    of |= matches.witness(row) != Matches.NO_WITNESS ? WITNESS : 0;
    Values report = matches.report(row);
    return report.isEmpty()
        ? of
        : of | REPORT | (ValuesCodec.layoutOf(report) != layout ? OTHER_LAYOUT : 0);
  }

  Matches read(MessageReader in) {
    var matches = new Matches();
    int count = (int) in.within(in.number(counts, size), 0, Integer.MAX_VALUE);
    prefetch(count);
    size = classOf(count);
    boolean isFeed = count > 0 && in.flag(feeds);
    if (isFeed) {
      keys.beginBatch(count, 0);
    }
    matches.reserve(Math.min(count, MOST_RESERVED));
    long step = -1;
    long obligation = 0;
    for (int row = 0; row < count; row++) {
      if (isFeed) {
        var _ = keys.read(in, FED, 0);
      } else if (row == 0) {
        obligation = in.number(steps, contextAfter(step));
      } else {
        step = (int) in.number(steps, contextAfter(step));
        obligation += step;
      }
      int at = readMoves(in, contextOfMoves(isFeed, step), step == 0);
      readFacts(in, matches, isFeed, at, (int) in.within(obligation, 0, Integer.MAX_VALUE));
    }
    return matches;
  }

  /** Returns the row's node. */
  private int readMoves(MessageReader in, int context, boolean continues) {
    int moved = in.nibble(moves, context);
    if (moved == OTHER_TRAITS) {
      lastTraits = in.nibble(traits, lastTraits % OTHER_LAYOUT);
      moved = in.nibble(movesAfterTraits, 0);
    }
    if ((moved & OTHER_NODE) != 0) {
      int code = (int) in.within(in.rank(otherNodes, continues ? 1 : 0), 0, nodes - 1L);
      node = continues ? (node + code) % nodes : code;
    }
    int ofEpoch = moved & OTHER_EPOCH;
    move(
        ofEpoch == OTHER_EPOCH
            ? in.signed(epochSteps, movedOn)
            : ofEpoch == EPOCH_BEFORE ? -1 : ofEpoch);
    var _ = in.within(epoch, 0, FOREVER - 1);
    return (moved & NO_NODE) != 0 ? Facts.ANY_NODE : node;
  }

  private void move(long step) {
    epoch += step;
    movedOn = step == 0 ? movedOn : step > 0 ? 1 : 0;
  }

  private void readFacts(
      MessageReader in, Matches matches, boolean isFeed, int at, int obligation) {
    long value = has(OTHER_VALUE) ? in.within(in.number(values), 0, FOREVER) : 1;
    layout = has(OTHER_LAYOUT) ? ValuesCodec.readLayout(in) : layout;
    Values report = Values.NONE;
    if (has(REPORT)) {
      reports.beginKey();
      report = reports.read(in, layout, 0);
    }
    if (isFeed) {
      matches.addFed(keys.high(), keys.low(), at, epoch, value, report);
    } else {
      matches.add(obligation, at, epoch, value, report);
      matches.setWitness(
          matches.size() - 1, has(WITNESS) ? Matches.UNTOLD_WITNESS : Matches.NO_WITNESS);
    }
  }

  private boolean has(int anyOfThese) {
    return (lastTraits & anyOfThese) != 0;
  }

  /** The rows of one event match together, so short steps come in runs. */
  private int contextAfter(long step) {
    return 3 * size + (step < 0 ? 0 : step <= 1 ? 1 : 2);
  }

  private static int classOf(int count) {
    return Math.min(SIZES - 1, Integer.SIZE - Integer.numberOfLeadingZeros(count / 2));
  }

  private int contextOfMoves(boolean isFeed, long step) {
    return 4 * (isFeed ? 3 : step == 0 || step == 1 ? (int) step : 2)
        + 2 * (lastTraits & OTHER_VALUE)
        + movedOn;
  }
}
