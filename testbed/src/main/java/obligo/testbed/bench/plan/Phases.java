package obligo.testbed.bench.plan;

import static obligo.testbed.workload.Sizing.EPOCHS_PER_SECOND;

import obligo.model.BadInput;

/**
 * How a run's epochs are divided: some warm-up, and then the steady part, whose traffic is
 * measured.
 *
 * @param epochs the warm-up included
 */
public record Phases(int epochs, int warmupEpochs) {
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

  /** For a trace whose first epochs are the warm-up. */
  public static Phases ofTrace(int epochs, int warmupEpochs) {
    if (warmupEpochs < DEFINED_WARMUP_EPOCHS || warmupEpochs % EPOCHS_PER_SECOND != 0) {
      throw new BadInput("--warmup must be 40 epochs or more, and a multiple of 10");
    }
    if (epochs <= warmupEpochs) {
      throw new BadInput(
          "the trace has %d epochs, and the first %d are only a warm-up"
              .formatted(epochs, warmupEpochs));
    }
    return new Phases(epochs, warmupEpochs);
  }

  public int seconds() {
    return Math.ceilDiv(epochs, EPOCHS_PER_SECOND);
  }

  public int warmupSeconds() {
    return warmupEpochs / EPOCHS_PER_SECOND;
  }

  public int steadySeconds() {
    return seconds() - warmupSeconds();
  }

  public Period periodOf(long epoch) {
    if (epoch >= warmupEpochs) {
      return Period.STEADY;
    }
    return epoch >= warmupEpochs - DEFINED_WARMUP_EPOCHS ? Period.WARMUP : Period.PRIMING;
  }

  /** The course of a run is reported in steps: of one second, unless the run is long. */
  public int stepSeconds() {
    return Math.ceilDiv(seconds(), MOST_STEPS);
  }

  public int steps() {
    return Math.ceilDiv(seconds(), stepSeconds());
  }

  public int stepOf(long epoch) {
    return (int) epoch / (EPOCHS_PER_SECOND * stepSeconds());
  }
}
