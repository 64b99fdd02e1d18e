package obligo.storage.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import obligo.storage.Group;
import obligo.storage.ProcessHealth;
import obligo.storage.Settings;
import org.junit.jupiter.api.Test;

class FailureDetectorTest {
  private static final byte[] PULSE = {1, 0, 1, 0};

  private final FailureDetector detector =
      new Peers(
              new Group(0, List.of("a", "b", "c")),
              Settings.defaults("b", Path.of("unused")),
              (_, _, _) -> CompletableFuture.completedFuture(PULSE),
              new ProcessHealth() {
                @Override
                public int slowdown() {
                  return 25;
                }
              },
              Floor.inTheHeap())
          .detector();

  @Test
  void onTheFullestMachineAFrozenLeaderHasThreeSeconds() {
    assertThat(detector.isOverdue(0, Duration.ofMillis(2_900).toNanos(), () -> false)).isFalse();
    assertThat(detector.isOverdue(0, Duration.ofMillis(3_100).toNanos(), () -> false)).isTrue();
  }

  @Test
  void andOneThatStillGivesPulsesHasFifteen() throws IOException {
    var _ = detector.ask(0);

    assertThat(detector.isOverdue(0, Duration.ofSeconds(14).toNanos(), () -> false)).isFalse();
    assertThat(detector.isOverdue(0, Duration.ofSeconds(16).toNanos(), () -> false)).isTrue();
  }
}
