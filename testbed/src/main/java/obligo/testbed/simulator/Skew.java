package obligo.testbed.simulator;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.Layout;
import obligo.testbed.oracle.Dice;

/**
 * How far a cluster's parts are out of step, so that messages cross and replays are seen half done.
 *
 * @param linksMs how long a packet takes, by its sender and its receiver
 * @param phasesMs how long after an epoch's end each ledger sends it
 * @param coldNanos what a unit of work takes a monitor that has lately been restarted
 */
record Skew(List<List<Integer>> linksMs, List<Integer> phasesMs, int coldNanos) {
  static final Skew NONE = new Skew(List.of(), List.of(), 0);

  /** For how long a restarted monitor is slow. */
  static final int COLD_MS = 6_000;

  static Skew some(Dice dice, Layout layout) {
    int all = layout.participants();
    return new Skew(
        Stream.generate(() -> Stream.generate(() -> dice.between(10, 40)).limit(all).toList())
            .limit(all)
            .toList(),
        Stream.generate(() -> dice.below(Ledger.EPOCH_MS)).limit(layout.nodes()).toList(),
        dice.oneOf(200_000, 1_000_000, 5_000_000));
  }

  boolean isNone() {
    return linksMs.isEmpty();
  }

  int phaseMs(int node) {
    return isNone() ? 0 : phasesMs.get(node);
  }
}
