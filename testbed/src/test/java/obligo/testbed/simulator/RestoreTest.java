package obligo.testbed.simulator;

import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.model.Verdict.UNDECIDED;
import static obligo.testbed.simulator.RestorableCluster.BANK;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.backtest.Conditions;
import obligo.backtest.MemoryPartition;
import obligo.control.Proposal;
import obligo.engine.Monitor;
import obligo.engine.Tuning;
import obligo.golden.KnownBug;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.testbed.simulator.RestorableCluster.Copy;
import obligo.testbed.simulator.RestorableCluster.Logged;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Partitions of the verdict log, or the control log, are put back from a copy, and the rest is not.
 * Each test is named for what is put back. That must halt, say so, and log nothing more.
 */
class RestoreTest {
  private static final Tuning OFTEN_CHECKPOINTS = new Tuning(100, Tuning.ADAPTIVE, 20);
  private static final String AT_THE_BANK =
      "rule own on p: paid at bank expect paid(id == p.id) at here\n";
  private static final String NOT_REFUNDED =
      "rule kept on s: sale(id < 3) at tills expect always[0,1000] not refund(id == s.id) at bank\n";

  @Test
  void allPartitionsFromBeforeAVersionThatIsInForce() {
    var cluster = started(paidWithin(2));
    Copy[] log = cluster.copyTheLog();
    cluster.change(paidWithin(1));
    cluster.trade(80);
    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void allPartitionsFromBeforeAVersionThatHasYetToStart() {
    var cluster = started(paidWithin(2));
    Copy[] log = cluster.copyTheLog();
    cluster.change(paidWithin(1));
    cluster.rest();
    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, BANK})
  void allPartitionsWhileANodeSleeps(int node) {
    var cluster = started(paidWithin(2));
    Copy[] log = cluster.copyTheLog();
    cluster.change(paidWithin(1).replace("paid(id", "refund(id"));
    cluster.rest();
    cluster.virtual.leader(node).orElseThrow().pause(15_000);
    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void allPartitionsWhileCheckpointsHoldResidualsOfALaterVersion() {
    var cluster = started(paidWithin(2));
    Copy[] log = cluster.copyTheLog();
    cluster.change(
        paidWithin(2)
            .replace("eventually[0,2]", "not refund at bank until[0,900]")
            .replace("paid(id", "refund(id"));
    cluster.trade(700);
    cluster.restore(log);
    for (int node = 0; node <= BANK; node++) {
      cluster.virtual.leader(node).orElseThrow().stop();
    }

    assertHalts(cluster, log);
  }

  @Test
  void allPartitionsWithAnInstanceOpenThatACheckpointHasAsDecided() {
    var cluster = new RestorableCluster(paidWithin(2) + NOT_REFUNDED);
    cluster.trade(1);
    cluster.rest();
    Copy[] log = cluster.copyTheLog();
    cluster.trade(700);

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void allPartitionsWhileNodesHaveNothingMoreToSay() {
    var cluster = started(paidWithin(2));
    Copy[] log = cluster.copyTheLog();
    cluster.trade(20);
    cluster.rest();

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void allPartitionsWhileSuchANodeIsPaused() {
    var cluster = started(paidWithin(2));
    Copy[] log = cluster.copyTheLog();
    cluster.trade(20);
    cluster.rest();
    cluster.virtual.leader(1).orElseThrow().pause(60_000);

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePartitionFromBeforeTwoVersionsWhileAllMonitorsRestart(int partition) {
    var cluster = started(paidWithin(2));
    Copy copy = cluster.copy(partition);
    cluster.change(paidWithin(3));
    cluster.trade(70);
    cluster.change(paidWithin(1));
    cluster.trade(70);

    cluster.restore(copy);
    cluster.restartAll();

    assertHalts(cluster, copy);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePartitionWithItsMemory(int partition) {
    var cluster = started(paidWithin(2));
    Copy copy = cluster.copy(partition);
    cluster.change(paidWithin(1));
    cluster.trade(70);

    cluster.restore(MemoryPartition::restoreWithMemory, copy);

    assertHalts(cluster, copy);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePartitionWithItsMemoryWhileItsNodesRestart(int partition) {
    var cluster = started(paidWithin(2));
    Copy copy = cluster.copy(partition);
    cluster.change(paidWithin(1));
    cluster.trade(70);

    List<Integer> nodes = partition == 0 ? List.of(0, BANK) : List.of(1);
    nodes.forEach(node -> cluster.virtual.leader(node).orElseThrow().stop());
    cluster.rest();
    cluster.restore(MemoryPartition::restoreWithMemory, copy);
    nodes.forEach(cluster::restart);

    assertHalts(cluster, copy);
  }

  /** The other partition must not take the restored one's old versions for another history. */
  @Test
  void onePartitionWithItsMemoryWhileAllNodesRestart() {
    var cluster = started(paidWithin(2));
    Copy copy = cluster.copy(0);
    cluster.change(paidWithin(1));
    cluster.trade(70);

    List<Integer> nodes = List.of(1, 0, BANK);
    nodes.forEach(node -> cluster.virtual.leader(node).orElseThrow().stop());
    cluster.rest();
    cluster.restore(MemoryPartition::restoreWithMemory, copy);
    nodes.forEach(cluster::restart);

    assertHalts(cluster, copy);
  }

  @Test
  void theControlLogAlone() {
    var cluster = started(paidWithin(2));
    byte[] control = cluster.virtual.control().copy();
    long start = cluster.change(paidWithin(1));
    cluster.trade(20);
    cluster.rest();
    cluster.virtual.control().restore(control);
    var outcomes = cluster.propose(paidWithin(3));
    cluster.trade(800);

    assertThat(outcomes).singleElement().isInstanceOf(Proposal.Failed.class);
    assertThat(cluster.verdicts("paid", 0, start, cluster.epoch())).containsOnly(BROKEN);
    Monitor hub = cluster.virtual.leader(RestorableCluster.LAYOUT.hub(0)).orElseThrow().monitor();
    assertThat(hub.whyTheLogWaits().orElseThrow()).contains("control log lacks", "the same copy");
    assertThat(cluster.claimsThatAllIsLogged()).isFalse();
  }

  /** Only the nodes can tell. The rule "t" belongs to a hub, which has no node to wait for. */
  @Test
  void theControlLogWithAllPartitions() {
    var cluster = started(paidWithin(2) + "rule t on epoch expect paid at bank");
    byte[] control = cluster.virtual.control().copy();
    Copy[] log = cluster.copyTheLog();
    cluster.trade(20);
    cluster.rest();
    cluster.virtual.control().restore(control);
    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void onePartitionWhileTheControlLogIsAwayAndAllMonitorsRestart() {
    var cluster = started(paidWithin(2));
    Copy copy = cluster.copy(1);
    cluster.trade(3);
    cluster.rest();
    cluster.virtual.control().stop(false);
    cluster.restore(copy);
    for (int restart = 0; restart < 20; restart++) {
      cluster.restartAll();
      cluster.rest();
    }
    cluster.virtual.control().lead(0);

    assertHalts(cluster, copy);
  }

  /** As in a restore of every process, after which the ledgers have sent the rest again. */
  @Test
  void ifNothingRemembersTheTimeAfterTheCopyEveryVerdictIsLoggedOnce() {
    var cluster = started(paidWithin(2));
    byte[] control = cluster.virtual.control().copy();
    Copy[] log = cluster.copyTheLog();
    cluster.change(paidWithin(1));
    cluster.trade(80);
    restoreAll(cluster, control, log);
    cluster.change(paidWithin(3));
    cluster.trade(80);

    assertAll(cluster, MET, 0);
  }

  /** The rule "t" belongs to the hub of partition 1, whose only node is away. */
  @Test
  void onePartitionWithItsMemoryWhoseHubHasRulesOfItsOwn() {
    var cluster = started("rule t on epoch expect paid at bank");
    Copy copy = cluster.copy(1);
    cluster.change("rule t on epoch expect refund at bank");
    cluster.trade(70);

    cluster.virtual.leader(1).orElseThrow().stop();
    cluster.rest();
    cluster.restore(MemoryPartition::restoreWithMemory, copy);

    assertHalts(cluster, copy);
  }

  /**
   * A till that sleeps from the copy to the restore is as one that is put back with its partition.
   * The copy is made in mid-trade, and the change once all is idle.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePartitionWithItsMemoryAndItsNodesWhileNoOtherAnswers(int partition) {
    String rule = "rule paid on s: sale at tills expect %s(id == s.id) at here";
    var cluster = started(rule.formatted("sale"));
    cluster.trade(20);
    Copy copy = cluster.copy(partition);
    List<Integer> nodes = partition == 0 ? List.of(0, BANK) : List.of(1);
    nodes.forEach(node -> cluster.virtual.leader(node).orElseThrow().pause(25_000));
    cluster.rest();
    cluster.change(rule.formatted("refund"));
    cluster.trade(100);

    cluster.stopHub(1 - partition);
    cluster.restore(MemoryPartition::restoreWithMemory, copy);

    assertHalts(cluster, copy);
  }

  /**
   * Its nodes sleep as above. No epoch has ended, or the hub that the simulator starts anew would
   * ask for promises, which one with its memory has no need to do.
   */
  @ParameterizedTest
  @CsvSource({"0, u, t1", "1, t, bank"})
  void onePartitionWithItsMemoryWhoseLedgersHaveAllClosed(
      int partition, String ruleOfItsHub, String awake) {
    var cluster = new RestorableCluster(paidWithin(2));
    cluster.closeLedgers();
    cluster.rest();
    Copy copy = cluster.copy(partition);
    List<Integer> nodes = partition == 0 ? List.of(0, BANK) : List.of(1);
    nodes.forEach(node -> cluster.virtual.leader(node).orElseThrow().pause(60_000));
    String added = "rule %s on start expect eventually refund at %s".formatted(ruleOfItsHub, awake);
    long start = cluster.change(paidWithin(2) + added);
    cluster.rest();
    var verdict = new Logged(partition, ruleOfItsHub, VerdictSink.NONE, start, UNDECIDED);
    assertThat(cluster.logged()).containsOnlyOnce(verdict);

    cluster.restore(MemoryPartition::restoreWithMemory, copy);

    assertHalts(cluster, copy);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPartitionOutlastsAFailoverOfAnotherAndWaitsOutALongerAbsence(int partition) {
    var cluster = started("rule paid on s: sale at tills expect sale(id == s.id) at here");
    cluster.trade(9);

    cluster.stopHub(1 - partition);
    cluster.trade(40);
    assertThat(cluster.verdicts("paid", partition, 0, cluster.epoch() - 5))
        .hasSize((int) cluster.epoch() - 5);

    cluster.trade(200);
    cluster.restartHub(1 - partition);
    assertAll(cluster, MET, 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePartitionWhileNoOtherAnswers(int partition) {
    var cluster = started(paidWithin(2));
    Copy copy = cluster.copy(partition);
    cluster.change(paidWithin(1));
    cluster.trade(70);

    cluster.stopHub(1 - partition);
    cluster.restore(copy);
    cluster.restart(partition);

    assertHalts(cluster, copy);
  }

  /** Whichever has the shorter history is taken to have lost it, and halts. */
  @ParameterizedTest
  @CsvSource({
    "0, false, 200",
    "1, false, 200",
    "0, true, 200",
    "1, true, 200",
    "0, false, 0",
    "1, false, 0",
    "0, true, 0",
    "1, true, 0"
  })
  void onePartitionFromAHistoryThatWasUndone(int partition, boolean withMemory, int epochsSince) {
    var cluster = started(paidWithin(2));
    byte[] control = cluster.virtual.control().copy();
    Copy[] log = cluster.copyTheLog();
    cluster.change(paidWithin(1));
    cluster.trade(80);
    Copy undone = cluster.copy(partition);
    restoreAll(cluster, control, log);
    cluster.change(paidWithin(3));
    cluster.trade(epochsSince);
    cluster.rest();
    cluster.restore(
        withMemory ? MemoryPartition::restoreWithMemory : MemoryPartition::restore, undone);
    cluster.restartAll();

    if (epochsSince > 0) {
      assertHalts(cluster, undone);
    } else {
      cluster.rest();
      assertThat(cluster.copy(partition).logged()).isEqualTo(undone.logged());
      assertTheControlLogHalts(cluster);
      assertThat(cluster.copy(partition).logged()).isEqualTo(undone.logged());
    }
  }

  @Test
  @KnownBug(value = "U10", fails = "the verdicts that were read")
  void theWholeLogWhileNoProcessThatKnewBetterIsInReach() {
    var cluster = started(paidWithin(2));
    byte[] control = cluster.virtual.control().copy();
    Copy[] log = cluster.copyTheLog();
    long start = cluster.change(paidWithin(1));
    cluster.trade(80);
    assertAll(cluster, BROKEN, start);

    restoreAll(cluster, control, log);

    assertThat(cluster.verdicts("paid", 0, start, cluster.epoch()))
        .as("the verdicts that were read")
        .doesNotContain(MET);
  }

  /** To the partition and its till, that is the same as being put back with their memory. */
  @Test
  @KnownBug(value = "undone", fails = "actual size is: 129 while expected size is: 90")
  void allButOnePartitionAndItsNodeWhichCannotReachTheControlLog() {
    var cluster = started(paidWithin(2));
    byte[] control = cluster.virtual.control().copy();
    Copy other = cluster.copy(0);
    cluster.change("rule paid on s: sale at tills expect refund at t1");
    cluster.trade(80);
    cluster.rest();
    Copy undone = cluster.copy(1);

    cluster.virtual.control().restore(control);
    cluster.virtual.control().stop(false);
    cluster.restore(other);
    cluster.trade(40);

    assertThat(cluster.copy(1).logged()).hasSameSizeAs(undone.logged());
  }

  @Test
  void onePartitionFromAnUndoneHistoryWhileTheControlLogIsAway() {
    var cluster = started(paidWithin(2));
    byte[] control = cluster.virtual.control().copy();
    Copy[] log = cluster.copyTheLog();
    cluster.change(paidWithin(1));
    cluster.trade(80);
    Copy undone = cluster.copy(1);
    restoreAll(cluster, control, log);
    cluster.change(paidWithin(3));
    cluster.rest();

    cluster.virtual.control().stop(false);
    cluster.restore(MemoryPartition::restoreWithMemory, undone);
    cluster.restart(1);
    cluster.trade(40);

    assertThat(cluster.copy(1).logged()).isEqualTo(undone.logged());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePartitionWhileMonitorsThatRememberItsLaterLeasesRunOn(int partition) {
    var cluster = started(paidWithin(2) + "rule tick on epoch expect paid at bank and sale at t1");
    Copy copy = cluster.copy(partition);
    for (int lease = 0; lease < 3; lease++) {
      cluster.restartHub(partition);
      cluster.restart(partition);
      cluster.trade(20);
    }

    cluster.restore(copy);
    cluster.restart(partition);

    assertHalts(cluster, copy);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePartitionSeveralTimesASecond(int partition) {
    var cluster = started(paidWithin(2) + "rule tick on epoch expect paid at bank and sale at t1");
    Copy copy = cluster.copy(partition);
    for (int restores = 1; restores <= 12; restores++) {
      for (int again = 0; again < 2; again++) {
        cluster.restore(copy);
        cluster.restart(partition);
        cluster.trade(4);
      }
      cluster.rest();
    }

    assertHalts(cluster, copy);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "rule r on s: sale(id < 20) at tills expect eventually[0,2] paid(id == s.id) at bank",
        "rule r on s: sale(id < 20) at tills expect count[0,20](paid at bank) >= 9",
        "rule t on epoch expect paid at bank"
      })
  void onePartitionAfterAnotherJournalHasDroppedWhatItsOwnerRead(String rule) {
    var cluster = started(rule);
    cluster.virtual.journal(BANK).retain(0);

    assertStopsAfterARestore(cluster);
  }

  @Test
  void onePartitionAfterAJournalHasDroppedWhatAChainRead() {
    String rule =
        "rule r on s: sale(id < 20) at t1 expect eventually[0,2] (sale(id == s.id) at t0"
            + " and eventually[0,2] paid(id == s.id) at bank) or refund(id == s.id) at t0";
    var cluster = new RestorableCluster(rule);
    cluster.virtual.journal(BANK).retain(0);

    assertStopsAfterARestore(cluster);
  }

  @Test
  void onePartitionAfterItsNodeHasDroppedTheEventsOfOpenInstances() {
    var cluster = withOldInstancesThatNoCheckpointHolds();
    cluster.virtual.journal(1).runShortOfRoom();

    assertStopsAfterARestore(cluster);
  }

  @Test
  void onePartitionWhoseOldInstancesHeldTheJournalsBack() {
    var cluster = withOldInstancesThatNoCheckpointHolds();
    Copy copy = cluster.copy(1);
    cluster.trade(1_200);
    cluster.restore(copy);

    assertHalts(cluster, copy);
  }

  @Test
  void allPartitionsAfterALedgerHasCaughtUpOnSeveralRetentions() {
    var cluster = started(paidWithin(2));
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));
    IntStream.range(0, 6_000).forEach(_ -> cluster.tradeWhileTheBankSends(0));
    Copy[] log = cluster.copyTheLog();
    IntStream.range(0, 800).forEach(_ -> cluster.tradeWhileTheBankSends(10));

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void aHistoryThatAllLedgersSendAtFullSpeedIsTrimmedAsItGoes() {
    var cluster = started(paidWithin(2));
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));

    cluster.trade(6_000, Ledger.EPOCH_MS / 10);

    assertThat(cluster.virtual.journal(BANK).first()).isBetween(3_000L, 5_000L);
  }

  @Test
  void allPartitionsWhileANodeIsDown() {
    var cluster = new RestorableCluster(paidWithin(2), OFTEN_CHECKPOINTS);
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));
    cluster.trade(100);
    Copy[] first = cluster.copyTheLog();
    cluster.trade(800);
    cluster.virtual.leader(0).orElseThrow().stop();
    cluster.restore(first);

    assertHalts(cluster, first);
  }

  @Test
  void onePartitionAfterANodeOfAnotherHasRestarted() {
    var cluster = new RestorableCluster(paidWithin(2), 3);
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(2_000));
    cluster.trade(100);
    Copy first = cluster.copy(0);
    cluster.trade(1_700);
    cluster.restart(BANK);
    cluster.virtual.leader(0).orElseThrow().stop();
    cluster.restore(first);

    assertHalts(cluster, first);
  }

  @Test
  void allPartitionsAfterABacklogOfAllLedgers() {
    var cluster = started(paidWithin(2));
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));
    cluster.trade(700);
    cluster.virtual.runFor(400_000);
    cluster.restart(BANK);
    cluster.rest();
    Copy[] log = cluster.copyTheLog();
    cluster.trade(4_000, Ledger.EPOCH_MS / 10);

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void allPartitionsAfterOneLedgerHasLeapt() {
    var cluster =
        new RestorableCluster(
            "rule seen on p: paid at bank expect not refund at bank", OFTEN_CHECKPOINTS);
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));
    cluster.trade(100);
    Copy[] log = cluster.copyTheLog();
    cluster.trade(100);
    cluster.theBankLeaps(5_000);
    IntStream.range(0, 200).forEach(_ -> cluster.tradeWhileTheBankSends(0));

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void allPartitionsAfterANodeCaughtUpAndItsMonitorWasReplaced() {
    var cluster = withABankThatIsFarBehind();
    Copy[] log = cluster.copyTheLog();
    IntStream.range(0, 400).forEach(_ -> cluster.tradeWhileTheBankSends(5));
    cluster.virtual.leader(BANK).orElseThrow().stop();
    cluster.tradeWhileTheBankSends(4_000);
    cluster.restart(BANK);
    cluster.trade(400);

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @ParameterizedTest
  @ValueSource(strings = {"bank", "t0"})
  void allPartitionsWithABriefInstanceOpenThatLooksBack(String at) {
    String rule =
        "rule brief on p: paid(id == 950) at bank expect not once[0,500] refund(id == p.id) at "
            + at
            + " and always[0,100] not refund(id == p.id) at bank";
    var cluster = new RestorableCluster(rule, OFTEN_CHECKPOINTS);
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));
    cluster.trade(1_040);
    IntStream.range(0, 3_000).forEach(_ -> cluster.tradeWhileTheBankSends(0));
    Copy[] log = cluster.copyTheLog();
    IntStream.range(0, 50).forEach(_ -> cluster.tradeWhileTheBankSends(1));
    IntStream.range(0, 400).forEach(_ -> cluster.tradeWhileTheBankSends(10));

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 100})
  void allPartitionsWithARetiredNodesInstanceOpenThatHeldNoJournalBack(int ageAtTheClose) {
    String rule =
        "rule kept on s: sale(id == 40) at t1 expect always[0,5000] not refund(id == s.id) at bank";
    var cluster = new RestorableCluster(rule, OFTEN_CHECKPOINTS);
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));
    cluster.trade(40 + ageAtTheClose);
    cluster.retire(1);
    cluster.trade(4_800);
    assertThat(cluster.virtual.journal(BANK).first()).isGreaterThan(3_000);
    Copy[] log = cluster.copyTheLog();
    cluster.trade(500);
    cluster.restart(1);

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void whatIsKeptForThatGoesInTheEndThoughMonitorsKeepRestarting() {
    var cluster = withOldInstancesThatNoCheckpointHolds();

    for (int restart = 0; restart < 4; restart++) {
      cluster.trade(800);
      cluster.restart(1);
    }

    assertThat(cluster.virtual.journal(1).first()).isGreaterThan(2_000);
  }

  /**
   * Only the bank's partition keeps the version, and it is silent until the next attempt is open.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 20, 40})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void twoOfThreePartitionsWithTheirMemoryJustBeforeAChange(int epochsBefore) {
    var cluster = new RestorableCluster(paidWithin(2), 3);
    cluster.trade(10);
    cluster.rest();
    Copy[] log = cluster.copyTheLog();
    List.of(0, 1).forEach(till -> cluster.virtual.leader(till).orElseThrow().pause(2_000));
    cluster.change(paidWithin(1));
    cluster.virtual.runFor(500);
    cluster.stopHub(2);
    cluster.restore(MemoryPartition::restoreWithMemory, log[0], log[1]);
    cluster.trade(epochsBefore);
    cluster.virtual.runFor(100);
    var _ = cluster.propose(paidWithin(3));
    cluster.virtual.runFor(500);
    cluster.restartHub(2);

    assertHalts(cluster, log[0], log[1]);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePartitionFromBeforeVerdictsAndAnAbandonment(int till) {
    String rule =
        "rule paid on s: sale at tills expect eventually[0,2] (paid(id == s.id) at bank"
            + " and not refund(id == s.id) at bank)\n";
    var cluster = new RestorableCluster(rule);
    cluster.trade(10);
    cluster.rest();
    Copy copy = cluster.copy(till);
    cluster.trade(100);
    cluster.rest();
    cluster.change(NOT_REFUNDED, "paid");
    cluster.trade(100);

    cluster.restore(copy);

    assertHalts(cluster, copy);
  }

  /** The copy is taken before, in and after the commit. The till hears of that last. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void onePartitionFromTheMidstOfAChangeThatAbandons(int till) {
    var slowLinks =
        new Conditions() {
          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            arriveAfterMs.accept(80);
          }
        };
    for (int copiedAfter = 0; copiedAfter < 8; copiedAfter++) {
      var cluster = new RestorableCluster(paidWithin(2), Tuning.DEFAULT, slowLinks);
      cluster.trade(30);
      var outcomes = cluster.propose(NOT_REFUNDED, "paid");
      cluster.trade(copiedAfter);
      Copy copy = cluster.copy(till);
      cluster.trade(20);
      cluster.rest();
      assertThat(outcomes).singleElement().isInstanceOf(Proposal.Enacted.class);

      cluster.restore(copy);
      assertHalts(cluster, copy);
    }
  }

  @Test
  void onePartitionFromAChangeThatWaitedForTheOther() {
    var cluster = started(paidWithin(2));
    cluster.stopHub(1);
    var outcomes = cluster.propose(NOT_REFUNDED, "paid");
    cluster.trade(5);
    Copy copy = cluster.copy(0);
    cluster.rest();
    assertThat(outcomes).singleElement().isInstanceOf(Proposal.Enacted.class);
    cluster.restartHub(1);
    cluster.trade(20);
    cluster.rest();

    cluster.restore(copy);
    assertHalts(cluster, copy);
  }

  @Test
  void onePartitionWithInstancesOpenThatWereAbandonedSince() {
    var cluster = started(paidWithin(2) + NOT_REFUNDED);
    Copy copy = cluster.copy(1);
    cluster.change(paidWithin(2), "kept");
    cluster.trade(100);
    cluster.restore(copy);

    assertHalts(cluster, copy);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allPartitionsWhileAPastOfStatesDoesNotFit(boolean failsOver) {
    var cluster = withAPastOfStatesThatDoesNotFit();
    cluster.tradeWithRefunds(1_500, 50);
    Copy[] log = cluster.copyTheLog();
    cluster.tradeWithRefunds(1_500, 50);
    if (failsOver) {
      cluster.restart(BANK);
    }

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  /**
   * The journals no longer have the sales. Their instances end one by one after the copy, and the
   * till's monitor is replaced at two places between its checkpoints.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 30, 130})
  void allPartitionsWithInstancesOpenForLongerThanTheRetention(int failsOverAfter) {
    var cluster =
        new RestorableCluster(
            """
            rule short on s: sale(id < 90) at tills expect always[0,2000] not refund(id == s.id) at bank
            rule long on s: sale(id < 90) at tills expect eventually[0,2100] refund(id == s.id) at bank
            rule longer on s: sale(id < 9) at tills expect always[0,3000] not refund(id == s.id) at bank
            """);
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));
    cluster.trade(1_990);
    Copy[] log = cluster.copyTheLog();
    cluster.trade(failsOverAfter);
    if (failsOverAfter > 0) {
      cluster.restart(1);
    }
    cluster.trade(950 - failsOverAfter);
    assertThat(cluster.virtual.journal(1).first()).isGreaterThan(1_000);

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void allPartitionsFromACopyAlmostAsOldAsTheRetention() {
    var cluster =
        started(paidWithin(2).replace("eventually[0,2] paid", "always[0,200] not refund"));
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));
    cluster.trade(810);
    Copy[] log = cluster.copyTheLog();
    cluster.trade(990);

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void allPartitionsWithInstancesOpenThatLookBack() {
    var cluster =
        new RestorableCluster(
            "rule paid on s: sale at tills expect not once[0,600] refund(id == s.id) at bank"
                + " and always[0,200] not refund(id == s.id) at bank",
            OFTEN_CHECKPOINTS);
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));
    cluster.trade(1_500);
    Copy[] log = cluster.copyTheLog();
    cluster.trade(990);

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @Test
  void allPartitionsAfterALookBackWasRemovedAndTheMonitorsRestarted() {
    var cluster = new RestorableCluster(paidWithin(2), OFTEN_CHECKPOINTS);
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));
    cluster.change(
        "rule paid on s: sale at tills expect not once[0,600] refund(id == s.id) at bank"
            + " and always[0,200] not refund(id == s.id) at bank");
    cluster.trade(2_000);
    Copy[] log = cluster.copyTheLog();
    cluster.change(paidWithin(2));
    cluster.trade(600);
    cluster.restartAll();
    cluster.trade(390);

    cluster.restore(log);

    assertHalts(cluster, log);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void allPartitionsAfterAnAbsenceWhoseBacklogAFullDiskWouldDrop(boolean isFull) {
    var cluster = withAPastOfStatesThatDoesNotFit();
    cluster.virtual.leader(1).orElseThrow().pause(300_000);
    cluster.tradeWithRefunds(2_900, 50);
    Copy[] log = cluster.copyTheLog();
    cluster.tradeWithRefunds(1_000, 50);
    cluster.virtual.runFor(300_000);

    if (isFull) {
      cluster.virtual.journal(BANK).runShortOfRoom();
      cluster.virtual.runFor(600_000);
      assertThat(cluster.virtual.journal(BANK).first()).isGreaterThan(1_800);
    } else {
      cluster.restore(log);
      assertHalts(cluster, log);
    }
  }

  @Test
  void onePartitionAfterADiskHasBeenFull() {
    var cluster = withOldInstancesThatNoCheckpointHolds();
    cluster.virtual.journal(1).runShortOfRoom();
    Copy copy = cluster.copy(1);
    cluster.trade(1_200);
    cluster.restore(copy);

    assertHalts(cluster, copy);
  }

  @Test
  void onePartitionAfterManyLongOpenInstancesWereDecided() {
    var cluster =
        new RestorableCluster(
            "rule kept on s: sale at tills expect always[0,1500] not refund(id == s.id) at bank",
            Tuning.DEFAULT,
            heapsOf(3 << 20));
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(2_000));
    cluster.trade(1_800);
    Copy copy = cluster.copy(1);
    cluster.trade(1_990);
    cluster.restore(copy);

    assertHalts(cluster, copy);
  }

  @ParameterizedTest
  @CsvSource({
    "0, rule u on epoch expect paid at bank",
    "1, rule r on epoch expect paid at bank",
    "0, rule u on start expect always not refund at bank",
    "1, rule r on start expect always not refund at bank"
  })
  void onePartitionWhoseHubWouldLackThePastOfItsOwnRule(int partition, String rule) {
    String name = rule.substring("rule ".length(), rule.indexOf(" on "));
    String others = "rule own on s: sale at tills expect sale(id == s.id) at here\n";
    var cluster = new RestorableCluster(others + rule, 3);
    int hub = cluster.virtual.plan().layout().ownerOfGlobalRule(name);
    assertThat(hub).isEqualTo(cluster.virtual.plan().layout().hub(partition));
    cluster.virtual.tolerateRulesWithoutThePast();
    cluster.virtual.journal(BANK).retain(0);
    cluster.trade(10);
    cluster.rest();
    Copy copy = cluster.copy(partition);
    cluster.trade(1_200);
    cluster.restore(copy);

    assertHalts(cluster, copy);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", AT_THE_BANK})
  void onePartitionAfterABacklogFilledItsNodesDisk(String moreRules) {
    var cluster = withABankThatIsFarBehind(paidWithin(2) + moreRules);
    Copy copy = cluster.copy(0);
    cluster.virtual.journal(BANK).runShortOfRoom();
    IntStream.range(0, 600).forEach(_ -> cluster.tradeWhileTheBankSends(10));
    cluster.virtual.leader(0).orElseThrow().stop();
    cluster.restore(copy);

    assertHalts(cluster, copy);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void onePartitionWhoseNodeWasBehindAndTriggeredARuleOfALaterVersion(
      boolean withMemory, boolean isRemovedAgain) {
    var cluster = withABankThatIsFarBehind();
    Copy copy = cluster.copy(0);
    long start = cluster.change(paidWithin(2) + AT_THE_BANK);
    cluster.virtual.journal(BANK).runShortOfRoom();
    IntStream.range(0, 200).forEach(_ -> cluster.tradeWhileTheBankSends(10));
    if (isRemovedAgain) {
      cluster.change(paidWithin(2));
    }
    IntStream.range(0, 2_000).forEach(_ -> cluster.tradeWhileTheBankSends(10));
    assertThat(cluster.virtual.journal(BANK).first()).isGreaterThan(start + 300);
    cluster.virtual.leader(0).orElseThrow().stop();

    cluster.restore(
        withMemory ? MemoryPartition::restoreWithMemory : MemoryPartition::restore, copy);

    assertHalts(cluster, copy);
  }

  private static RestorableCluster withABankThatIsFarBehind() {
    return withABankThatIsFarBehind(paidWithin(2));
  }

  private static RestorableCluster withABankThatIsFarBehind(String rules) {
    var cluster = started(rules);
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_000));
    IntStream.range(0, 4_000).forEach(_ -> cluster.tradeWhileTheBankSends(0));
    return cluster;
  }

  private static void restoreAll(RestorableCluster cluster, byte[] control, Copy[] log) {
    cluster.virtual.control().restore(control);
    cluster.restore(log);
    cluster.restartAll();
    cluster.rest();
  }

  /** Just these partitions halt. They stay as they were put back, also once all has restarted. */
  private static void assertHalts(RestorableCluster cluster, Copy... copies) {
    for (int round = 0; round < 2; round++) {
      cluster.rest();
      for (Copy copy : copies) {
        assertThat(cluster.virtual.whyHalted(copy.partition()).orElse("it goes on"))
            .contains("restore every process from the same copy");
        assertThat(cluster.copy(copy.partition()).logged()).isEqualTo(copy.logged());
      }
      assertThat(IntStream.range(0, cluster.virtual.plan().layout().partitions()))
          .filteredOn(partition -> cluster.virtual.whyHalted(partition).isPresent())
          .hasSameSizeAs(copies);
      assertThat(cluster.claimsThatAllIsLogged()).isFalse();
      cluster.restartAll();
    }
  }

  /** It stays so while the ledgers go on, and once all has restarted. */
  private static void assertTheControlLogHalts(RestorableCluster cluster) {
    for (int round = 0; round < 2; round++) {
      cluster.rest();
      var outcomes = cluster.propose(paidWithin(4));
      cluster.trade(200);
      assertThat(outcomes)
          .singleElement()
          .asString()
          .contains("restore every process from the same copy");
      assertThat(cluster.claimsThatAllIsLogged()).isFalse();
      cluster.restartAll();
    }
  }

  /** Puts back the partition of the second till, and of the rule "t". The bank's stays. */
  private static void assertStopsAfterARestore(RestorableCluster cluster) {
    Copy copy = cluster.copy(1);
    cluster.trade(1_200);
    cluster.restore(copy);

    assertHalts(cluster, copy);
    assertThat(cluster.logged()).noneMatch(each -> each.verdict() == UNDECIDED);
  }

  /** They wait for the bank, which has been away for longer than the retention, and is due back. */
  private static RestorableCluster withOldInstancesThatNoCheckpointHolds() {
    var cluster = started(paidWithin(2));
    cluster.virtual.journal(1).retain(1_300);
    cluster.virtual.leader(BANK).orElseThrow().pause(200_000);
    cluster.trade(1_900);
    return cluster;
  }

  private static RestorableCluster withAPastOfStatesThatDoesNotFit() {
    var cluster =
        new RestorableCluster(
            "state held(id) from paid to refund\n"
                + "rule paid on s: sale at tills expect eventually[2,2] held(id == s.id) at bank",
            Tuning.DEFAULT,
            heapsOf(16 << 20));
    IntStream.rangeClosed(0, BANK).forEach(node -> cluster.virtual.journal(node).retain(1_600));
    return cluster;
  }

  private static Conditions heapsOf(long bytes) {
    return new Conditions() {
      @Override
      public Budget budget() {
        return Budget.forHeap(bytes);
      }
    };
  }

  private static String paidWithin(int epochs) {
    return "rule paid on s: sale at tills expect eventually[0,%d] paid(id == s.id) at bank\n"
        .formatted(epochs);
  }

  private static RestorableCluster started(String rules) {
    var cluster = new RestorableCluster(rules);
    cluster.trade(10);
    cluster.rest();
    return cluster;
  }

  /**
   * Each sale from this epoch on has this verdict, but for those that are too recent to have one.
   */
  private static void assertAll(RestorableCluster cluster, Verdict verdict, long from) {
    cluster.rest();
    long end = cluster.epoch() - 2;
    for (int till : List.of(0, 1)) {
      assertThat(cluster.verdicts("paid", till, from, end))
          .as("till %d", till)
          .hasSize((int) (end - from))
          .containsOnly(verdict);
    }
  }
}
