package obligo.testbed.bench.plan;

import static java.time.temporal.ChronoUnit.NANOS;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import obligo.testbed.workload.Sizing;

/**
 * When each epoch ends. The wall clock is read only at first, so a later step of it changes
 * nothing.
 */
public final class Schedule {
  private static final long EPOCH_NANOS = TimeUnit.MICROSECONDS.toNanos(Sizing.EPOCH_MICROS);

  private final long startNanos;

  /** For a run whose epoch 0 begins then. */
  public Schedule(Instant start) {
    // A pause between reading the two clocks makes the result late, so take the earliest of a few.
    this(
        LongStream.generate(() -> Instant.now().until(start, NANOS) + System.nanoTime())
            .limit(10)
            .min()
            .orElseThrow());
  }

  private Schedule(long startNanos) {
    this.startNanos = startNanos;
  }

  public Schedule delayedBy(long nanos) {
    return new Schedule(startNanos + nanos);
  }

  public long nanosSinceStart() {
    return System.nanoTime() - startNanos;
  }

  /** Rounded up, and negative while the epoch has not ended. */
  public long millisSinceEnd(long epoch) {
    return Math.ceilDiv(System.nanoTime() - endNanos(epoch), 1_000_000);
  }

  public void awaitEnd(long epoch) throws InterruptedException {
    await(epoch, 1);
  }

  /** Waits until a fraction of an epoch has gone by. */
  public void await(long epoch, double fraction) throws InterruptedException {
    long until = endNanos(epoch - 1) + (long) (fraction * EPOCH_NANOS);
    Thread.sleep(Duration.ofNanos(Math.max(0, until - System.nanoTime())));
  }

  private long endNanos(long epoch) {
    return startNanos + (epoch + 1) * EPOCH_NANOS;
  }
}
