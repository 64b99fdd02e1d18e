package obligo.monitor.logic;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import obligo.monitor.logic.CoreFormula.Truth;
import obligo.monitor.logic.CoreFormula.Until;
import obligo.monitor.logic.Timeline.Mode;

/**
 * Walks an undecided until or unless forward. Epochs in which the hold is true and the goal is
 * false leave nothing behind, so it leaps over them.
 */
final class Unfolding {
  /** Unfolding never changes a formula's meaning, so what does not fit in one step can wait. */
  private static final int MAX_EPOCHS_A_STEP = 512;

  private final CoreFormula.Future until;
  private final long anchor;
  private final long lastSettled;
  private final EpochSet surelyHolds;
  private final EpochSet possibleGoals;
  private final EpochSet restPossible;
  private final EpochSet restSure;
  private long epoch;
  private int unfolded;

  /** {@code through} is the last epoch that every node answer has answered for. */
  Unfolding(CoreFormula.Future until, Timeline timeline, long anchor, long through) {
    Operands operands = until.operands();
    this.until = until;
    this.anchor = anchor;
    // Bounded operands decide themselves soon enough; only gaps make them worth unfolding.
    this.lastSettled =
        operands.reach().bounded() ? plus(through, -operands.reach().last()) : through;
    this.surelyHolds = timeline.where(operands.hold(), Mode.SURELY);
    EpochSet window = EpochSet.of(anchor + until.from(), plus(anchor + 1, until.to()));
    this.possibleGoals = timeline.where(operands.goal(), Mode.POSSIBLY).intersection(window);
    this.restPossible = lasting(timeline.where(operands.hold(), Mode.POSSIBLY), possibleGoals);
    this.restSure =
        lasting(surelyHolds, timeline.where(operands.goal(), Mode.SURELY).intersection(window));
    leapFrom(anchor + until.at());
  }

  /** Whether the walk stands at an epoch that is over, yet leaves something to remember. */
  boolean hasSettledEpochs() {
    return epoch <= lastSettled && unfolded < MAX_EPOCHS_A_STEP && !(rest() instanceof Truth);
  }

  CoreFormula goalNow() {
    return epoch < anchor + until.from()
        ? Truth.FALSE
        : Formulas.later(until.operands().goal(), epoch - anchor);
  }

  CoreFormula holdNow() {
    return Formulas.later(until.operands().hold(), epoch - anchor);
  }

  void advance() {
    unfolded++;
    leapFrom(epoch + 1);
  }

  /** The until from here on. */
  CoreFormula rest() {
    if (epoch == FOREVER && until instanceof CoreFormula.Unless) {
      return Truth.TRUE; // It has leapt over a hold that lasts for ever.
    }
    if (!restPossible.contains(epoch) || restSure.contains(epoch)) {
      return restSure.contains(epoch) ? Truth.TRUE : Truth.FALSE;
    }
    long at = epoch - anchor;
    return until instanceof CoreFormula.Unless
        ? new CoreFormula.Unless(until.operands(), at)
        : new Until(until.operands(), at, Math.max(at, until.from()), until.to());
  }

  private EpochSet lasting(EpochSet holds, EpochSet goals) {
    return until instanceof CoreFormula.Unless
        ? holds.unless(goals)
        : holds.until(0, FOREVER, goals);
  }

  private void leapFrom(long start) {
    epoch = Math.min(surelyHolds.firstMissing(start), possibleGoals.ceiling(start));
  }
}
