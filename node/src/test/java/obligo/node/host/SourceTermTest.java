package obligo.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.node.host.SimulatedCluster.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SourceTermTest {
  private static final String TIMED =
      "'from': 'http', 'time': '/ts', 'unit': 'ms', 'lateness': '1s'";

  private final VirtualTime time = new VirtualTime(new SplittableRandom(1));

  private void sayIdle(SimulatedCluster cluster) {
    cluster.send(0, new Request("w", "", 0, time.nowMs(), false, ""), _ -> {});
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoSeatsOfOneSiteLeaveAGapOnlyIfTheyAreReplacedAtOnce(boolean isInTurn) {
    var cluster = new SimulatedCluster(time, TIMED + ", 'writers': ['w']");
    cluster.pair = List.of("one", "other");
    cluster.killAll(100);
    time.runFor(5_000);
    sayIdle(cluster);
    time.runFor(30_000);
    cluster.move("one");
    time.runFor(isInTurn ? 3_000 : 0);
    cluster.move("other");
    cluster.killAll(100);
    time.runFor(30_000);
    sayIdle(cluster);
    time.runFor(30_000);

    assertThat(cluster.sealedUntilMs()).isGreaterThan(60_000);
    assertThat(cluster.journal.batches)
        .filteredOn(it -> it.end() == Batch.End.GAP && it.through() > cluster.epochAt(20_000))
        .matches(gaps -> gaps.isEmpty() == isInTurn);
  }

  @ParameterizedTest(name = "by {0}, lowered: {1}")
  @CsvSource({"a restore, false", "lost_until, false", "a restore, true", "lost_until, true"})
  void aLostRecordThatWasDatedAheadIsInAGap(String way, boolean isMaxAheadLowered) {
    var cluster = new SimulatedCluster(time, TIMED + ", 'writers': ['w']");
    idleFor(cluster, 20);
    Runnable backup = cluster.journal.backUp();
    long aheadMs = time.nowMs() + 55_000;
    String sale = SimulatedWriter.line("sale", 1, aheadMs);
    cluster.send(cluster.leadersNumber(), new Request("w", sale, 0, 0, false, ""), _ -> {});
    time.runFor(1000);
    if (isMaxAheadLowered) {
      cluster.changeWithNoGap(TIMED + ", 'writers': ['w'], 'max_ahead': '5s'");
    }
    if (way.equals("a restore")) {
      cluster.restore(backup, 1000);
    } else {
      cluster.killAll(1000);
      backup.run();
      cluster.lostUntilMs = VirtualTime.START_MS + time.nowMs();
    }
    idleFor(cluster, 200);

    assertThat(cluster.journal.batches)
        .filteredOn(it -> it.end() == Batch.End.GAP)
        .last()
        .matches(it -> it.through() >= cluster.epochAt(aheadMs))
        .matches(it -> it.through() < cluster.epochAt(aheadMs + 15_000));
  }

  /** The first writer may have run all the while, and been cut off. */
  @Test
  void anExactWriterThatNoLeaderHasEverListedLeavesAGapWhenItIsReplaced() {
    String exact = "'from': 'http', 'time': '/ts', 'unit': 'ms', 'exact': true, 'writers': ";
    var cluster = new SimulatedCluster(time, exact + "['old']");
    cluster.killAll(5_000);
    cluster.changeWithNoGap(exact + "['new']");
    time.runFor(7_000);
    cluster.send(0, new Request("new", "", 1, 1, false, ""), _ -> {});
    time.runFor(1_000);
    cluster.send(0, new Request("new", "", 2, 8_000, false, ""), _ -> {});
    time.runFor(1_000);

    assertThat(cluster.journal.batches)
        .filteredOn(it -> it.end() == Batch.End.SEAL)
        .first()
        .matches(it -> it.epoch() > cluster.epochAt(5_000) && it.epoch() < cluster.epochAt(7_000));
  }

  @Test
  void aLateEventFromBeforeTheLostUntilOfAMachinesOwnFileMayBeARepeat() {
    var cluster = new SimulatedCluster(time, TIMED + ", 'writers': ['w']");
    time.runFor(20_000);
    cluster.lostUntilMs = VirtualTime.START_MS + time.nowMs();
    cluster.killAll(100);
    time.runFor(20_000);
    sayIdle(cluster);
    time.runFor(5_000);
    String late = SimulatedWriter.line("sale", 1, 10_000) + SimulatedWriter.line("sale", 2, 30_000);
    cluster.send(0, new Request("w", late, 0, 0, false, ""), _ -> {});
    time.runFor(5_000);
    sayIdle(cluster);
    time.runFor(5_000);

    assertThat(cluster.journal.batches.stream().flatMap(it -> it.delayed().stream()))
        .map(DelayedEvent::mayRepeat)
        .containsExactly(true, false);
  }

  @Test
  void soMayOneFromBeforeAnUpgradeThoughThatLeavesNoGap() {
    var cluster = new SimulatedCluster(time, TIMED + ", 'writers': ['w']");
    idleFor(cluster, 20);
    cluster.journal.marksRepeats = false;
    cluster.killAll(100);
    idleFor(cluster, 40);
    assertThat(cluster.sealedUntilMs()).isGreaterThan(30_000);
    assertThat(cluster.journal.batches)
        .noneMatch(it -> it.end() == Batch.End.GAP && it.through() > cluster.epochAt(20_000));

    cluster.journal.marksRepeats = true;
    cluster.killAll(100);
    idleFor(cluster, 40);
    String late = SimulatedWriter.line("sale", 1, 10_000) + SimulatedWriter.line("sale", 2, 30_000);
    cluster.send(0, new Request("w", late, 0, 0, false, ""), _ -> {});
    idleFor(cluster, 60);
    assertThat(cluster.journal.batches.stream().flatMap(it -> it.delayed().stream()))
        .map(DelayedEvent::mayRepeat)
        .containsExactly(true, false);
  }

  @Test
  void aRecordThatFitsOnlySettingsWhichTheNodeHasYetToHearOfIsNotSealedOver() {
    var cluster = new SimulatedCluster(time, TIMED + ", 'writers': ['w']");
    idleFor(cluster, 20);
    cluster.awaitsAChange = true;
    time.runFor(100);
    long epoch = cluster.epochAt(time.nowMs());
    String sale =
        SimulatedWriter.line("other", 1, time.nowMs()).replace("}", ", \"is\": \"sale\"}");
    cluster.send(cluster.leadersNumber(), new Request("w", sale, 0, 0, false, ""), _ -> {});
    idleFor(cluster, 20);
    cluster.findSalesBy("/is");
    cluster.awaitsAChange = false;
    idleFor(cluster, 40);

    assertThat(cluster.journal.batches)
        .filteredOn(it -> it.epoch() <= epoch && epoch <= it.through())
        .singleElement()
        .as("its epoch")
        .matches(it -> it.end() == Batch.End.GAP || !it.events().isEmpty());
  }

  @Test
  void aPostIsRefusedForGoodOnlyOnceItsDoubtWouldOutlastTheLeader() {
    var cluster = new SimulatedCluster(time, TIMED + ", 'writers': ['w']");
    idleFor(cluster, 20);
    long epoch = cluster.epochAt(time.nowMs());
    String bad = SimulatedWriter.line("sale", 1, time.nowMs()).replace(": 1,", ": true,");
    cluster.journal.stallFor(300);

    var answer = cluster.refuseForGood(new Request("w", bad, 0, 0, false, ""));
    time.runFor(200);
    assertThat(answer).isNotDone();
    time.runFor(200);
    assertThat(answer.getNow(null)).isInstanceOf(NodeSource.Saved.class);
    cluster.killAll(100);
    idleFor(cluster, 40);
    assertThat(cluster.journal.batches)
        .anyMatch(it -> it.end() == Batch.End.GAP && it.epoch() == epoch);
  }

  private void idleFor(SimulatedCluster cluster, int seconds) {
    for (int i = 0; i < seconds; i++) {
      time.runFor(1_000);
      sayIdle(cluster);
    }
  }

  @Test
  void anIdleSourceOfAnyIsOnTimeAfterAStopWithNoReboot() {
    var cluster = new SimulatedCluster(time, TIMED + ", 'writers': 'any'");
    time.runFor(5_000);
    sayIdle(cluster);
    time.runFor(20_000);
    cluster.killAll(300_000);
    time.runFor(400_000);

    assertThat(cluster.sealedUntilMs()).isGreaterThan(time.nowMs() - 2_000);
  }
}
