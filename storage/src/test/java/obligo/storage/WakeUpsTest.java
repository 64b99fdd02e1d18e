package obligo.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A quiet process pays for each time that a thread is woken. Timers are allowed for by the time
 * that has passed, so a slow machine does not fail these.
 */
class WakeUpsTest {
  private static final int ROUND_MS = 50;

  private final ThreadGroup threads = new ThreadGroup("counted");

  @TempDir Path root;

  @Test
  void aQuietJournalWakesNoThreadThatHasNothingToDo() throws Exception {
    try (var cluster = Journals.cluster(root, 3)) {
      var start = new FutureTask<>(cluster::startAll);
      Thread.ofPlatform().group(threads).start(start);
      Journals.feed(start.get(), 0, 5);
      cluster.seats().forEach(seat -> Journals.assertHolds(cluster, seat, 0, 5));

      long beganNanos = System.nanoTime();
      long appliers = -waitsOf("StateMachineUpdater");
      long watchdogs = -waitsOf("watchdog");
      long messages = cluster.messages.get();
      Cluster.await("heartbeats have passed", () -> cluster.messages.get() > messages + 100);
      appliers += waitsOf("StateMachineUpdater");
      watchdogs += waitsOf("watchdog");
      long millis = Duration.ofNanos(System.nanoTime() - beganNanos).toMillis();

      // An election, which a full machine may cause, brings each replica an entry to apply.
      assertThat(appliers).isLessThan(3 * (3 + millis / 500));
      assertThat(watchdogs).isBetween(1L, 3 * (3 + millis / ROUND_MS * 5 / 4));
    }
  }

  private long waitsOf(String job) {
    Thread[] all = new Thread[1_000];
    return Arrays.stream(all, 0, threads.enumerate(all))
        .filter(thread -> thread.getName().contains(job))
        .map(thread -> ManagementFactory.getThreadMXBean().getThreadInfo(thread.threadId()))
        .filter(Objects::nonNull)
        .mapToLong(info -> info.getWaitedCount())
        .sum();
  }
}
