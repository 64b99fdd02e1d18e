package obligo.protocol;

import static obligo.model.Epochs.FOREVER;

import obligo.logic.Facts;
import obligo.planner.Values;

/**
 * Codes the matches of one direction of a session. One symbol tells what is usual in a row, and
 * only the rest follows.
 *
 * <pre>
 * matches = count, [is feed, rows]
 * row     = step of the obligation, or a key; traits; [node]; [step of epoch]; [value]; [report]
 * </pre>
 */
final class MatchesCodec {
  private static final int OTHER_NODE = 1;
  private static final int NO_NODE = 1 << 1;
  private static final int LATER_EPOCH = 1 << 2;
  private static final int EARLIER_EPOCH = 1 << 3;
  private static final int OTHER_VALUE = 1 << 4;
  private static final int REPORT = 1 << 5;
  private static final int OTHER_LAYOUT = 1 << 6;
  private static final int WITNESS = 1 << 7;

  /** A reader makes room for no more rows than this before it has read them. */
  private static final int MOST_RESERVED = 1 << 12;

  /** Counts of matches fall into so many classes, by their length. More matches lie closer. */
  private static final int SIZES = 7;

  private final int nodes;
  private final KeyCodec keys;
  private final ValuesCodec reports = new ValuesCodec();

  /** By the class of the count before. Answers to batches of one age have about as many matches. */
  private final Contexts counts = new Contexts(SIZES);

  private final Odds feeds = new Odds();
  private final Contexts steps = new Contexts(3 * SIZES);
  private final Odds[] traits = {new Odds(), new Odds(), new Odds(), new Odds()};
  private final Odds otherNodes = new Odds();
  private final Odds epochSteps = new Odds();
  private final Odds values = new Odds();
  private int node;
  private long epoch;
  private long layout = ValuesCodec.EMPTY;
  private int form = KeyCodec.SPELT;
  private int lastTraits;
  private int size;

  MatchesCodec(int nodes, KeyCodec keys) {
    this.nodes = nodes;
    this.keys = keys;
  }

  void write(MessageWriter out, Matches matches) {
    out.number(counts.get(size), matches.size());
    size = classOf(matches.size());
    boolean isFeed = matches.size() > 0 && out.flag(feeds, matches.hasKeys());
    long step = -1;
    for (int row = 0; row < matches.size(); row++) {
      if (isFeed) {
        form = keys.write(out, matches.keyHigh(row), matches.keyLow(row), form, 0);
      } else if (row == 0) {
        out.number(stepsAfter(step), matches.obligation(row));
      } else {
        Odds odds = stepsAfter(step);
        step = (long) matches.obligation(row) - matches.obligation(row - 1);
        // A step back is rare, and goes round the ring of all numbers.
        out.number(odds, Integer.toUnsignedLong((int) step));
      }
      writeFacts(out, matches, row, traitsAfter(isFeed, step));
    }
  }

  private void writeFacts(MessageWriter out, Matches matches, int row, Odds odds) {
    lastTraits = traitsOf(matches, row);
    out.symbol(odds, lastTraits);
    if (has(OTHER_NODE)) {
      node = matches.node(row);
      out.number(otherNodes, node);
    }
    if (has(LATER_EPOCH | EARLIER_EPOCH)) {
      out.number(epochSteps, Math.abs(matches.epoch(row) - epoch) - 1);
      epoch = matches.epoch(row);
    }
    if (has(OTHER_VALUE)) {
      out.number(values, matches.value(row));
    }
    if (has(OTHER_LAYOUT)) {
      layout = ValuesCodec.layoutOf(matches.report(row));
      ValuesCodec.writeLayout(out, layout);
    }
    if (has(REPORT)) {
      reports.write(out, matches.report(row), Values.NONE);
    }
    if (has(WITNESS)) {
      out.witnesses.add(matches.witness(row));
    }
  }

  private int traitsOf(Matches matches, int row) {
    int of = matches.node(row) == node ? 0 : OTHER_NODE;
    of = matches.node(row) == Facts.ANY_NODE ? NO_NODE : of;
    of |= matches.epoch(row) > epoch ? LATER_EPOCH : 0;
    of |= matches.epoch(row) < epoch ? EARLIER_EPOCH : 0;
    of |= matches.value(row) != 1 ? OTHER_VALUE : 0;
    of |= matches.witness(row) != Matches.NO_WITNESS ? WITNESS : 0;
    Values report = matches.report(row);
    return report.isEmpty()
        ? of
        : of | REPORT | (ValuesCodec.layoutOf(report) != layout ? OTHER_LAYOUT : 0);
  }

  Matches read(MessageReader in) {
    var matches = new Matches();
    int count = (int) in.within(in.number(counts.get(size)), 0, Integer.MAX_VALUE);
    size = classOf(count);
    boolean isFeed = count > 0 && in.flag(feeds);
    matches.reserve(Math.min(count, MOST_RESERVED));
    long step = -1;
    long obligation = 0;
    for (int row = 0; row < count; row++) {
      if (isFeed) {
        form = keys.read(in, form, 0);
      } else if (row == 0) {
        obligation = in.number(stepsAfter(step));
      } else {
        step = (int) in.number(stepsAfter(step));
        obligation += step;
      }
      lastTraits = in.symbol(traitsAfter(isFeed, step));
      readFacts(in, matches, isFeed, (int) in.within(obligation, 0, Integer.MAX_VALUE));
    }
    return matches;
  }

  private void readFacts(MessageReader in, Matches matches, boolean isFeed, int obligation) {
    if (has(OTHER_NODE)) {
      node = (int) in.within(in.number(otherNodes), 0, nodes - 1L);
    }
    if (has(LATER_EPOCH | EARLIER_EPOCH)) {
      long step = in.within(in.number(epochSteps), 0, FOREVER) + 1;
      epoch = in.within(has(LATER_EPOCH) ? epoch + step : epoch - step, 0, FOREVER - 1);
    }
    long value = has(OTHER_VALUE) ? in.within(in.number(values), 0, FOREVER) : 1;
    layout = has(OTHER_LAYOUT) ? ValuesCodec.readLayout(in) : layout;
    Values report = has(REPORT) ? reports.read(in, layout, Values.NONE) : Values.NONE;
    if (isFeed) {
      matches.addFed(keys.high(), keys.low(), node, epoch, value, report);
    } else {
      matches.add(obligation, has(NO_NODE) ? Facts.ANY_NODE : node, epoch, value, report);
      matches.setWitness(
          matches.size() - 1, has(WITNESS) ? Matches.UNTOLD_WITNESS : Matches.NO_WITNESS);
    }
  }

  private boolean has(int anyOfThese) {
    return (lastTraits & anyOfThese) != 0;
  }

  /** The rows of one event match together, so short steps come in runs. */
  private Odds stepsAfter(long step) {
    return steps.get(3 * size + (step < 0 ? 0 : step <= 1 ? 1 : 2));
  }

  private static int classOf(int count) {
    return Math.min(SIZES - 1, Integer.SIZE - Integer.numberOfLeadingZeros(count / 2));
  }

  private Odds traitsAfter(boolean isFeed, long step) {
    return traits[isFeed ? 0 : step != 1 ? 1 : has(WITNESS) ? 2 : 3];
  }
}
