package obligo.sources;

import java.util.Optional;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;

/**
 * The time that a source's writers have provably reached, for a source that takes their silence for
 * idleness. It is the latest time that one of them has stated, plus the time that has been measured
 * since. All the nodes' clocks may be wrong alike, so a leap of them adds nothing, and nor does an
 * outage that no running process has timed. It is kept as a lag behind the nodes' clock.
 *
 * <p>Until a writer has stated a time, there is only the nodes' clock to start from.
 *
 * <pre>
 * clock = twice the lag, plus 1 if a writer has stated a time
 * </pre>
 */
final class WritersClock {
  /** NTP slews a clock by at most one part in 2,000, and two clocks may be slewed apart. */
  private static final long MS_TO_DRIFT_BY_ONE = 1000;

  private final boolean isOfATopic;
  private long lagMs;
  private boolean isStated;
  private long driftsFromMs;

  WritersClock(Source source) {
    isOfATopic = source.isOfATopic();
  }

  /** How far the nodes' clock may be ahead of the writers'. */
  long lagMs() {
    return lagMs;
  }

  /** A leader begins. {@code untimedMs} is the part of the outage that only the clock shows. */
  void begin(long untimedMs, long nowMs) {
    lagMs += isStated ? Math.max(0, untimedMs) : 0;
    driftsFromMs = nowMs;
  }

  /** The nodes' clock has been set forward, or back if this is negative. */
  void leapt(long ms) {
    lagMs = Math.max(0, lagMs + ms);
    driftsFromMs += ms;
  }

  /**
   * A time that is older than drift can explain was only delayed. So was any in a topic's backlog.
   */
  void stated(long timeMs, long nowMs) {
    long ageMs = Math.max(0, nowMs - timeMs);
    long driftMs = (nowMs - driftsFromMs) / MS_TO_DRIFT_BY_ONE;
    if (ageMs <= lagMs + driftMs || !(isStated || isOfATopic)) {
      lagMs = ageMs;
      driftsFromMs = nowMs;
    }
    isStated = true;
  }

  /** What to tell an operator, if the lag is more than a lateness. */
  Optional<String> aboutLag(long latenessMs) {
    if (lagMs <= Math.max(SourceReport.MOST_LEAD_OF_A_CLOCK_MS, latenessMs)) {
      return Optional.empty();
    }
    return Optional.of(
        "its writers' times are %d s behind the nodes' clocks, which may be wrong, so it seals that much later. If the clocks are right, %s"
            .formatted(
                lagMs / 1000,
                isOfATopic
                    ? "write a record of any type with the present time"
                    : "post an empty body with ?until= and the present time"));
  }

  /** An operator has given up all events until the nodes' present time. */
  void startAgain() {
    lagMs = 0;
    isStated = false;
  }

  void write(ByteWriter out) {
    out.writeVarint(2 * lagMs + (isStated ? 1 : 0));
  }

  void read(ByteReader in) {
    long both = in.readVarint();
    lagMs = both / 2;
    isStated = both % 2 == 1;
  }
}
