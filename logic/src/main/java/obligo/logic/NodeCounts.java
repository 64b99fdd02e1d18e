package obligo.logic;

import static obligo.logic.Certainty.FALSE;
import static obligo.logic.Certainty.TRUE;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import obligo.logic.Formula.Nodes;
import obligo.logic.SlotFacts.Gap;
import obligo.logic.SlotFacts.Late;

/**
 * Judges a {@link Nodes}. It is true once the atom is known to hold at enough nodes, and false once
 * it is known to fail at too many. Neither needs every node, so a late one holds up only the epochs
 * in which it could tip the balance.
 */
final class NodeCounts {
  private final Nodes formula;
  private final long first;
  private final long last;
  private final Assumptions assumed;

  /** For each node, the epochs from which the atom holds or is unknown there, and until which. */
  private final Rows changes;

  /** The nodes by watermark, highest first. One entry stands for all that are not late. */
  private final List<Late> ranking = new ArrayList<>();

  private final int punctualRank;
  private final long[] holding;
  private final long[] unknown;

  private NodeCounts(Nodes formula, long first, long last, SlotFacts facts, Assumptions assumed) {
    this.formula = formula;
    this.first = first;
    this.last = last;
    this.assumed = assumed;
    changes = formula.ofState() ? facts.rows() : changesOfEvents(facts, first, last);
    boolean apart = !facts.late().isEmpty() && !hasSums(changes);
    Late punctual = new Late(Facts.ANY_NODE, apart ? facts.heard() : facts.heardFromAll());
    ranking.add(punctual);
    if (apart) {
      ranking.addAll(facts.late());
      ranking.sort(Comparator.comparingLong(Late::through).reversed());
    }
    punctualRank = ranking.indexOf(punctual);
    holding = new long[ranking.size()];
    unknown = new long[ranking.size()];
  }

  static Signal over(Nodes formula, long first, long last, SlotFacts facts, Assumptions assumed) {
    Signal signal = new Signal(first, last);
    if (first < 0) {
      signal.set(first, facts.hasGap(-1, -1) ? assumed.gap() : FALSE, 0);
    }
    new NodeCounts(formula, Math.max(0, first), last, facts, assumed).fill(signal);
    return signal;
  }

  private void fill(Signal signal) {
    int row = 0;
    int rows = changes.size();
    for (long epoch = first; epoch <= last; ) {
      for (; row < rows && changes.epoch(row) <= epoch; row++) {
        int rank = rankOf(changes.node(row));
        holding[rank] += changes.amount(row);
        unknown[rank] += changes.unknown(row);
      }
      long end = row < rows ? Math.min(last, changes.epoch(row) - 1) : last;
      signal.append(judge(epoch, end));
      epoch = end + 1;
    }
  }

  /** Takes in the nodes, the most punctual first, until they settle a stretch with no change. */
  private Signal judge(long from, long to) {
    long holds = 0;
    long fails = 0;
    // A saved event counts at once, but a state only when its epoch is complete.
    for (int rank = 0; rank < holding.length && !formula.ofState(); rank++) {
      holds += holding[rank];
    }
    if (holds >= formula.atLeast()) {
      return Signal.constant(from, to, TRUE);
    }
    for (int rank = 0; rank < holding.length; rank++) {
      int nodes = rank == punctualRank ? formula.among() - (ranking.size() - 1) : 1;
      holds += (formula.ofState() ? holding[rank] : 0) + (assumed.gap() > 0 ? unknown[rank] : 0);
      fails += nodes - holding[rank] - (assumed.gap() < 0 ? 0 : unknown[rank]);
      if (holds >= formula.atLeast() || fails > formula.among() - formula.atLeast()) {
        Signal answered = assumed.answered(ranking.get(rank).through(), 0, from, to);
        return holds >= formula.atLeast() ? answered : answered.not();
      }
    }
    return Signal.constant(from, to, Certainty.UNKNOWN);
  }

  private int rankOf(int node) {
    for (int rank = 0; rank < ranking.size(); rank++) {
      if (ranking.get(rank).node() == node) {
        return rank;
      }
    }
    return punctualRank;
  }

  private static boolean hasSums(Rows rows) {
    for (int row = 0; row < rows.size(); row++) {
      if (rows.node(row) == Facts.ANY_NODE) {
        return true;
      }
    }
    return false;
  }

  /** An event atom holds at a node while it has a match, and else is unknown while it has a gap. */
  private static Rows changesOfEvents(SlotFacts facts, long first, long last) {
    Rows edges = new Rows();
    Rows matches = facts.rows();
    for (int row = matches.firstFrom(first), end = matches.firstFrom(last + 1); row < end; row++) {
      edges.add(matches.epoch(row), matches.node(row), 1, 0);
      edges.add(matches.epoch(row) + 1, matches.node(row), -1, 0);
    }
    for (Gap gap : facts.gaps()) {
      if (gap.from() <= last && gap.to() >= first) {
        edges.add(gap.from(), gap.node(), 0, 1);
        edges.add(gap.to() + 1, gap.node(), 0, -1);
      }
    }
    if (hasSums(edges)) {
      throw new IllegalArgumentException("to count nodes, each match and gap must name its node");
    }
    Rows changes = new Rows();
    Int2IntMap openMatches = new Int2IntOpenHashMap();
    Int2IntMap openGaps = new Int2IntOpenHashMap();
    for (int row = 0; row < edges.size(); row++) {
      int node = edges.node(row);
      int held = Integer.signum(openMatches.get(node));
      int wasUnknown = (1 - held) * Integer.signum(openGaps.get(node));
      int holds = Integer.signum(openMatches.mergeInt(node, (int) edges.amount(row), Integer::sum));
      int gaps = Integer.signum(openGaps.mergeInt(node, (int) edges.unknown(row), Integer::sum));
      changes.add(edges.epoch(row), node, holds - held, (1L - holds) * gaps - wasUnknown);
    }
    return changes;
  }
}
