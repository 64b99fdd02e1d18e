package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.feed;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.storage.raft.Peers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The election timeout is long, so that the order in which seats act does not rest on luck. */
class ChoiceOfHeirTest {
  private static final Duration TIMEOUT = Duration.ofMillis(1200);

  private Cluster<Journal> cluster;

  @BeforeEach
  void start(@TempDir Path root) {
    cluster = Journals.cluster(root, 3);
    cluster.tuning =
        usual ->
            new Settings(
                usual.process(),
                usual.directory(),
                usual.journalEpochs(),
                usual.verdictBytes(),
                usual.verdictExpiry(),
                usual.reserveBytes(),
                TIMEOUT,
                1 << 20);
    cluster.startAll();
    await("seat 0 leads", () -> cluster.termLed(0) > 0);
    feed(cluster, 0, 2);
    await(
        "all are level",
        () ->
            cluster.seats().stream().map(it -> cluster.at(it).status().applied()).distinct().count()
                == 1);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aFollowerThatIsStarvedLeavesTheElectionToOneWithRoom() {
    var pulses = new AtomicInteger();
    cluster.beforeCall =
        (from, to, call) ->
            CompletableFuture.completedFuture(
                pulses.addAndGet(from == 1 && to == 2 && call == Peers.Call.PULSE ? 1 : 0));
    cluster.slowdowns.put(1, 9);
    await("they have told each other", () -> pulses.get() >= 2);

    cluster.cutOff(0);

    assertThat(cluster.leader()).isEqualTo(2);
  }

  @Test
  void aSeatThatWakesFromAPauseIsNotHandedTheLeadAtOnce() throws InterruptedException {
    // With that, no call to it times out during the pause.
    cluster.slowdowns.put(2, 25);
    var pause = cluster.stall(0, /* hasPulse= */ false);
    await("another leads", () -> cluster.termLed(1) + cluster.termLed(2) > 0);
    Thread.sleep(TIMEOUT.multipliedBy(9));
    pause.complete(null);
    await("it has stepped down", () -> cluster.termLed(0) == 0);
    long wokeNanos = System.nanoTime();

    await("it leads again", () -> cluster.termLed(0) > 0);

    assertThat(Duration.ofNanos(System.nanoTime() - wokeNanos))
        .isGreaterThan(TIMEOUT.multipliedBy(4));
  }
}
