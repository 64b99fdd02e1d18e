package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.feed;
import static obligo.storage.Journals.position;
import static obligo.storage.Journals.savedUpTo;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import obligo.golden.KnownBug;
import obligo.storage.ReplicaStatus.Phase;
import obligo.storage.raft.RecoveryBarrier;
import obligo.storage.raft.Standing;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryBarrierTest {
  @TempDir Path root;

  @Test
  void whatTwoSavedSurvivesWhenOneOfThemReturnsWithAnOldDisk() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      rollBackOneOfTheTwoThatSaved(cluster);
      awaitPhase(cluster, 1, Phase.AT_GATE);
      awaitPhase(cluster, 2, Phase.AT_GATE);
      assertThat(cluster.at(1).position().join()).isInstanceOf(Outcome.Unavailable.class);
      cluster.start(0);
      assertThat(position(cluster)).isEqualTo(savedUpTo(6));
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 6));
    }
  }

  @Test
  void withoutTheBarrierItIsLost() throws IOException {
    try (var cluster = Journals.cluster(root, 3)) {
      cluster.barriers = _ -> new RecoveryBarrier(List.of());
      rollBackOneOfTheTwoThatSaved(cluster.startAll());
      assertThat(position(cluster)).isEqualTo(savedUpTo(3));
    }
  }

  @Test
  @KnownBug(value = "give-up-on-dead", fails = "all that was saved")
  void itSurvivesIfTheOtherOfTheTwoIsGivenUp() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      rollBackOneOfTheTwoThatSaved(cluster);
      List.of(1, 2).forEach(seat -> cluster.store(seat).giveUpOn("p0"));
      assertThat(position(cluster)).as("all that was saved").isEqualTo(savedUpTo(6));
    }
  }

  @Test
  @KnownBug(value = "two-bad-disks", fails = "all that was saved")
  void orIfThatLosesItsDiskToo() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      rollBackOneOfTheTwoThatSaved(cluster);
      cluster.wipe(0);
      cluster.start(0);
      assertThat(position(cluster)).as("all that was saved").isEqualTo(savedUpTo(6));
    }
  }

  @Test
  void aReplicaDoesNotLeaveWhileOnlyOneOtherHasWhatItSaved() throws Exception {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 3);
      cluster.cutOff(2);
      feed(cluster, 3, 6);

      assertThat(cluster.store(0).depart(Duration.ofSeconds(1))).isFalse();

      feed(cluster, 6, 9);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void whatAMovedReplicaSavedSurvivesABadDiskAtEitherOther(int bad) throws Exception {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 3);
      cluster.cutOff(2);
      feed(cluster, 3, 6);
      cluster.revive(2);
      assertThat(cluster.store(0).depart(Cluster.PATIENCE)).isTrue();
      feed(cluster, 6, 9);
      // It helps with no commit, which would be on one disk once it has gone.
      int follower = 3 - cluster.leader();
      cluster.cutOff(follower);
      Outcome alone = cluster.at(3 - follower).append(List.of(Journals.epoch(9))).join();
      assertThat(alone).isNotInstanceOf(Outcome.Saved.class);

      cluster.killAll();
      cluster.wipe(0);
      cluster.wipe(bad);

      feed(cluster.startAll(), 9, 10);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 10));
    }
  }

  /** Leaves seat 0 down, as the only one with epochs 3 to 5. */
  private static void rollBackOneOfTheTwoThatSaved(Cluster<Journal> cluster) throws IOException {
    feed(cluster, 0, 3);
    cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 3));
    cluster.kill(1);
    cluster.backUp(1);
    cluster.start(1);
    assertHolds(cluster, 1, 0, 3);
    cluster.kill(2);
    feed(cluster, 3, 6);
    cluster.killAll();
    cluster.rollBack(1);
    cluster.start(1);
    cluster.start(2);
  }

  @Test
  void aLeaderSendsAgainWhatAFollowerAcknowledgedAndThenLost() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 10);
      int follower = (cluster.leader() + 1) % 3;
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 10));
      cluster.kill(follower);
      cluster.wipe(follower);
      cluster.start(follower);
      assertHolds(cluster, follower, 0, 10);
    }
  }

  @Test
  void withOneDeadAndOneRebootedTheGroupWaitsForTheOperatorOrAReplacement() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 3);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 3));
      cluster.kill(0);
      cluster.cutPower(1);
      cluster.start(1);
      awaitPhase(cluster, 1, Phase.AT_GATE);
      cluster.store(1).giveUpOn("p0");
      feed(cluster, 3, 6);

      cluster.cutPower(1);
      cluster.start(1);
      awaitPhase(cluster, 1, Phase.AT_GATE);
      cluster.wipe(0);
      cluster.start(0);
      feed(cluster, 6, 9);
      assertHolds(cluster, 0, 0, 9);
    }
  }

  @Test
  @KnownBug(value = "P6-reboot", fails = "it has passed the gate")
  void withOneDeadARebootOfASecondDoesNotHaltTheGroup() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 3);
      cluster.kill(2);
      feed(cluster, 3, 6);

      cluster.cutPower(1);
      cluster.start(1);

      long enough = System.nanoTime() + Duration.ofSeconds(5).toNanos();
      await(
          "it has had time", () -> cluster.at(1).status().serving() || System.nanoTime() > enough);
      assertThat(cluster.at(1).status().serving()).as("it has passed the gate").isTrue();
      feed(cluster, 6, 9);
    }
  }

  @Test
  void logsTornAtAllThreeAtOnceLoseOnlyWhatIsTorn() throws IOException {
    try (var cluster = Journals.cluster(root, 3).startAll()) {
      feed(cluster, 0, 5);
      cluster.killAll();
      for (int seat : cluster.seats()) {
        for (Path open : cluster.files(seat, "log_inprogress.*")) {
          byte[] halfAnEntry = {40, 8, 1, 16};
          Files.write(open, halfAnEntry, StandardOpenOption.APPEND);
          Files.write(open, new byte[200], StandardOpenOption.APPEND);
        }
      }
      assertThat(position(cluster.startAll())).isEqualTo(savedUpTo(5));
    }
  }

  @Test
  void theHigherOfTheTwoAnswersIsTheFloor() {
    RecoveryBarrier barrier = new RecoveryBarrier(List.of(1, 2));
    TermIndex last = TermIndex.valueOf(4, 10);
    barrier.heard(1, new Standing(4, last, Phase.FOLLOWING, 10, true));
    assertThat(barrier.mayFollow(9)).isFalse();
    assertThat(barrier.mayBack(9, last, true)).isFalse();
    barrier.heard(2, new Standing(5, TermIndex.valueOf(3, 20), Phase.FOLLOWING, 8, true));
    assertThat(barrier.mayFollow(4)).isFalse();
    assertThat(barrier.mayFollow(5)).isTrue();
    assertThat(barrier.mayBack(5, last, false)).isFalse();
    assertThat(barrier.mayBack(6, last, false)).isTrue();
    assertThat(barrier.mayBack(6, TermIndex.valueOf(4, 9), false)).isFalse();
  }

  private static void awaitPhase(Cluster<Journal> cluster, int seat, Phase phase) {
    await("seat " + seat + " is " + phase, () -> cluster.at(seat).status().phase() == phase);
  }
}
