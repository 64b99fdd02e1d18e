package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.feed;
import static obligo.storage.Journals.position;
import static obligo.storage.Journals.savedUpTo;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** More goes wrong than the one disk of three that a replica set is built for. */
class TooManyFaultsTest {
  @TempDir Path root;

  @Test
  void aLeaderMendsItsSnapshotIfThereIsNobodyToHandOverTo() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 1);
      await("seat 0 leads", () -> cluster.leader() == 0);
      assertHolds(cluster, 2, 0, 1);
      cluster.cutOff(2);
      feed(cluster, 1, 150);
      Journals.view(cluster, 0).releaseBefore(60);
      feed(cluster, 150, 151);
      await("the log is purged", () -> cluster.files(0, "log_0-.*").isEmpty());
      Cluster.flipByte(cluster.files(0, "snapshot").getFirst(), 20);

      cluster.revive(2);
      cluster.kill(1);

      assertHolds(cluster, 2, 60, 151);
      feed(cluster, 151, 152);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  @KnownBug(value = "unnoticed-journal-loss", fails = "the position")
  void aJournalWhoseCopiesAreAllLostGivesNoEarlierPosition(int seats) throws IOException {
    try (var cluster = Journals.cluster(root, seats).startAll()) {
      feed(cluster, 0, 3);
      cluster.killAll();
      for (int seat : cluster.seats()) {
        cluster.wipe(seat);
      }

      assertThat(position(cluster.startAll())).as("the position").isNotEqualTo(savedUpTo(0));
    }
  }

  @Test
  @KnownBug(value = "W43-rest", fails = "it is refused")
  void aFolderWithAFileOfAnotherHistoryIsRefused() throws IOException {
    try (var one = withOneEvent(1);
        var other = withOneEvent(2)) {
      Files.write(
          one.files(0, "log_0-.*").getFirst(),
          Files.readAllBytes(other.files(0, "log_0-.*").getFirst()));

      one.start(0);

      await("it stops or leads", () -> one.store(0).unreadable().isDone() || one.termLed(0) > 0);
      assertThat(one.store(0).unreadable()).as("it is refused").isDone();
    }
  }

  /**
   * A local journal that is stopped. Its first file has that event, and its second the next epoch.
   */
  private Cluster<Journal> withOneEvent(int number) {
    var cluster = Journals.cluster(root.resolve("history-" + number), 1).startAll();
    var _ = Journals.send(cluster, List.of(Batch.sealed(0, Journals.events(number, 1))));
    cluster.killAll();
    feed(cluster.startAll(), 1, 2);
    cluster.killAll();
    return cluster;
  }
}
