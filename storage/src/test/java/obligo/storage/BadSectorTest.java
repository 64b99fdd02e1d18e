package obligo.storage;

import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.feed;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BadSectorTest {
  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(strings = {"log_.*", "raft-meta", "snapshot"})
  void aReplicaGoesOnWithoutAFileThatNeverReadsAgain(String name) throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      var next = new AtomicLong();
      Cluster.await(
          "there is a snapshot",
          () -> {
            feed(cluster, next.get(), next.incrementAndGet());
            Journals.view(cluster, cluster.leader()).releaseBefore(next.get());
            return !cluster.files(2, "snapshot").isEmpty();
          });
      cluster.kill(2);
      var _ = makeUnreadable(cluster.files(2, name).getLast());

      cluster.start(2);

      assertHolds(cluster, 2, next.get() - 10, next.get());
    }
  }

  @Test
  void itKeepsTheFileWhileAnotherReplicaIsAway() throws Exception {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 5);
      assertHolds(cluster, 2, 0, 5);
      cluster.kill(2);
      cluster.kill(1);
      Path file = makeUnreadable(cluster.files(2, "log_.*").getLast());

      cluster.start(2);
      Thread.sleep(3_000); // That is time for twenty starts.
      assertThat(file).exists();

      cluster.start(1);
      assertHolds(cluster, 2, 0, 5);
    }
  }

  /** A folder opens, and then every read fails. */
  private static Path makeUnreadable(Path file) throws IOException {
    Files.delete(file);
    return Files.createDirectory(file);
  }
}
