package obligo.storage;

import static obligo.storage.Cluster.await;
import static obligo.storage.Journals.assertHolds;
import static obligo.storage.Journals.feed;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import obligo.storage.ReplicaStatus.Phase;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One replica has been away for long enough that the other two have pledged to do without it. */
class LongAbsenceTest {
  private static final Duration UNTIL_PLEDGED = Duration.ofSeconds(15);

  @TempDir Path root;

  /** So every start is like a reboot, and only a pledge can stand for an absent seat. */
  private Cluster<Journal> startWithoutFloors() {
    var cluster = Journals.cluster(root, 3);
    cluster.haveSharedMemory = false;
    return cluster.startAll();
  }

  @Test
  void theOtherTwoRestartInTurnAndOneOfThemWithAnOldDisk() throws Exception {
    try (var cluster = startWithoutFloors()) {
      feed(cluster, 0, 3);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 3));
      cluster.kill(2);
      Thread.sleep(UNTIL_PLEDGED);

      cluster.kill(1);
      cluster.backUp(1);
      cluster.start(1);
      feed(cluster, 3, 6);
      Thread.sleep(UNTIL_PLEDGED.dividedBy(3));
      cluster.kill(0);
      cluster.start(0);
      feed(cluster, 6, 9);
      Thread.sleep(UNTIL_PLEDGED.dividedBy(3));
      cluster.kill(1);
      cluster.rollBack(1);
      cluster.start(1);
      feed(cluster, 9, 12);

      cluster.start(2);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 12));
    }
  }

  @Test
  void onceItIsBackNoPledgeOpensTheGate() throws Exception {
    try (var cluster = startWithoutFloors()) {
      feed(cluster, 0, 3);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 3));
      cluster.kill(2);
      Thread.sleep(UNTIL_PLEDGED);
      cluster.start(2);
      assertHolds(cluster, 2, 0, 3);
      Thread.sleep(UNTIL_PLEDGED.dividedBy(3));
      cluster.cutOff(0);
      feed(cluster, 3, 6);

      cluster.kill(2);
      cluster.kill(1);
      cluster.wipe(1);
      cluster.revive(0);
      cluster.start(1);
      Thread.sleep(UNTIL_PLEDGED.dividedBy(3));

      assertThat(cluster.at(1).status().phase()).isEqualTo(Phase.AT_GATE);
      cluster.start(2);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 6));
    }
  }

  @Test
  void oneThatIsBackButSlowToAnswerIsReleasedSoTheWitnessMayDie() throws Exception {
    try (var cluster = startWithoutFloors()) {
      feed(cluster, 0, 3);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 3));
      cluster.cutOff(2);
      Thread.sleep(UNTIL_PLEDGED);
      cluster.busy.add(2);
      cluster.revive(2);
      Thread.sleep(UNTIL_PLEDGED.dividedBy(5));
      cluster.kill(0);
      cluster.busy.clear();

      feed(cluster, 3, 6);
      assertHolds(cluster, 2, 0, 6);
    }
  }

  @Test
  void ifTheWitnessDiesMeanwhileTheOperatorIsToldAndCanEndTheWait() throws Exception {
    try (var cluster = startWithoutFloors()) {
      feed(cluster, 0, 3);
      cluster.seats().forEach(seat -> assertHolds(cluster, seat, 0, 3));
      cluster.cutOff(2);
      Thread.sleep(UNTIL_PLEDGED);
      cluster.kill(0);
      cluster.revive(2);

      await(
          "it says why",
          () -> cluster.at(1).whyHalted().orElse("").contains("only once p0 answers"));
      cluster.store(1).giveUpOn("p0");
      feed(cluster, 3, 6);
      assertHolds(cluster, 2, 0, 6);
    }
  }
}
