package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.epoch;
import static obligo.storage.Journals.feed;
import static obligo.storage.Journals.position;
import static obligo.storage.Journals.savedUpTo;
import static obligo.storage.Journals.send;
import static obligo.storage.Journals.view;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import obligo.model.Batch;
import obligo.storage.raft.RatisMemory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A journal that is not trimmed, so that most of its entries are in sealed files. */
class LongJournalTest {
  private static final int EPOCHS = 400;

  @TempDir Path root;

  @Test
  void aFollowerThatWasAwayAndOneThatLostItsDiskCatchUpFromSealedFiles() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 5);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 5));
      cluster.cutOff(2);
      feed(cluster, 5, EPOCHS);
      awaitSealed(cluster, 0);
      awaitSealed(cluster, 1);

      cluster.revive(2);
      assertHolds(cluster, 2, 0, EPOCHS);
      awaitSealed(cluster, 2);
      cluster.kill(0);
      cluster.wipe(0);
      cluster.start(0);

      assertHolds(cluster, 0, 0, EPOCHS);
      awaitSealed(cluster, 0);
    }
  }

  @Test
  void aRestartFindsTheCheckpointAndTheEpochsAndJudgesWhatIsSentAgain() {
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      feed(cluster, 0, 5);
      JournalTest.saveCheckpoint(cluster, new byte[600_000]);
      feed(cluster, 5, EPOCHS);
      awaitSealed(cluster, 0);

      cluster.kill(0);
      cluster.start(0);

      assertHolds(cluster, 0, 0, EPOCHS);
      assertThat(view(cluster, 0).checkpoint().orElseThrow()).hasSize(600_000);
      assertThat(send(cluster, List.of(epoch(3)))).isEqualTo(savedUpTo(EPOCHS));
      assertThat(send(cluster, List.of(Batch.sealed(3, List.of()))))
          .isInstanceOf(Outcome.Refused.class);
    }
  }

  @Test
  void sealedFilesGoWhenTheirEpochsAreReleased() {
    try (var cluster = sealedAndStopped()) {
      List<Path> sealed = sealedFiles(cluster);
      cluster.start(0);
      assertHolds(cluster, 0, EPOCHS, EPOCHS);

      view(cluster, cluster.leader()).releaseBefore(100);
      feed(cluster, EPOCHS, EPOCHS + 1);

      await("the oldest has gone", () -> !Files.exists(sealed.getFirst()));
      cluster.kill(0);
      cluster.start(0);
      assertHolds(cluster, 0, 100, EPOCHS + 1);
      assertThat(view(cluster, 0).first()).isEqualTo(100);
      assertThat(sealed.getLast()).exists();
    }
  }

  @Test
  void aPowerCutInTheMiddleOfSealingLosesNothing() throws IOException {
    try (var cluster = sealedAndStopped()) {
      Path ratis = cluster.files(0, "raft-meta").getFirst().resolveSibling("");
      List<Path> sealed = sealedFiles(cluster);
      // Ratis has yet to purge the third and the later ones, and the fourth's link was lost.
      for (Path file : sealed.subList(2, sealed.size())) {
        if (!Files.exists(ratis.resolve(file.getFileName()))) {
          Files.copy(file, ratis.resolve(file.getFileName()));
        }
      }
      Files.delete(sealed.get(3));

      cluster.start(0);

      assertHolds(cluster, 0, 0, EPOCHS);
      awaitSealed(cluster, 0);
      assertThat(cluster.disk(0).resolve("journal-7/damaged")).doesNotExist();
    }
  }

  @Test
  void aLoneReplicaThatReadsADamagedSealedFileKeepsWhatComesBeforeIt() throws IOException {
    try (var cluster = sealedAndStopped()) {
      Path third = sealedFiles(cluster).get(2);
      cluster.start(0);
      assertHolds(cluster, 0, EPOCHS, EPOCHS);

      Cluster.flipByte(third, 2000);

      assertThatThrownBy(() -> assertHolds(cluster, 0, 0, EPOCHS))
          .isInstanceOf(UncheckedIOException.class);
      await("it has started again", () -> !Files.exists(third));
      long kept = ((Outcome.Saved) position(cluster)).next().epoch();
      assertThat(kept).isBetween(20L, 60L);
      feed(cluster, kept, EPOCHS);
      assertHolds(cluster, 0, 0, EPOCHS);
    }
  }

  private Cluster<Journal> sealedAndStopped() {
    var cluster = Journals.cluster(root, 1).startAll();
    feed(cluster, 0, EPOCHS);
    awaitSealed(cluster, 0);
    cluster.kill(0);
    return cluster;
  }

  private static void awaitSealed(Cluster<Journal> cluster, int seat) {
    await(
        "seat " + seat + " has sealed most entries",
        () -> RatisMemory.indexedEntries(cluster.at(seat)) < EPOCHS / 2);
  }

  private static List<Path> sealedFiles(Cluster<Journal> cluster) {
    return cluster.files(0, "log_.*").stream()
        .filter(file -> file.resolveSibling("").endsWith("sealed"))
        .sorted(
            Comparator.comparingInt(
                file -> Integer.parseInt(file.toString().replaceAll(".*-", ""))))
        .toList();
  }
}
