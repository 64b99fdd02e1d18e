package obligo.storage;

import static obligo.storage.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.storage.raft.Peers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The followers are so starved that their leader keeps stopping and resuming its packing. */
class ShortOfTimeTest {
  private static final int EVENTS = 50_000;

  @TempDir Path root;
  private long next;

  @Test
  void everyReplicaGetsEveryEventThroughLostCallsRestartsAndChangesOfLeader() throws IOException {
    try (var cluster = Journals.cluster(root, 3)) {
      cluster.slowdowns.put(1, 25);
      cluster.slowdowns.put(2, 25);
      cluster.startAll();
      // Packed, both copies take under 2 bytes an event.
      await("an epoch goes unpacked", () -> bytesOfAnEpoch(cluster) > 12L * EVENTS);

      var calls = new AtomicLong();
      cluster.beforeCall =
          (_, _, call) ->
              call == Peers.Call.APPEND && calls.incrementAndGet() % 7 == 0
                  ? CompletableFuture.failedFuture(new IOException("the call was lost"))
                  : CompletableFuture.completedFuture(null);
      for (int seat : List.of(2, 0, 1)) {
        cluster.kill(seat);
        feed(cluster, 3);
        if (seat == 1) {
          cluster.wipe(seat);
        }
        cluster.revive(seat);
        feed(cluster, 3);
        assertHolds(cluster, seat);
      }

      cluster.seats().forEach(seat -> assertHolds(cluster, seat));
    }
  }

  private long bytesOfAnEpoch(Cluster<Journal> cluster) {
    long before = cluster.bytes.get();
    feed(cluster, 1);
    return cluster.bytes.get() - before;
  }

  private void feed(Cluster<Journal> cluster, int epochs) {
    for (int i = 0; i < epochs; i++) {
      assertThat(Journals.send(cluster, List.of(epoch(next++))))
          .isEqualTo(Journals.savedUpTo(next));
    }
  }

  private void assertHolds(Cluster<Journal> cluster, int seat) {
    await(
        "seat " + seat + " has caught up",
        () -> cluster.at(seat).status().serving() && Journals.view(cluster, seat).next() == next);
    SavedEpochs saved = Journals.view(cluster, seat);
    for (long epoch = 0; epoch < next; epoch++) {
      assertThat(saved.read(epoch)).isEqualTo(epoch(epoch));
    }
  }

  /** It takes two entries. */
  private static Batch epoch(long epoch) {
    long first = (1L << 55) + epoch * EVENTS;
    return Batch.sealed(
        epoch,
        LongStream.range(first, first + EVENTS)
            .mapToObj(n -> new Event(0, new long[] {n}, Event.NO_TEXTS))
            .toList());
  }
}
