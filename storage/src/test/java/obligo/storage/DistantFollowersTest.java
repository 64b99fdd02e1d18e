package obligo.storage;

import static obligo.storage.Cluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The replicas are so far apart that entries come faster than replies. */
class DistantFollowersTest {
  private final AtomicLong proposed = new AtomicLong();

  @TempDir Path root;

  @Test
  void anEntryDoesNotWaitForTheReplyToTheOneBeforeAndNoneIsLostIfTheyOvertakeEachOther() {
    try (var cluster = Partitions.cluster(root)) {
      cluster.delayMs = () -> 60;
      cluster.startAll();
      proposeUntil(cluster, "appends overlap", () -> cluster.mostAppendsAtOnce.get() > 2);

      var calls = new AtomicLong();
      cluster.delayMs = () -> calls.incrementAndGet() % 7 == 0 ? 100 : 60;
      proposeUntil(cluster, "some have been overtaken", () -> calls.get() > 100);
      Partitions.logUpTo(cluster, proposed.get());

      cluster.seats().forEach(seat -> Partitions.assertHolds(cluster.at(seat), 0, proposed.get()));
      assertThat(cluster.at(0).whyHalted()).isEmpty();
    }
  }

  private void proposeUntil(Cluster<LogPartition> cluster, String what, BooleanSupplier isDone) {
    await(
        what,
        () -> {
          int leader = cluster.leader();
          cluster
              .at(leader)
              .proposer(cluster.termLed(leader))
              .propose(Partitions.bytes(proposed.incrementAndGet()), _ -> {});
          LockSupport.parkNanos(5_000_000);
          return isDone.getAsBoolean();
        });
  }
}
