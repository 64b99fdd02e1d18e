package obligo.storage;

import static obligo.storage.Cluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import obligo.storage.raft.Peers.Call;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShortOfDiskTest {
  @TempDir Path root;

  /** Only seat 0 can be elected, and it gets no pulse, without which it hands nothing over. */
  @Test
  void aLeaderThatIsShortHasEventsRefusedOnlyIfTheOtherTwoCannotTakeOver() {
    try (var cluster = Partitions.cluster(root)) {
      cluster.tuning = it -> it.process().equals("p0") ? it.withReserveBytes(Long.MAX_VALUE) : it;
      cluster.beforeCall =
          (from, _, call) ->
              call == (from == 0 ? Call.PULSE : Call.VOTE)
                  ? CompletableFuture.failedFuture(new IOException("it is lost"))
                  : CompletableFuture.completedFuture(null);
      Partitions.logUpTo(cluster.startAll(), 1);

      await("it is not short", () -> cluster.termLed(0) > 0 && !cluster.at(0).isShortOfDisk());
      cluster.kill(2);
      await("it is short", () -> cluster.termLed(0) > 0 && cluster.at(0).isShortOfDisk());
    }
  }
}
