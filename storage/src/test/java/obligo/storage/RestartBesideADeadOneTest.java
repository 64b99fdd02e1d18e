package obligo.storage;

import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.feed;
import static obligo.storage.Journals.position;
import static obligo.storage.Journals.savedUpTo;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import obligo.storage.ReplicaStatus.Phase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a replica's floor in its machine's memory allows, and what it must not. */
class RestartBesideADeadOneTest {
  /** Twice as long as a replica waits for both others before it goes by its floor. */
  private static final Duration CHANCE_TO_GO_ON = Duration.ofSeconds(4);

  @TempDir Path root;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSecondRestartsAtOnceAndAgain(int second) {
    try (var cluster = startWithThreeEpochs()) {
      cluster.kill(2);
      for (int next = 3; next < 9; next += 3) {
        feed(cluster, next, next + 3);
        cluster.kill(second);
        cluster.start(second);
      }
      feed(cluster, 9, 10);
      cluster.start(2);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 10));
    }
  }

  @Test
  void bothOthersRestartTogether() {
    try (var cluster = startWithThreeEpochs()) {
      cluster.kill(2);
      feed(cluster, 3, 6);
      cluster.killAll();
      cluster.start(1);
      cluster.start(2);

      feed(cluster, 6, 9);
      assertHolds(cluster, 2, 0, 9);
    }
  }

  @Test
  void oneDiesWhileAnotherHasBeenCutOffForFifteenSeconds() throws Exception {
    try (var cluster = startWithThreeEpochs()) {
      cluster.cutOff(2);
      Thread.sleep(Duration.ofSeconds(15));
      cluster.kill(0);
      cluster.revive(2);

      feed(cluster, 3, 6);
    }
  }

  @Test
  void aWitnessThatHasRebootedVouchesAgain() throws Exception {
    try (var cluster = startWithThreeEpochs()) {
      cluster.cutPower(2);
      cluster.start(2);
      feed(cluster, 3, 6);
      assertHolds(cluster, 2, 0, 6);
      // This start cannot end before seat 1 has had several rounds in which to renew its ticket.
      cluster.kill(0);
      cluster.start(0);
      feed(cluster, 6, 9);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 9));

      cluster.kill(0);
      cluster.kill(1);
      cluster.start(1);
      feed(cluster, 9, 12);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldDiskFromTheSameRunWaitsForWhatOnlyTheDeadOneHas(boolean wasLeader) throws Exception {
    try (var cluster = startWithThreeEpochs()) {
      cluster.backUp(0);
      cluster.backUp(1);
      cluster.cutOff(2);
      feed(cluster, 3, 6);
      int old = wasLeader ? cluster.leader() : 1 - cluster.leader();
      cluster.killAll();
      cluster.rollBack(old);

      assertWaitsFor(cluster, 1 - old, old);
    }
  }

  @Test
  void soDoesOneThatComesBackToAMachineWhereItRanBefore() throws Exception {
    try (var cluster = startWithThreeEpochs()) {
      cluster.kill(1);
      cluster.backUp(1);
      cluster.machines.put(1, "another");
      cluster.start(1);
      assertHolds(cluster, 1, 0, 3);
      cluster.cutOff(2);
      feed(cluster, 3, 6);
      cluster.killAll();
      cluster.rollBack(1);
      cluster.machines.clear();

      assertWaitsFor(cluster, 0, 1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void evenIfItsWitnessKeptNoFloorMeanwhileEither(boolean byAnEarlierRelease) throws Exception {
    try (var cluster = startWithThreeEpochs()) {
      cluster.killAll();
      cluster.backUp(1);
      Path lock = cluster.disk(2).resolve(Store.LOCK);
      byte[] marked = Files.readAllBytes(lock);
      cluster.seats().forEach(seat -> cluster.machines.put(seat, "another-" + seat));
      cluster.startAll();
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 3));
      cluster.cutOff(2);
      feed(cluster, 3, 6);
      cluster.killAll();
      if (byAnEarlierRelease) {
        // It writes no mark, but its probe of the disk writes at least one zero.
        marked[0] = 0;
        Files.write(lock, marked);
      }
      cluster.rollBack(1);
      cluster.machines.clear();

      assertWaitsFor(cluster, 0, 1);
    }
  }

  @Test
  void floorsHoldNobodyUpWhenAllThreeDisksArePutBack() throws IOException {
    try (var cluster = startWithThreeEpochs()) {
      for (int seat : cluster.seats()) {
        cluster.backUp(seat);
      }
      feed(cluster, 3, 6);
      cluster.killAll();
      for (int seat : cluster.seats()) {
        cluster.rollBack(seat);
      }

      assertThat(position(cluster.startAll())).isEqualTo(savedUpTo(3));
      feed(cluster, 3, 4);
      cluster.kill(0);
      cluster.kill(1);
      cluster.start(1);
      feed(cluster, 4, 5);
    }
  }

  private Cluster<Journal> startWithThreeEpochs() {
    var cluster = Journals.cluster(root, 3).startAll();
    feed(cluster, 0, 3);
    cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 3));
    return cluster;
  }

  /** Only the dead one has epochs 3 to 5. */
  private static void assertWaitsFor(Cluster<Journal> cluster, int dead, int old)
      throws InterruptedException {
    List.of(old, 2).forEach(cluster::start);
    Thread.sleep(CHANCE_TO_GO_ON);
    assertThat(cluster.at(old).status().phase()).isEqualTo(Phase.AT_GATE);

    cluster.start(dead);
    assertThat(position(cluster)).isEqualTo(savedUpTo(6));
  }
}
