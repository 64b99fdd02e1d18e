package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.List;
import obligo.model.Layout;
import obligo.testbed.oracle.Dice;

/**
 * Draws crashes in the middle of a step, successors with old checkpoints or disks, and nodes that
 * are late for a whole run. It has its own dice, so the other faults of a seed stay as they are.
 */
final class HarshFaults {
  private final Dice dice;
  private final Trouble.Setup setup;
  private final Layout layout;
  private final int closedMs;

  private HarshFaults(Trouble trouble, int epochs) {
    dice = new Dice(trouble.seed() + 5);
    setup = trouble.setup();
    layout = setup.layout();
    closedMs = (int) (Ledger.endMs(epochs) + Ledger.CLOSE_AFTER_MS);
  }

  /** With {@code losesForGood}, some journals are also lost that no ledger can send again. */
  static Trouble addTo(Trouble trouble, int epochs, boolean losesForGood) {
    List<Fault> faults = new ArrayList<>(trouble.faults());
    new HarshFaults(trouble, epochs).draw(faults, losesForGood);
    return trouble.with(faults);
  }

  private void draw(List<Fault> faults, boolean losesForGood) {
    for (int left = dice.oneOf(0, 0, 1, 1, 2); left > 0; left--) {
      faults.add(lateness());
    }
    // Blows fall for as long as the latest ledger sends.
    int spanMs =
        faults.stream()
            .mapToInt(fault -> fault.kind() instanceof Fault.Lag ? (int) fault.forMs() : 0)
            .reduce(closedMs, Math::max);
    for (int left = dice.oneOf(1, 3, 8, 20); left > 0; left--) {
      faults.add(at(dice.oneOf(0, spanMs - closedMs) + dice.below(closedMs), blow()));
    }
    if (losesForGood) {
      // An old disk would bring back a gap, which the ledger would then contradict.
      faults.removeIf(fault -> fault.kind() instanceof Fault.OldDisk);
      for (int left = dice.oneOf(1, 1, 3); left > 0; left--) {
        faults.add(at(dice.below(closedMs), new Fault.LossForGood(dice.below(layout.nodes()))));
      }
    }
  }

  private Fault lateness() {
    if (dice.chance(0.3)) {
      int participant = dice.below(layout.participants());
      return new Fault(0, 2L * closedMs, new Fault.FarAway(participant, dice.between(200, 3_000)));
    }
    int byMs = dice.between(300, dice.oneOf(2_000, 10_000, 10_000, 150_000));
    return new Fault(0, (long) closedMs + byMs, new Fault.Lag(dice.below(layout.nodes()), byMs));
  }

  private Fault at(long atMs, Fault.Kind kind) {
    return new Fault(atMs, dice.between(1, dice.oneOf(50, 500, 3_000, 8_000)), kind);
  }

  private Fault.Kind blow() {
    int node = dice.below(layout.nodes());
    if (dice.chance(0.6)) {
      return new Fault.TornStep(
          dice.chance(0.3) ? layout.hub(dice.below(layout.partitions())) : node);
    }
    return setup.replicated()
        ? new Fault.OldCheckpoint(node, dice.oneOf(1, 2, 8))
        : new Fault.OldDisk(node);
  }
}
