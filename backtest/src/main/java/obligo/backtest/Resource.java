package obligo.backtest;

/**
 * A processor or a link, which does one job after another. Virtual time moves in milliseconds, and
 * most jobs are shorter, so this keeps the fractions until they add up.
 */
final class Resource {
  private static final long NANOS_PER_MS = 1_000_000;

  private long freeAtNanos;
  private long usedNanos;

  /** Queues a job, and returns the millisecond in which it ends. */
  long use(long nowMs, long nanos) {
    freeAtNanos = Math.max(freeAtNanos, nowMs * NANOS_PER_MS) + nanos;
    usedNanos += nanos;
    return freeAtNanos / NANOS_PER_MS;
  }

  /** How long a job would wait for its start. */
  long backlogNanos(long nowMs) {
    return Math.max(0, freeAtNanos - nowMs * NANOS_PER_MS);
  }

  long usedNanos() {
    return usedNanos;
  }
}
