package obligo.client;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Optional;

/** A wall clock that is held against elapsed time, so that a leap ahead is not believed. */
final class GuardedClock {
  private final InstantSource clock;
  private final Ticker ticker;
  private final Duration mostStep;

  /**
   * The time at the ticker's zero, by the believed reading that was furthest ahead. So a clock that
   * was set back may be set right again.
   */
  private Instant tickerOrigin;

  GuardedClock(InstantSource clock, Ticker ticker, Duration mostStep) {
    this.clock = clock;
    this.ticker = ticker;
    this.mostStep = mostStep;
    long nanos = ticker.nanos();
    tickerOrigin = clock.instant().minusNanos(nanos);
  }

  /** The time, or nothing for as long as the clock is too far ahead. */
  Optional<Instant> now() {
    // In this order, a pause between the two readings does not look like a leap.
    Instant now = clock.instant();
    Instant origin = now.minusNanos(ticker.nanos());
    if (origin.isAfter(tickerOrigin.plus(mostStep))) {
      return Optional.empty();
    }
    if (origin.isAfter(tickerOrigin)) {
      tickerOrigin = origin;
    }
    return Optional.of(now);
  }
}
