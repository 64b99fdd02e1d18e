package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Partitions.logUpTo;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpinningLeaderTest {
  /** Over twice the time for which a leader may commit nothing. */
  private static final Duration LONG_ENTRY = Duration.ofSeconds(5);

  private final Set<Character> spinning = ConcurrentHashMap.newKeySet();
  private Cluster<LogPartition> cluster;

  @BeforeEach
  void start(@TempDir Path root) {
    cluster = Partitions.cluster(root, _ -> spin()).startAll();
    await("seat 0 leads", () -> cluster.termLed(0) > 0);
    logUpTo(cluster, 1);
  }

  @AfterEach
  void stop() {
    spinning.clear();
    cluster.close();
  }

  @Test
  void oneThatSpinsOnAnEntryWhichItsFollowersHaveAppliedIsSoonReplaced() {
    spinning.add('0');
    long beganNanos = System.nanoTime();

    logUpTo(cluster, 2);

    assertThat(cluster.leader()).isNotZero();
    // It used to have a minute.
    assertThat(Duration.ofNanos(System.nanoTime() - beganNanos)).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void oneWhoseFollowersTakeAsLongStays() throws InterruptedException {
    long term = cluster.termLed(0);
    spinning.addAll(Set.of('0', '1', '2'));

    var logged = CompletableFuture.runAsync(() -> logUpTo(cluster, 2));
    Thread.sleep(LONG_ENTRY);
    spinning.clear();
    logged.join();

    assertThat(cluster.termLed(0)).isEqualTo(term);
  }

  /** The name of the thread that applies entries begins with its seat. */
  private void spin() {
    while (spinning.contains(Thread.currentThread().getName().charAt(0))) {
      LockSupport.parkNanos(1_000_000);
    }
  }
}
