package obligo.logic;

import static obligo.logic.Certainty.FALSE;
import static obligo.logic.Certainty.TRUE;
import static obligo.logic.Stretch.EVERY_NODE;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import obligo.language.NumberRange;
import obligo.logic.Formula.Nodes;
import obligo.logic.LateNodes.Level;

/**
 * Counts the nodes at which an atom holds, in one pass over a range of epochs. "At least n" is true
 * once the atom is known to hold at enough nodes, and false once it is known to fail at too many.
 * Neither needs every node, so a late one holds up only the epochs in which it could tip the
 * balance.
 */
final class NodeCounts {
  private final SlotFacts facts;
  private final boolean ofState;
  private final int among;
  private final long first;
  private final long last;

  /** The watermark of rank 0, which has all nodes that are not late. */
  private final long punctual;

  /** The further ranks, by watermark, highest first. */
  private final List<Level> late;

  /** Of an event: the gaps of named nodes, the last to begin first, and those that have begun. */
  private final List<Stretch> comingGaps = new ArrayList<>(0);

  private final List<Stretch> openGaps = new ArrayList<>(0);

  /** By rank, at the current epoch: the nodes that could match, that do, and that are unknown. */
  private final long[] candidates;

  private final long[] holding;
  private final long[] unknown;
  private int ruledOut;
  private int applied;

  NodeCounts(SlotFacts facts, boolean ofState, int among, long first, long last) {
    this.facts = facts;
    this.ofState = ofState;
    this.among = among;
    this.first = first;
    this.last = last;
    boolean apart = facts.hasLate() && !(ofState && hasSums(facts.rows()));
    punctual = apart ? facts.heard() : facts.heardFromAll();
    late = apart ? facts.late() : List.of();
    candidates = new long[1 + late.size()];
    holding = new long[candidates.length];
    unknown = new long[candidates.length];
    for (Stretch gap : ofState ? List.<Stretch>of() : facts.gapsAround(first, last)) {
      if (gap.node() != EVERY_NODE && gap.meets(first, last)) {
        comingGaps.add(gap);
      }
    }
    comingGaps.sort(Comparator.comparingLong(Stretch::from).reversed());
  }

  static Signal over(Nodes nodes, long first, long last, SlotFacts facts, Assumptions assumed) {
    boolean plainlyTooFew =
        !nodes.ofState()
            && !facts.hasLate()
            && !facts.isNarrowed()
            && !facts.hasGap(first, last)
            && facts.rows().total(first, last) < nodes.atLeast();
    return plainlyTooFew
        ? assumed.answered(facts, facts.heard(), 0, 0, first, last).not()
        : new NodeCounts(facts, nodes.ofState(), nodes.among(), first, last)
            .atLeast(nodes.atLeast(), assumed);
  }

  private Signal atLeast(int nodes, Assumptions assumed) {
    Signal signal = new Signal(first, last);
    for (long epoch = first; epoch <= last; ) {
      long end = moveTo(epoch);
      signal.append(judge(nodes, epoch, end, assumed));
      epoch = end + 1;
    }
    for (Stretch gap : facts.ownGaps()) {
      if (gap.node() == EVERY_NODE && gap.meets(first, last)) {
        Signal blind = Signal.constant(first, last, FALSE);
        blind.mark(gap.from(), gap.to(), assumed.gap());
        signal = signal.or(blind);
      }
    }
    return signal;
  }

  /** The count at the first epoch, as it is known now and as each further node answers. */
  List<Estimate> estimates(Assumptions assumed) {
    if (facts.ownGaps().stream()
        .anyMatch(gap -> gap.node() == EVERY_NODE && gap.meets(first, first))) {
      return List.of(estimate(TRUE, 0, among));
    }
    moveTo(first);
    long holds = savedMatches();
    long fails = ruledOut;
    List<Estimate> estimates = new ArrayList<>(List.of(estimate(TRUE, holds, among - fails)));
    for (int rank = 0; rank < holding.length; rank++) {
      holds += ofState ? holding[rank] : 0;
      fails += failing(rank);
      long answered = assumed.answered(throughOf(rank), facts.lastRelevant(first, first));
      estimates.add(estimate(answered, holds, among - fails));
    }
    return estimates;
  }

  private static Estimate estimate(long certainty, long least, long most) {
    return new Estimate(
        certainty, NumberRange.between(BigDecimal.valueOf(least), BigDecimal.valueOf(most)));
  }

  /** Returns the last epoch before the next change. */
  private long moveTo(long epoch) {
    return Math.min(ofState ? applyChanges(epoch) : countEvents(epoch), countCandidates(epoch));
  }

  private long applyChanges(long epoch) {
    Rows changes = facts.rows();
    for (; applied < changes.size() && changes.epoch(applied) <= epoch; applied++) {
      int rank = rankOf(changes.node(applied));
      holding[rank] += changes.amount(applied);
      unknown[rank] += changes.detail(applied);
    }
    return applied < changes.size() ? changes.epoch(applied) - 1 : last;
  }

  /** An event atom holds at a node while it has a match, and else is unknown while it has a gap. */
  private long countEvents(long epoch) {
    Rows matches = facts.rows();
    var matching = new BitSet();
    int row = matches.firstFrom(epoch);
    long end = row < matches.size() ? Math.max(epoch, matches.epoch(row) - 1) : last;
    for (; row < matches.size() && matches.epoch(row) == epoch; row++) {
      matching.set(named(matches.node(row)));
    }
    while (!comingGaps.isEmpty() && comingGaps.getLast().from() <= epoch) {
      openGaps.add(comingGaps.removeLast());
    }
    end = comingGaps.isEmpty() ? end : Math.min(end, comingGaps.getLast().from() - 1);
    openGaps.removeIf(gap -> gap.to() < epoch);
    var inAGap = new BitSet();
    for (Stretch gap : openGaps) {
      end = Math.min(end, gap.to());
      if (gap.several() == null) {
        inAGap.set(named(gap.node()));
      } else {
        inAGap.or(gap.several());
      }
    }
    inAGap.andNot(matching);
    countByRank(matching, holding);
    countByRank(inAGap, unknown);
    return end;
  }

  private static int named(int node) {
    if (node < 0) {
      throw new IllegalArgumentException("to count nodes, each match and gap must name its node");
    }
    return node;
  }

  /** This uses up the set. */
  private void countByRank(BitSet nodes, long[] counts) {
    counts[0] = nodes.cardinality();
    for (int rank = 1; rank < counts.length; rank++) {
      nodes.andNot(late.get(rank - 1).nodes());
      counts[rank] = counts[0] - nodes.cardinality();
      counts[0] -= counts[rank];
    }
  }

  /**
   * "Before" and "after" can rule out some nodes in one epoch. Returns how long the count holds.
   */
  private long countCandidates(long epoch) {
    Arrays.fill(candidates, 0);
    long end = last;
    ruledOut = among;
    for (Stretch each : facts.relevant()) {
      if (each.node() != EVERY_NODE && each.from() == epoch) {
        candidates[rankOf(each.node())]++;
        ruledOut--;
      } else if (each.node() != EVERY_NODE && each.from() > epoch) {
        end = Math.min(end, each.from() - 1);
      }
    }
    if (ruledOut < among) {
      return epoch;
    }
    ruledOut = 0;
    candidates[0] = among;
    for (int rank = 1; rank < candidates.length; rank++) {
      candidates[rank] = late.get(rank - 1).nodes().cardinality();
      candidates[0] -= candidates[rank];
    }
    return end;
  }

  /** Takes in the nodes, the most punctual first, until they settle a stretch with no change. */
  private Signal judge(int needed, long from, long to, Assumptions assumed) {
    long holds = savedMatches();
    long fails = ruledOut;
    if (holds >= needed || fails > among - needed) {
      return Signal.constant(from, to, holds >= needed ? TRUE : FALSE);
    }
    for (int rank = 0; rank < holding.length; rank++) {
      holds += (ofState ? holding[rank] : 0) + (assumed.gap() > 0 ? unknown[rank] : 0);
      fails += failing(rank) + (assumed.gap() < 0 ? unknown[rank] : 0);
      if (holds >= needed || fails > among - needed) {
        Signal answered = assumed.answered(facts, throughOf(rank), 0, 0, from, to);
        return holds >= needed ? answered : answered.not();
      }
    }
    return Signal.constant(from, to, Certainty.UNKNOWN);
  }

  /** A saved event counts at once, but a state only when its epoch is complete. */
  private long savedMatches() {
    long holds = 0;
    for (int rank = 0; rank < holding.length && !ofState; rank++) {
      holds += holding[rank];
    }
    return holds;
  }

  private long failing(int rank) {
    return candidates[rank] - holding[rank] - unknown[rank];
  }

  private int rankOf(int node) {
    for (int rank = 1; rank < candidates.length; rank++) {
      if (late.get(rank - 1).nodes().get(node)) {
        return rank;
      }
    }
    return 0;
  }

  private long throughOf(int rank) {
    return rank == 0 ? punctual : late.get(rank - 1).through();
  }

  private static boolean hasSums(Rows rows) {
    for (int row = 0; row < rows.size(); row++) {
      if (rows.node(row) == Facts.ANY_NODE) {
        return true;
      }
    }
    return false;
  }
}
