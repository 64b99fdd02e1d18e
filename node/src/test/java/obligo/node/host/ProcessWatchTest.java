package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessWatchTest {
  private final Set<String> down = new HashSet<>();
  private final Set<String> called = new HashSet<>();
  private final List<String> announced = new ArrayList<>();
  private long nowMs;
  private final ProcessWatch watch =
      new ProcessWatch(
          "c", () -> List.of("a", "b", "c", "d"), this::call, announced::add, () -> nowMs);

  private CompletableFuture<?> call(String process) {
    called.add(process);
    return down.contains(process)
        ? CompletableFuture.failedFuture(new IllegalStateException("it is down"))
        : CompletableFuture.completedFuture(true);
  }

  private void runFor(long ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; nowMs += 100) {
      watch.tick();
    }
  }

  @Test
  void itCallsOnlyUpToTheFirstThatAnswersAndAnnouncesEachSilenceOnce() {
    runFor(5_000);
    assertThat(called).containsExactly("d");
    down.add("d");
    runFor(60_000);
    assertThat(called).containsExactlyInAnyOrder("d", "a");
    down.add("a");
    runFor(1_300);
    assertThat(announced).containsExactly("d", "a");
    down.clear();
    runFor(1_000);
    down.add("d");
    runFor(5_000);
    assertThat(announced).containsExactly("d", "a", "d");
  }

  @Test
  void neitherItsOwnPauseNorAProcessThatHasYetToStartIsASilence() {
    down.add("d");
    runFor(5_000);
    down.add("a");
    nowMs += 30_000;
    runFor(500);
    down.clear();
    runFor(5_000);
    assertThat(announced).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2_500, 600_000})
  void aLongPauseIsKnownAtOnceAndForAMomentMore(int pauseMs) {
    nowMs += pauseMs;
    runFor(100);
    assertThat(watch.hasJustStoodStill()).isFalse();
    nowMs += pauseMs;
    for (int second = 0; second < 3; second++) {
      assertThat(watch.hasJustStoodStill()).isTrue();
      runFor(1_000);
    }
    assertThat(watch.hasJustStoodStill()).isFalse();
  }

  @Test
  void aSilenceCountsForSoLongFromItsStart() {
    watch.hear("a");
    nowMs += 9_000;
    assertThat(watch.newlySilent(10_000)).contains("a");
    nowMs += 1;
    assertThat(watch.newlySilent(10_000)).isEmpty();
  }
}
