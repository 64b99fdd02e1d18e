package obligo.testbed.bench.plan;

import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sizing;

/**
 * A run of the synthetic workload.
 *
 * @param sizing whose seconds include the warm-up
 */
public record Plan(Sizing sizing, int warmupEpochs) {
  /** Puts a warm-up in front of a steady part of this size. */
  public static Plan of(Sizing steady, int warmupEpochs) {
    int seconds = Phases.ofTrace(warmupEpochs + steady.epochs(), warmupEpochs).seconds();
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

  public Phases phases() {
    return new Phases(sizing.epochs(), warmupEpochs);
  }

  /** Priming raises the rate gradually, so that compiling and connecting need not race the load. */
  public Meridian workload() {
    return new Meridian(sizing, (warmupEpochs - Phases.DEFINED_WARMUP_EPOCHS) * 3 / 4);
  }
}
