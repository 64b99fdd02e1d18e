package obligo.storage.raft;

import java.time.Duration;

/** The time for which a seat that could not keep up is not handed the lead. */
final class Rest {
  private static final int FIRST_IN_ELECTION_TIMEOUTS = 100;
  private static final int LONGEST_IN_FIRST_RESTS = 16;

  private final long firstNanos;
  private long lengthNanos;
  private long endsNanos;

  Rest(Duration electionTimeout, long nowNanos) {
    firstNanos = FIRST_IN_ELECTION_TIMEOUTS * electionTimeout.toNanos();
    endsNanos = nowNanos;
  }

  /** It is twice as long as the last, if the seat could not keep the lead after that. */
  void begin(long nowNanos) {
    long longest = LONGEST_IN_FIRST_RESTS * firstNanos;
    lengthNanos =
        isRemembered(nowNanos) ? Math.clamp(2 * lengthNanos, firstNanos, longest) : firstNanos;
    beginAgain(nowNanos);
  }

  /** With the same length. */
  void beginAgain(long nowNanos) {
    endsNanos = nowNanos + lengthNanos;
  }

  /** Whether it ended less long ago than the longest would last. */
  boolean isRemembered(long nowNanos) {
    return nowNanos - endsNanos < LONGEST_IN_FIRST_RESTS * firstNanos;
  }

  boolean lasts(long nowNanos) {
    return nowNanos - endsNanos < 0;
  }
}
