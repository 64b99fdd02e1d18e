package obligo.storage.partition;

/**
 * How fast a state machine has lately applied commands, by the clock. So the time counts in which
 * its thread waited for a core, and the time in which it had nothing to apply does not.
 */
final class Pace {
  /** It forgets by the work that it has done since, so that idling changes nothing. */
  private static final double MEMORY_NANOS = 500e6;

  /** Less would leave a log idle between its commits. */
  static final long LEAST_BYTES = 1 << 17;

  /** A machine that has applied nothing is taken for a warm one. */
  private double bytes = 1 << 17;

  private double nanos = 100e6;
  private volatile long bytesASecond = estimate();

  /** For the thread that applies. */
  void note(int commandBytes, long tookNanos) {
    double kept = Math.exp((double) -tookNanos / MEMORY_NANOS);
    bytes = kept * bytes + commandBytes;
    nanos = kept * nanos + (double) tookNanos;
    bytesASecond = estimate();
  }

  /** Any thread may call this. */
  long bytesASecond() {
    return bytesASecond;
  }

  private long estimate() {
    return Math.max(LEAST_BYTES, (long) (bytes * 1e9 / nanos));
  }
}
