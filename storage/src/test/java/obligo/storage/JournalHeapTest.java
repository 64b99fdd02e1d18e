package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.events;
import static obligo.storage.Journals.send;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import obligo.model.Batch;
import obligo.storage.raft.RatisMemory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A journal is on the disk, and takes little heap however long it is. */
class JournalHeapTest {
  @TempDir Path root;

  @Test
  void aRestartedFollowerDoesNotKeepItsJournalInMemory() {
    int files = 50;
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      for (long epoch = 0; epoch < files; epoch++) {
        send(cluster, List.of(Batch.sealed(epoch, events(0, 1000))));
      }
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, files, files));
      int follower = cluster.leader() == 2 ? 1 : 2;

      cluster.kill(follower);
      cluster.start(follower);

      assertHolds(cluster, follower, files, files);
      await(
          "it has dropped what it read",
          () -> RatisMemory.cachedFiles(cluster.at(follower)) < files / 2);
    }
  }

  @Test
  void aJournalLosesNothingIfItsProcessRestartsWithAnotherHeap() {
    try (var cluster = Journals.cluster(root, 1)) {
      long end = 0;
      for (long buffers : List.of(50L << 20, 20L << 20, 50L << 20)) {
        cluster.tuning = settings -> settings.withJournalBuffers(buffers);
        cluster.startAll();
        // These take more than a small file, and less than a large one.
        for (long last = end + 5; end < last; end++) {
          send(cluster, List.of(Batch.sealed(end, events(end, 10_000))));
        }
        for (long epoch = 0; epoch < end; epoch++) {
          assertThat(Journals.view(cluster, 0).read(epoch).events())
              .isEqualTo(events(epoch, 10_000));
        }
        cluster.kill(0);
      }
    }
  }

  @Test
  void aSmallerHeapKeepsFewerEntries() {
    Settings usual = Settings.defaults("p", root);

    assertThat(usual.withJournalBuffers(1 << 30)).isEqualTo(usual);
    assertThat(usual.withJournalBuffers(50 << 20)).isEqualTo(usual);
    assertThat(usual.withJournalBuffers(20 << 20).entriesInHeap())
        .isEqualTo(usual.entriesInHeap() / 4);
  }

  @Test
  void entriesThatCannotBeTrimmedYetLeaveTheHeap() {
    int entries = 1000;
    try (var cluster = Journals.cluster(root, 1).startAll()) {
      for (long epoch = 0; epoch < entries; epoch++) {
        send(cluster, List.of(Batch.sealed(epoch, List.of())));
      }

      await("they have left", () -> RatisMemory.indexedEntries(cluster.at(0)) < entries / 2);

      cluster.kill(0);
      cluster.start(0);

      assertHolds(cluster, 0, entries, entries);
      assertThat(RatisMemory.indexedEntries(cluster.at(0))).isLessThan(entries / 2);
    }
  }
}
