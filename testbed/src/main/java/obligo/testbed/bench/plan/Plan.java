package obligo.testbed.bench.plan;

import static obligo.testbed.workload.Sizing.EPOCHS_PER_SECOND;

import obligo.model.BadInput;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sizing;

/**
 * What a run does: some epochs of warm-up, and then the steady part, whose traffic is measured.
 *
 * @param sizing whose seconds include the warm-up
 */
public record Plan(Sizing sizing, int warmupEpochs) {
  public static final int DEFINED_WARMUP_EPOCHS = 40;

  /** Keeps a part small, however long the run. */
  private static final int MOST_STEPS = 320;

  /** The stretches of a run. */
  public enum Period {
    /** Warm-up beyond the defined length. It comes first, and its delays count nowhere. */
    PRIMING,
    WARMUP,
    STEADY
  }

  /** Puts a warm-up in front of a steady part of this size. */
  public static Plan of(Sizing steady, int warmupEpochs) {
    if (warmupEpochs < DEFINED_WARMUP_EPOCHS || warmupEpochs % EPOCHS_PER_SECOND != 0) {
      throw new BadInput("--warmup must be 40 epochs or more, and a multiple of 10");
    }
    int seconds = steady.seconds() + warmupEpochs / EPOCHS_PER_SECOND;
    return new Plan(
        new Sizing(
            steady.variant(),
            steady.nodes(),
            steady.rate(),
            steady.rules(),
            seconds,
            steady.seed()),
        warmupEpochs);
  }

  /** Priming raises the rate gradually, so that compiling and connecting need not race the load. */
  public Meridian workload() {
    return new Meridian(sizing, (warmupEpochs - DEFINED_WARMUP_EPOCHS) * 3 / 4);
  }

  public int warmupSeconds() {
    return warmupEpochs / EPOCHS_PER_SECOND;
  }

  public int steadySeconds() {
    return sizing.seconds() - warmupSeconds();
  }

  public Period periodOf(long epoch) {
    if (epoch >= warmupEpochs) {
      return Period.STEADY;
    }
    return epoch >= warmupEpochs - DEFINED_WARMUP_EPOCHS ? Period.WARMUP : Period.PRIMING;
  }

  /** The course of a run is reported in steps: of one second, unless the run is long. */
  public int stepSeconds() {
    return Math.ceilDiv(sizing.seconds(), MOST_STEPS);
  }

  public int steps() {
    return Math.ceilDiv(sizing.seconds(), stepSeconds());
  }

  public int stepOf(long epoch) {
    return (int) epoch / (EPOCHS_PER_SECOND * stepSeconds());
  }
}
