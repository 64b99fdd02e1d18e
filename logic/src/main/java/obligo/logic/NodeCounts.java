package obligo.logic;

import static obligo.logic.Certainty.FALSE;
import static obligo.logic.Certainty.TRUE;
import static obligo.logic.Stretch.EVERY_NODE;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import obligo.language.NumberRange;
import obligo.logic.Formula.Nodes;
import obligo.logic.LateNodes.Late;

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

  /** For each node, where the atom begins or ceases to hold, and to be unknown. */
  private final Rows changes;

  /** The nodes by watermark, highest first. One entry stands for all that are not late. */
  private final List<Late> ranking = new ArrayList<>();

  private final int punctualRank;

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
    changes = ofState ? facts.rows() : changesOfEvents(facts, first, last);
    boolean apart = facts.hasLate() && !hasSums(changes);
    Late punctual = new Late(Facts.ANY_NODE, apart ? facts.heard() : facts.heardFromAll());
    ranking.add(punctual);
    if (apart) {
      ranking.addAll(facts.late());
      ranking.sort(Comparator.comparingLong(Late::through).reversed());
    }
    punctualRank = apart ? ranking.indexOf(punctual) : 0;
    candidates = new long[ranking.size()];
    holding = new long[ranking.size()];
    unknown = new long[ranking.size()];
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
    for (Stretch gap : facts.gaps()) {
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
    if (facts.gaps().stream()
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
      long answered =
          assumed.answered(ranking.get(rank).through(), facts.lastRelevant(first, first));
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
    for (; applied < changes.size() && changes.epoch(applied) <= epoch; applied++) {
      int rank = rankOf(changes.node(applied));
      holding[rank] += changes.amount(applied);
      unknown[rank] += changes.detail(applied);
    }
    long end = applied < changes.size() ? Math.min(last, changes.epoch(applied) - 1) : last;
    return Math.min(end, countCandidates(epoch));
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
    Arrays.fill(candidates, 1);
    candidates[punctualRank] = among - (ranking.size() - 1L);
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
        Signal answered = assumed.answered(facts, ranking.get(rank).through(), 0, 0, from, to);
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
    for (Stretch gap : facts.gaps()) {
      if (gap.node() != EVERY_NODE && gap.meets(first, last)) {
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
      int gaps = Integer.signum(openGaps.mergeInt(node, (int) edges.detail(row), Integer::sum));
      changes.add(edges.epoch(row), node, holds - held, (1L - holds) * gaps - wasUnknown);
    }
    return changes;
  }
}
