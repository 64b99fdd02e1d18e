package obligo.testbed.simulator;

import obligo.engine.catchup.CatchUpLimits;
import obligo.engine.durable.rows.Durability;
import obligo.testbed.oracle.Dice;

/**
 * The sizes at which monitors turn to their rarer paths. No verdict may depend on them, and small
 * ones let a small trace reach those paths.
 *
 * @param ageEpochs see {@link Durability}, as for {@code fewNodes} and {@code weightOfAPiece}
 */
record Thresholds(
    long ageEpochs,
    int fewNodes,
    int weightOfAPiece,
    boolean isTiny,
    boolean opensLive,
    boolean hasLanes,
    boolean hasWorkers) {

  /** Small steps cost time, so a run that is timed does without them. */
  static Thresholds some(Dice dice, boolean isTimed) {
    return new Thresholds(
        dice.oneOf(1L, 2L, 3L, 10L, Durability.USUAL_AGE_EPOCHS, Durability.USUAL_AGE_EPOCHS),
        dice.oneOf(1, 2, Durability.USUAL_FEW_NODES),
        !isTimed && dice.chance(0.3) ? 8 : Durability.USUAL_WEIGHT_OF_A_PIECE,
        !isTimed && dice.chance(0.5),
        isTimed || dice.chance(0.75),
        !isTimed && dice.chance(0.3),
        dice.chance(0.3));
  }

  boolean hasTinyPieces() {
    return weightOfAPiece < Durability.USUAL_WEIGHT_OF_A_PIECE;
  }

  CatchUpLimits catchUpLimits() {
    CatchUpLimits sized = isTiny ? CatchUpLimits.TINY : CatchUpLimits.USUAL;
    return opensLive ? sized : sized.withoutLivePath();
  }
}
