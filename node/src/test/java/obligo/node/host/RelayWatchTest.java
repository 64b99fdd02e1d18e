package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import obligo.golden.KnownBug;
import org.junit.jupiter.api.Test;

class RelayWatchTest {
  private long nowMs;
  private CompletableFuture<Boolean> answer = CompletableFuture.completedFuture(true);
  private final RelayWatch watch = new RelayWatch(_ -> answer.copy(), () -> nowMs);

  @Test
  void eachPauseOfARelayCountsUntilWritersHaveHadTheirTime() {
    watch.passedOnBy("relay");
    assertThat(silencesUntil(20_000)).isEmpty();
    answer = new CompletableFuture<>();
    assertThat(silencesUntil(60_000)).hasSize(90).startsWith(20_900L).endsWith(29_800L);
    answer.complete(true);
    assertThat(silencesUntil(80_000)).isEmpty();
    answer = CompletableFuture.failedFuture(new IllegalStateException("it is down"));
    assertThat(silencesUntil(120_000)).hasSize(90).startsWith(80_900L);
  }

  @Test
  @KnownBug(value = "old-relay-blinds-states", fails = "Expecting empty")
  void aRelayThatNoWriterUsesAnyMoreLeavesNoGap() {
    watch.passedOnBy("relay");
    var _ = silencesUntil(15_000);
    answer = CompletableFuture.failedFuture(new IllegalStateException("it is down"));
    assertThat(silencesUntil(40_000)).isEmpty();
  }

  @Test
  void anIdleRelayIsForgottenUnlessItFellSilentWhileItWasInUse() {
    watch.passedOnBy("idle");
    var _ = silencesUntil(15_000);
    watch.passedOnBy("busy");
    answer = new CompletableFuture<>();
    nowMs += 12_000;
    watch.forgetIdle(10_000);
    assertThat(watch.newlySilent(60_000)).contains("busy");
    watch.passedOnBy("busy");
    assertThat(watch.newlySilent(60_000)).isEmpty();
  }

  private List<Long> silencesUntil(long endMs) {
    List<Long> times = new ArrayList<>();
    for (; nowMs < endMs; nowMs += 100) {
      watch.newlySilent(10_000).ifPresent(_ -> times.add(nowMs));
    }
    return times;
  }
}
