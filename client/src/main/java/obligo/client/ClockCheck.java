package obligo.client;

import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;

/**
 * Holds a ledger's clock against the time in its node's answers. The node read its clock between
 * the question and the answer, so only a difference beyond that span is proved.
 */
final class ClockCheck {
  /** Clocks are read in whole milliseconds, and the nodes' own are not perfect. */
  private static final long LEAST_BOUND_MS = 10;

  private final InstantSource clock;
  private final long boundMs;
  private volatile long leadMs;

  ClockCheck(InstantSource clock, Duration bound) {
    this.clock = clock;
    boundMs = Math.max(LEAST_BOUND_MS, bound.toMillis());
  }

  long nowMs() {
    return clock.millis();
  }

  void answered(long askedMs, long nodesMs) {
    leadMs = Math.max(0, askedMs - nodesMs) + Math.min(0, nowMs() - nodesMs);
  }

  /** The least by which the clock was ahead at the last answer. Negative if it was behind. */
  Duration lead() {
    return Duration.ofMillis(leadMs);
  }

  /** The lead, but zero if it is slight, and never more than the most. */
  Duration leadBetween(Duration slight, Duration most) {
    Duration lead = lead();
    return lead.compareTo(slight) <= 0 ? Duration.ZERO : Collections.min(List.of(lead, most));
  }

  OptionalLong leadOutOfBoundsMs() {
    long lead = leadMs;
    return Math.abs(lead) > boundMs ? OptionalLong.of(lead) : OptionalLong.empty();
  }
}
