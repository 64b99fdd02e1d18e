package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class WakeBarrierTest {
  private final Map<String, CompletableFuture<Void>> lastPings = new HashMap<>();
  private long nowMs;
  private final WakeBarrier barrier =
      new WakeBarrier(
          List.of("x", "y", "z"),
          witness -> lastPings.compute(witness, (_, _) -> new CompletableFuture<>()),
          () -> nowMs);

  @Test
  void itOpensForAMajorityAndAsksAgainWhoeverCouldNotBeReached() {
    assertThat(barrier.isOpen()).isFalse();
    lastPing("x").complete(null);
    lastPing("y").completeExceptionally(new IOException());
    assertThat(barrier.isOpen()).isFalse();

    lastPing("y").complete(null);

    assertThat(barrier.isOpen()).isTrue();
  }

  @Test
  void aProcessThatKeepsRunningAsksNobodyAgain() {
    open();
    lastPings.clear();

    for (; nowMs < 60_000; nowMs += 1000) {
      assertThat(barrier.isOpen()).isTrue();
    }

    assertThat(lastPings).isEmpty();
  }

  @Test
  void afterAPauseOnlyAnswersToNewQuestionsCount() {
    open();
    CompletableFuture<Void> beforeThePause = lastPing("z");

    nowMs += WakeBarrier.LONGEST_UNNOTICED_PAUSE.toMillis() + 1;

    assertThat(barrier.isOpen()).isFalse();
    beforeThePause.complete(null);
    lastPing("x").complete(null);
    assertThat(barrier.isOpen()).isFalse();
    lastPing("z").complete(null);
    assertThat(barrier.isOpen()).isTrue();
  }

  private void open() {
    assertThat(barrier.isOpen()).isFalse();
    List.of("x", "y").forEach(witness -> lastPing(witness).complete(null));
  }

  private CompletableFuture<Void> lastPing(String witness) {
    return Objects.requireNonNull(lastPings.get(witness));
  }
}
