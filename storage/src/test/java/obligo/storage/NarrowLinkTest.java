package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Partitions.assertHolds;
import static obligo.storage.Partitions.logUpTo;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import obligo.storage.raft.Peers;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One message takes longer on its link than a call, a follower or a leader otherwise waits. */
class NarrowLinkTest {
  private static final int LONG_MESSAGE_BYTES = 200_000;

  private final NarrowLinks links = new NarrowLinks(LONG_MESSAGE_BYTES / 4);
  private Cluster<LogPartition> cluster;
  private long term;

  @BeforeEach
  void start(@TempDir Path root) {
    cluster = Partitions.cluster(root);
    cluster.tuning =
        usual ->
            new Settings(
                usual.process(),
                usual.directory(),
                usual.journalEpochs(),
                usual.verdictBytes(),
                usual.verdictExpiry(),
                usual.reserveBytes(),
                Duration.ofMillis(600),
                1 << 20);
    cluster.links = links;
    logUpTo(cluster.startAll(), 1);
    cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, 1));
    await("seat 0 leads", () -> cluster.leader() == 0);
    term = cluster.termLed(0);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aLongCommandIsSentOnceAndDeposesNobody() {
    var logged = new CompletableFuture<byte[]>();

    cluster.at(0).proposer(term).propose(incompressibleCommand(2), logged::complete);

    await("it is logged, or given up", () -> logged.isDone() || cluster.termLed(0) != term);
    assertThat(cluster.termLed(0)).isEqualTo(term);
    cluster.seats().forEach(seat -> assertHolds(cluster.at(seat), 0, 2));
    assertThat(cluster.bytes.get()).isLessThan(3 * LONG_MESSAGE_BYTES);
  }

  @Test
  void norDoesTheMessageOfAnotherGroupInEitherDirection() {
    CompletableFuture.allOf(
            links.carry(0, 1, new byte[LONG_MESSAGE_BYTES]),
            links.carry(2, 0, new byte[LONG_MESSAGE_BYTES]))
        .join();

    logUpTo(cluster, 2);

    assertThat(cluster.termLed(0)).isEqualTo(term);
  }

  /** Their answers take the room that a follower needs in order to catch up. */
  @Test
  void pulsesDoNotPileUpBehindALongMessage() {
    var pulses = new AtomicInteger();
    cluster.beforeCall =
        (from, to, call) -> {
          pulses.addAndGet(from == 1 && to == 0 && call == Peers.Call.PULSE ? 1 : 0);
          return CompletableFuture.completedFuture(null);
        };

    var _ = links.carry(0, 1, new byte[3 * LONG_MESSAGE_BYTES / 2]).join();

    assertThat(pulses).hasValueLessThan(40);
  }

  @Test
  void aLeaderThatSendsNoEntriesIsReplacedThoughItsLinksAreNeverStill() {
    cluster.beforeCall =
        (from, _, call) ->
            from == 0 && call == Peers.Call.APPEND
                ? new CompletableFuture<Void>()
                : CompletableFuture.completedFuture(null);

    await(
        "another leads",
        () -> {
          var _ = links.carry(0, 1, new byte[1_000]);
          var _ = links.carry(0, 2, new byte[1_000]).join();
          return cluster.termLed(1) > 0 || cluster.termLed(2) > 0;
        });
  }

  private static byte[] incompressibleCommand(long end) {
    byte[] command = new byte[LONG_MESSAGE_BYTES];
    new Random(1).nextBytes(command);
    return ByteBuffer.wrap(command).putLong(end).array();
  }
}
