package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BackgroundWarmupTest {
  private final AtomicInteger steps = new AtomicInteger();
  private final BackgroundWarmup warmup =
      new BackgroundWarmup(
          mayGoOn -> {
            while (steps.get() < 10 && mayGoOn.getAsBoolean()) {
              steps.incrementAndGet();
            }
          },
          Duration.ZERO);

  @Test
  void itWaitsForRoomAndIsColdUntilTheWorkIsDone() {
    var looks = new AtomicInteger();
    warmup.run(
        new BackgroundWarmup.Signs(
            () -> true,
            () -> false,
            () -> {
              assertThat(warmup.isOver()).isFalse();
              assertThat(steps.get()).isLessThanOrEqualTo(looks.get() / 3);
              return looks.incrementAndGet() % 3 == 0;
            }));

    assertThat(steps).hasValue(10);
    assertThat(warmup.isOver()).isTrue();
  }

  @Test
  void itEndsWhenTheProcessComesToLead() {
    warmup.run(new BackgroundWarmup.Signs(() -> true, () -> steps.get() == 4, () -> true));

    assertThat(steps).hasValue(4);
    assertThat(warmup.isOver()).isTrue();
  }
}
