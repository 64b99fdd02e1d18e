package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.testbed.oracle.CrossedCase;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.RandomCase;
import obligo.testbed.oracle.Trace;

/**
 * A run of {@link Mode#CROSSED}. Its workload, its kind of trouble, its members' lags and its
 * {@link Thresholds} are drawn apart, so no form of rule is kept from any path or fault.
 *
 * @param focus what all its rules have in common, if anything
 */
record Crossing(Scenario scenario, Optional<CrossedCase.Focus> focus) {
  private static final List<Mode> TROUBLES =
      List.of(
          Mode.HEALTHY,
          Mode.SILENT,
          Mode.FAULTY,
          Mode.FAULTY,
          Mode.SIEGE,
          Mode.CHANGING,
          Mode.CHANGING_HEALTHY,
          Mode.DECLARING,
          Mode.STARVED,
          Mode.GROUPS,
          Mode.GROUPS,
          Mode.SKEWED,
          Mode.HARSH,
          Mode.HARSH,
          Mode.HARSH_CHANGING,
          Mode.LATE_START,
          Mode.LOSSES,
          Mode.SITES,
          Mode.LOST_SITE,
          Mode.RELAYED,
          Mode.STARTING_NOW);

  static Crossing of(long seed) {
    var dice = new Dice(new Dice(seed + 8).nextLong());
    Mode mode = dice.pick(TROUBLES);
    boolean changesRules = mode.withBasicForms().changesRules();
    var drawn = CrossedCase.of(new Dice(dice.nextLong()), changesRules);
    RandomCase workload =
        mode == Mode.DECLARING ? drawn.workload().withLateEvents() : drawn.workload();
    Scenario scenario = Scenario.of(seed, mode, workload);
    Trouble trouble = scenario.trouble().with(Thresholds.some(dice, mode.isTimed()));
    if (!mode.isTimed() && dice.chance(0.6)) {
      trouble = outOfStep(trouble, new Trace(workload.batches()).length(), dice);
    }
    List<Operators.Change> changes =
        scenario.changes().stream().map(it -> it.with(CrossedCase.pruned(it.rules()))).toList();
    return new Crossing(
        scenario.with(trouble).with(changes), changesRules ? Optional.empty() : drawn.focus());
  }

  /** Several members lag, are far away or keep pausing, each by another amount. */
  private static Trouble outOfStep(Trouble trouble, int epochs, Dice dice) {
    List<Fault> faults = new ArrayList<>(trouble.faults());
    int overMs = (int) Ledger.endMs(epochs);
    for (int left = dice.between(2, 4); left > 0; left--) {
      int node = dice.below(trouble.setup().layout().nodes());
      int byMs = dice.between(50, dice.oneOf(300, 1_000));
      switch (dice.below(3)) {
        case 0 -> faults.add(new Fault(0, (long) overMs + byMs, new Fault.Lag(node, byMs)));
        case 1 -> faults.add(new Fault(0, overMs, new Fault.FarAway(node, byMs)));
        default -> {
          for (int atMs = dice.below(2_000); atMs < overMs; atMs += byMs + dice.below(2_000)) {
            faults.add(new Fault(atMs, byMs, new Fault.Pause(node, /* takenOver= */ false)));
          }
        }
      }
    }
    return trouble.with(faults);
  }
}
