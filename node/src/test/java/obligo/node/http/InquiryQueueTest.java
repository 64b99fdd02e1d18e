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

  @Test
  void aLongInquiryLeavesMostOfItsCoreToTheMonitorsOnlyWhileTheyLackTime() {
    assertThat(millisWorked(true)).isEqualTo(2000);
    assertThat(millisWorked(false)).isBetween(400, 450);
  }

  /** Each step of the inquiry takes a millisecond, and it never finds what it looks for. */
  private static int millisWorked(boolean hasCoresToSpare) {
    var clock = new AtomicLong();
    return new InquiryQueue(clock::get, () -> hasCoresToSpare, clock::addAndGet)
        .read(
            mayGoOn -> {
              int steps = 0;
              for (; mayGoOn.getAsBoolean(); steps++) {
                clock.addAndGet(Duration.ofMillis(1).toNanos());
              }
              return steps;
            });
  }

  /** That much time passes between the first look at the clock, as it is queued, and the next. */
  private static String inquireAfter(Duration waiting) {
    var clock = new AtomicLong();
    return new InquiryQueue(() -> clock.getAndAdd(waiting.toNanos()), () -> true, _ -> {})
        .read(
            mayGoOn -> {
              InquiryQueue.refuseIfLate(mayGoOn);
              return "read";
            });
  }
}
