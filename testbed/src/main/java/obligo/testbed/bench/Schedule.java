package obligo.testbed.bench;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import obligo.testbed.workload.Sizing;

/** When each epoch ends. The wall clock is read once, so a later step of it changes nothing. */
final class Schedule {
  private static final long EPOCH_NANOS = TimeUnit.MICROSECONDS.toNanos(Sizing.EPOCH_MICROS);

  private final long startNanos;

  /** For a run whose epoch 0 begins then. */
  Schedule(Instant start) {
    startNanos = Duration.between(Instant.now(), start).toNanos() + System.nanoTime();
  }

  /** Rounded up, and negative while the epoch has not ended. */
  long millisSinceEnd(long epoch) {
    return Math.ceilDiv(System.nanoTime() - endNanos(epoch), 1_000_000);
  }

  void awaitEnd(long epoch) throws InterruptedException {
    await(epoch, 1);
  }

  /** Waits until a fraction of an epoch has gone by. */
  void await(long epoch, double fraction) throws InterruptedException {
    long until = endNanos(epoch - 1) + (long) (fraction * EPOCH_NANOS);
    Thread.sleep(Duration.ofNanos(Math.max(0, until - System.nanoTime())));
  }

  private long endNanos(long epoch) {
    return startNanos + (epoch + 1) * EPOCH_NANOS;
  }
}
