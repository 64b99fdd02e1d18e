package obligo.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class InquiryQueueTest {
  @Test
  void anInquiryThatHasWaitedTwoSecondsForItsTurnGets429() {
    assertThat(inquireAfter(Duration.ofMillis(1999))).isEqualTo("read");

    assertThatThrownBy(() -> inquireAfter(Duration.ofSeconds(2)))
        .isInstanceOfSatisfying(Problem.class, no -> assertThat(no.status()).isEqualTo(429));
  }

  /** That much time passes between the first look at the clock, as it is queued, and the next. */
  private static String inquireAfter(Duration waiting) {
    var clock = new AtomicLong();
    return new InquiryQueue(() -> clock.getAndAdd(waiting.toNanos()))
        .read(
            mayGoOn -> {
              InquiryQueue.refuseIfLate(mayGoOn);
              return "read";
            });
  }
}
