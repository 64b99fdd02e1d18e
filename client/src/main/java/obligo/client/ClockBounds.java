package obligo.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import obligo.model.BadInput;

/**
 * What a {@link WallClockLedger} may assume of clocks.
 *
 * @param skew the most by which any two ledgers' clocks differ. In the first so much of each epoch,
 *     {@code record} waits before it returns
 * @param step a clock that leaps ahead by more than this is taken to be wrong, and halts the ledger
 */
public record ClockBounds(Duration skew, Duration step) {
  public ClockBounds {
    if (skew.isNegative() || step.compareTo(Duration.ZERO) <= 0) {
      throw new BadInput("the skew of clocks must be zero or more, and their step more than zero");
    }
  }

  /** A skew of 25 ms, or a quarter of an epoch if that is less, and a step of 10 s. */
  public static ClockBounds usual(Duration epochLength) {
    return new ClockBounds(
        Collections.min(List.of(Duration.ofMillis(25), epochLength.dividedBy(4))),
        Duration.ofSeconds(10));
  }
}
