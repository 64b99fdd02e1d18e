package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Partitions.bytes;
import static obligo.storage.Partitions.logUpTo;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import obligo.storage.raft.Peers.Call;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowHandoverTest {
  /** Four election timeouts, and a sixth of what a slowdown of 25 allows. */
  private static final Duration SLOW_APPEND = Duration.ofMillis(600);

  /** If it stepped down meanwhile, it could win the next election itself. */
  @Test
  void aStarvedLeaderStaysUntilItsHeirHasItsLastEntry(@TempDir Path root)
      throws InterruptedException {
    try (var cluster = Partitions.cluster(root).startAll()) {
      await("seat 0 leads", () -> cluster.termLed(0) > 0);
      logUpTo(cluster, 1);
      long term = cluster.termLed(0);
      var appends = new CompletableFuture<Void>();
      var isChosen = new AtomicBoolean();
      var isAsked = new AtomicBoolean();
      cluster.beforeCall =
          (from, _, call) -> {
            if (from == 0 && call == Call.STANDING && !isChosen.getAndSet(true)) {
              cluster.at(0).proposer(term).propose(bytes(2), _ -> {});
              // The answer is late enough for that command to be in its log.
              return new CompletableFuture<Boolean>()
                  .completeOnTimeout(true, 100, TimeUnit.MILLISECONDS);
            }
            isAsked.compareAndSet(false, call == Call.TAKE_OVER);
            return isChosen.get() && from == 0 && call == Call.APPEND
                ? appends
                : CompletableFuture.completedFuture(null);
          };
      cluster.slowdowns.put(0, 25);
      cluster.timesInStep.put(0, Duration.ofMillis(1));

      await("it has chosen an heir", isChosen::get);
      await(
          "it takes no more commands",
          () -> {
            cluster.at(0).proposer(term).propose(bytes(2), _ -> {});
            return cluster.termLed(0) != term;
          });
      Thread.sleep(SLOW_APPEND);
      appends.complete(null);

      await("there is a new leader", () -> cluster.termLed(cluster.leader()) > term);
      assertThat(isAsked).as("the heir was asked to take over").isTrue();
      assertThat(cluster.leader()).isNotZero();
    }
  }
}
