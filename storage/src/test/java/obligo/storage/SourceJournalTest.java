package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.epoch;
import static obligo.storage.Journals.view;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import obligo.model.DelayedEvent;
import obligo.storage.SourceJournal.Extent;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SourceJournalTest {
  private static final long FAR = 1_000_000;

  @TempDir Path root;
  private long next;

  @Test
  void aPostIsKeptWhileItsStampOrItsEpochsAreNeededAndReachesAnEmptyReplica() throws IOException {
    var late = List.of(new DelayedEvent(100, FAR, null));
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      // Another seat would hand the lead back in the middle of a save, and these are not retried.
      await("the first seat leads", () -> cluster.leader() == 0);
      assertThat(Journals.position(cluster)).isEqualTo(Journals.savedUpTo(0));
      sealUntil(cluster, 0, () -> next == 60);
      assertThat(Journals.position(cluster)).isEqualTo(Journals.savedUpTo(60));
      source(cluster).savePost(new Extent(60, 60, 5), new byte[] {1}, List.of()).join();
      sealUntil(cluster, 5, () -> next == 120);
      source(cluster).savePost(new Extent(FAR, FAR, 6), new byte[3 << 20], late).join();
      sealUntil(cluster, 5, () -> next >= 250 && view(cluster, 1).first() > 40);

      cluster.kill(0);
      cluster.wipe(0);
      cluster.start(0);
      await("the empty replica leads", () -> cluster.leader() == 0);
      assertHolds(cluster, 0, 60, next);
      assertThat(lengthsOfPosts(cluster)).containsExactly(1, 3 << 20);
      assertThat(source(cluster).position().orElseThrow()).containsExactly((byte) (next - 1));

      sealUntil(cluster, 7, () -> view(cluster, 0).first() > 60);
      assertThat(view(cluster, 0).first()).isEqualTo(120);
      cluster.killAll();
      cluster.startAll();
      assertThat(lengthsOfPosts(cluster)).containsExactly(3 << 20);
      assertThat(view(cluster, cluster.leader()).unsealedAfter(0)).isEqualTo(late);
    }
  }

  private void sealUntil(Cluster<Journal> cluster, long keepFromStamp, BooleanSupplier done) {
    while (!done.getAsBoolean()) {
      view(cluster, cluster.leader()).releaseBefore(next);
      source(cluster)
          .saveSeal(List.of(epoch(next)), keepFromStamp, new byte[] {(byte) next})
          .join();
      next++;
    }
  }

  private static List<Integer> lengthsOfPosts(Cluster<Journal> cluster) throws IOException {
    List<Integer> lengths = new ArrayList<>();
    source(cluster).readAll(post -> lengths.add(post.length));
    return lengths;
  }

  private static SourceJournal source(Cluster<Journal> cluster) {
    return cluster.at(cluster.leader()).forSource().orElseThrow();
  }
}
