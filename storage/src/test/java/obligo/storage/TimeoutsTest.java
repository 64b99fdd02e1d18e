package obligo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TimeoutsTest {
  private final long beganNanos = System.nanoTime();

  @Test
  @Timeout(60)
  void onlyAFutureThatStaysOpenTimesOutAndNotBeforeItsDeadline() {
    var needless = new AtomicInteger();
    Timeouts.ifOpenAfter(CompletableFuture.completedFuture(1), 1_100, needless::incrementAndGet);
    Timeouts.ifOpenAfter(
        CompletableFuture.failedFuture(new IllegalStateException()), 10, needless::incrementAndGet);

    assertThat(msUntilTimeout(10)).isGreaterThanOrEqualTo(10);
    assertThat(msUntilTimeout(1_200)).isGreaterThanOrEqualTo(1_210);
    // This one needs another sweep.
    assertThat(msUntilTimeout(1_001)).isGreaterThanOrEqualTo(2_211);
    assertThat(needless).hasValue(0);
  }

  private long msUntilTimeout(long millis) {
    var open = new CompletableFuture<Long>();
    Timeouts.ifOpenAfter(open, millis, () -> open.complete(System.nanoTime() - beganNanos));
    return Duration.ofNanos(open.join()).toMillis();
  }
}
