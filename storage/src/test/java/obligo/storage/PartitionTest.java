package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Partitions.assertHolds;
import static obligo.storage.Partitions.bytes;
import static obligo.storage.Partitions.logUpTo;
import static obligo.storage.Partitions.number;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import obligo.model.BadInput;
import obligo.verdicts.Partition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PartitionTest {
  /** Enough verdicts to fill a chunk. */
  private static final long CHUNK = 15_000;

  @TempDir Path root;

  @Test
  void theVerdictsOfOneCommandAreArchivedAsTheyComeAndNotKeptInMemory() {
    long last = 99_999;
    var replicas = new CopyOnWriteArrayList<LogPartition>();
    var archivedBeforeTheLast = new CompletableFuture<Long>();
    LongConsumer watch =
        number -> {
          if (number == last) {
            archivedBeforeTheLast.complete(
                replicas.stream().mapToLong(LogPartition::end).max().orElse(0));
          }
        };
    try (var cluster = Partitions.cluster(root, watch).startAll()) {
      cluster.seats().forEach(seat -> replicas.add(cluster.at(seat)));
      Partitions.logUpTo(cluster, last + 1);

      assertThat(archivedBeforeTheLast.join()).isGreaterThan(last / 2);
    }
  }

  @Test
  void repliesComeInOrderWithNoneLeftOutAndEveryReplicaNumbersAlike() {
    try (var cluster = Partitions.cluster(root).startAll()) {
      logUpTo(cluster, 0);
      int leader = cluster.leader();
      long term = cluster.termLed(leader);
      Partition partition = cluster.at(leader).proposer(term);
      List<Long> replies = new CopyOnWriteArrayList<>();
      for (long n = 1; n <= 500; n++) {
        byte[] command = Arrays.copyOf(bytes(n), n % 100 == 0 ? 1 << 20 : Long.BYTES);
        partition.propose(command, reply -> replies.add(number(reply)));
      }
      await("all are answered", () -> replies.size() == 500 || cluster.termLed(leader) != term);
      List<Long> answered = List.copyOf(replies);
      assertThat(answered).isEqualTo(LongStream.rangeClosed(1, answered.size()).boxed().toList());
      logUpTo(cluster, 500);
      cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, 500));
    }
  }

  @Test
  void theCommittedEndCoversWhatWasShownElsewhereOrIsNotGiven() {
    try (var cluster = Partitions.cluster(root).startAll()) {
      logUpTo(cluster, 10);
      int old = cluster.leader();
      cluster.cutOff(old);
      var stale = cluster.at(old).committedEnd();
      for (long end = 20; end < 100; end += 10) {
        logUpTo(cluster, end);
        LogPartition follower = cluster.at(3 - old - cluster.leader());
        assertThat(follower.committedEnd().exceptionally(_ -> -1L).join()).isIn(end, -1L);
      }
      assertThat(stale.exceptionally(_ -> -1L).join()).isEqualTo(-1);
      cluster.revive(old);
      await(
          "it has an end",
          () -> cluster.at(old).committedEnd().exceptionally(_ -> -1L).join() == 90);
    }
  }

  @Test
  void theLogIsPurgedAndAnEmptyOrOldReplicaGetsTheWholeArchive() throws IOException {
    try (var cluster = Partitions.cluster(root).startAll()) {
      fill(cluster, 0, 2);
      cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, 2 * CHUNK));
      cluster.kill(1);
      fill(cluster, 2, 6);
      cluster.killAll();
      cluster.startAll();
      await("the log is purged", () -> cluster.files(0, "log_0-.*").isEmpty());
      assertHolds(cluster.at(1), 0, 6 * CHUNK);

      cluster.kill(0);
      cluster.wipe(0);
      cluster.start(0);
      logUpTo(cluster, 6 * CHUNK + 5);
      assertHolds(cluster.at(0), 0, 6 * CHUNK + 5);
      assertHolds(cluster.at(0), 3 * CHUNK + 17, 6 * CHUNK + 5);
    }
  }

  @Test
  void damageToTheArchiveIsNeverServedAndIsMended() throws IOException {
    try (var cluster = Partitions.cluster(root).startAll()) {
      fill(cluster, 0, 3);
      long end = 3 * CHUNK + 100;
      logUpTo(cluster, end);
      cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, end));
      Cluster.flipByte(cluster.files(1, "0.chunk").getFirst(), 30_000);
      Files.delete(cluster.files(1, CHUNK + ".chunk").getFirst());
      Cluster.flipByte(cluster.files(1, 3 * CHUNK + ".chunk").getFirst(), 50);
      assertThatThrownBy(() -> cluster.at(1).read(0, 1)).isInstanceOf(IOException.class);
      assertHolds(cluster.at(1), 0, end);
    }
  }

  @Test
  void aLongLogOfFewVerdictsIsNotLeftForARestartToApplyAgain() {
    try (var cluster = Partitions.cluster(root).startAll()) {
      LongStream.rangeClosed(1, 20).forEach(end -> logUpTo(cluster, end));

      await("there is a snapshot", () -> !cluster.files(0, "snapshot").isEmpty());
      assertHolds(cluster.at(0), 0, 20);
    }
  }

  @Test
  void retentionDropsTheOldestChunks() {
    try (var cluster = Partitions.cluster(root)) {
      // A chunk and a half: these verdicts take eight bytes each.
      cluster.tuning = settings -> settings.withRetention(0, 12 * CHUNK);
      fill(cluster.startAll(), 0, 5);
      assertHolds(cluster.at(2), 3 * CHUNK, 5 * CHUNK);
      assertThat(cluster.at(2).first()).isEqualTo(3 * CHUNK);
      await("the files are gone", () -> cluster.files(2, ".*chunk").size() == 2);
      assertThatThrownBy(() -> cluster.at(2).read(0, 1)).isInstanceOf(BadInput.class);
    }
  }

  private static void fill(Cluster<LogPartition> cluster, int fromChunk, int toChunk) {
    for (int chunk = fromChunk + 1; chunk <= toChunk; chunk++) {
      logUpTo(cluster, chunk * CHUNK);
    }
  }
}
