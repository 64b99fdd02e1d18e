package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.feed;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowDiskTest {
  private final SyncTimes times = new SyncTimes();

  @Test
  void aLeaderWithASlowDiskHandsOverUntilItIsQuickAgain(@TempDir Path root) {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      await("seat 0 leads", () -> cluster.termLed(0) > 0);
      feed(cluster, 0, 2);

      cluster.slowDisks.add(0);
      await("its disk counts as slow", () -> cluster.store(0).diskHealth().slow());
      await("another seat leads", () -> cluster.leader() != 0);
      feed(cluster, 2, 4);

      cluster.slowDisks.clear();
      await("seat 0 leads again", () -> cluster.leader() == 0);
      assertHolds(cluster, 0, 0, 4);
    }
  }

  @Test
  void soDoesOneThatIsQuickForAByteAndSlowForItsEntries(@TempDir Path root) {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      await("seat 0 leads", () -> cluster.termLed(0) > 0);
      cluster.quickUpToBytes = 1;
      cluster.slowDisks.add(0);

      var epoch = new AtomicLong();
      await(
          "it hands over",
          () -> {
            feed(cluster, epoch.get(), epoch.incrementAndGet());
            return cluster.store(0).diskHealth().slow() && cluster.leader() != 0;
          });
    }
  }

  @Test
  void aFewLongSyncsDoNotMakeADiskSlow() {
    sync(3, 5000);

    assertThat(times.isSlow()).isFalse();
  }

  @Test
  void aSlowDiskMustStayQuickForAWhileToRecover() {
    sync(4, 200);
    sync(15, 1);
    assertThat(times.isSlow()).isTrue();

    sync(15, 1);
    assertThat(times.isSlow()).isFalse();
  }

  private void sync(int count, long millis) {
    IntStream.range(0, count).forEach(_ -> times.add(Duration.ofMillis(millis)));
  }
}
