package obligo.testbed.workload;

import obligo.model.BadInput;

/**
 * All that a workload follows from.
 *
 * @param rate events a second, on average, at all nodes together
 * @param rules enough for one of each family, or else 1 for the hold rule alone
 */
public record Sizing(Variant variant, int nodes, int rate, int rules, int seconds, long seed) {
  public static final int EPOCHS_PER_SECOND = 10;
  public static final int EPOCH_MICROS = 1_000_000 / EPOCHS_PER_SECOND;

  public Sizing {
    check("nodes", nodes, 4, 100_000);
    check("rate", rate, 1, 100_000_000);
    if (rules != 1) {
      check("rules", rules, Family.of(variant).size(), 1_000_000);
    }
    check("seconds", seconds, 1, 1_000_000);
  }

  public int epochs() {
    return seconds * EPOCHS_PER_SECOND;
  }

  /** How many of the rules stand for so many at full size. At least one does. */
  int scaled(int rulesAtFullSize) {
    return Math.max(1, (int) ((long) rules * rulesAtFullSize / 5000));
  }

  private static void check(String name, int value, int least, int most) {
    if (value < least || value > most) {
      throw new BadInput("--%s must be from %d to %d, not %d".formatted(name, least, most, value));
    }
  }
}
