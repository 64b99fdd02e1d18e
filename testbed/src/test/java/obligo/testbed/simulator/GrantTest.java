package obligo.testbed.simulator;

import static obligo.testbed.simulator.RestorableCluster.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import obligo.backtest.Conditions;
import obligo.backtest.MemoryPartition;
import obligo.control.JournalEnd;
import obligo.engine.Tuning;
import obligo.golden.KnownBug;
import obligo.model.Verdict;
import obligo.testbed.simulator.RestorableCluster.Copy;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two partitions, 40 ms apart, and as far from the control log, whose verdicts need only its
 * grants.
 */
class GrantTest implements Conditions {
  private static final String RULE =
      "rule paid on s: sale at tills expect sale(id == s.id) at here";

  private static final String BREAKING = RULE.replace("expect sale", "expect refund");

  private final Set<List<Address>> lost = new HashSet<>();
  private final Set<Integer> cutOffFromControl = new HashSet<>();
  private long commitMs = 5;
  private final RestorableCluster cluster = new RestorableCluster(RULE, Tuning.DEFAULT, this);

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aFailoverOfThreeSecondsMakesNoOtherPartitionLate(int partition) {
    for (int term = 1; term <= 10; term++) {
      assertPrompt(partition, 21);
      cluster.stopHub(1 - partition);
      assertPrompt(partition, 30);
      cluster.virtual.lead(hub(1 - partition, term % Address.REPLICAS), term);
    }
  }

  @Test
  void aPartitionThatIsAwayForLongerHoldsUpNoOther() {
    assertPrompt(0, 20);

    cluster.stopHub(1);
    assertPrompt(0, 100);
    cluster.trade(6_000);
    assertPrompt(0, 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aLostLinkBetweenHubsIsGoneRoundInTime(int partition) {
    assertPrompt(partition, 20);

    cut(hub(0, 0), hub(1, 0));

    assertPrompt(partition, 150);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void soIsOneThatIsLostOneWay(int partition) {
    assertPrompt(partition, 20);

    lost.add(List.of(hub(1 - partition, 0), hub(partition, 0)));

    assertPrompt(partition, 150);
  }

  @Test
  void aReplayIsNotHeldToOneGrantForEachRoundTrip() {
    cluster.trade(5_000, 0);

    cluster.virtual.runFor(2_000);

    assertThat(cluster.logged()).hasSize(2 * 5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPartitionThatBeginsEmptyHaltsAndHoldsNobodyUp(int partition) {
    Copy empty = cluster.copy(1 - partition);
    cluster.change(RULE + " rule other on r: refund at bank expect paid at bank");
    cluster.trade(20);
    cluster.stopHub(1 - partition);
    cluster.trade(100);

    cluster.restore(empty);
    cluster.trade(20);
    assertPrompt(partition, 100);
    assertThat(cluster.virtual.whyHalted(1 - partition)).isPresent();
    assertThat(cluster.copy(1 - partition).logged()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {JournalEnd.CLOSE, 1})
  void noVerdictIsLateThoughAThousandJournalsEndAtOnce(int loss) {
    List<JournalEnd> ends =
        IntStream.range(0, 1_000).mapToObj(node -> new JournalEnd(node, loss, 20)).toList();
    assertPrompt(0, 20);

    ends.forEach(cluster.virtual.control()::endJournal);
    cluster.stopHub(1);
    cluster.virtual.lead(hub(1, 1), 1);
    assertPrompt(0, 20);

    assertThat(ends).allMatch(cluster.virtual.control()::hasRecorded);
    assertPrompt(1, 100);
  }

  /** It is tried at each point between two renewals. */
  @Test
  void noVerdictIsLateWhileTheControlLogIsAwayForFourSeconds() {
    for (int absence = 0; absence < 10; absence++) {
      assertPrompt(0, 21);
      cluster.virtual.control().stop(absence % 2 == 0);
      assertPrompt(absence % 2, 40);
      cluster.virtual.control().lead(0);
    }
  }

  @Test
  @KnownBug(value = "control log", fails = "assertPrompt: Expected size")
  void norWhileItIsAwayForForty() {
    assertPrompt(0, 21);
    cluster.virtual.control().stop(true);
    assertPrompt(0, 400);
  }

  @Test
  void norIfItFailsOverAtAnyPointOfAChange() {
    for (int afterMs = 0; afterMs < 300; afterMs += 20) {
      assertPrompt(0, 60);
      cluster.propose(
          RULE + " rule r%d on r: refund at bank expect paid at bank".formatted(afterMs));
      cluster.virtual.runFor(afterMs);
      cluster.virtual.control().stop(afterMs % 40 == 0);
      assertPrompt(1, 30);
      cluster.virtual.control().lead(0);
    }
    assertThat(cluster.virtual.control().rulebook().version()).isBetween(2, 15);
  }

  /** Every partition is led, so nothing else tells the operator. */
  @Test
  void aHubThatHasUsedUpItsGrantWaitsAndSaysWhy() {
    cluster.trade(100);
    cutOffFromControl.add(1);
    cluster.trade(45);
    assertThat(whyWaiting(1)).isEmpty();

    cluster.trade(70);
    assertThat(whyWaiting(1).orElseThrow()).contains("the control log does not answer");
    assertThat(cluster.verdicts("paid", 1, 160, cluster.epoch())).isEmpty();
    assertThat(whyWaiting(0)).isEmpty();

    cutOffFromControl.clear();
    cluster.trade(10);
    assertThat(whyWaiting(1)).isEmpty();
    assertPrompt(1, 10);
  }

  @Test
  void aHubThatIsTooSlowForItsGrantsGoesOnAndDoesNotBlameTheControlLog() {
    cluster.trade(100);
    commitMs = 7_000;

    for (int second = 0; second < 40; second++) {
      cluster.trade(10);
      assertThat(whyWaiting(1)).isEmpty();
    }
    assertThat(cluster.verdicts("paid", 1, 0, 300)).hasSize(300);
  }

  @Test
  void aChangeStartsWithinSixSeconds() {
    cluster.trade(105);
    assertThat(cluster.change(BREAKING)).isBetween(105L, 165L);
  }

  @Test
  void ledgersThatGoIdlePutItOffNoFurther() {
    cluster.trade(105);
    cluster.virtual.runFor(600_000);
    assertThat(cluster.change(BREAKING)).isBetween(105L, 165L);
  }

  @Test
  void beforeAnyLedgerHasBegunItStartsAtOnce() {
    cluster.rest();
    assertThat(cluster.change(BREAKING)).isEqualTo(1);
  }

  @Test
  void aPartitionThatIsCutOffLogsNothingUnderRulesThatWereChangedWithoutIt() {
    cluster.trade(20);
    cutOffFromControl.add(1);
    long start = cluster.change(BREAKING);
    assertPrompt(0, 800);
    assertThat(cluster.verdicts("paid", 1, 0, cluster.epoch()))
        .hasSizeBetween((int) start - 5, (int) start);

    cutOffFromControl.clear();
    cluster.trade(30);
    assertPrompt(1, 10);
    for (int till = 0; till < 2; till++) {
      assertThat(cluster.verdicts("paid", till, 0, start)).containsOnly(Verdict.MET);
      assertThat(cluster.verdicts("paid", till, start, cluster.epoch()))
          .containsOnly(Verdict.BROKEN);
    }
  }

  /** A till that sleeps from the copy to the restore is as one that is put back with it. */
  @ParameterizedTest
  @CsvSource({"20, 0", "20, 10000", "0, 10000"})
  void norDoesOneThatIsPutBackWithItsMemoryAndItsNode(int epochsBefore, int idleMs) {
    cluster.trade(epochsBefore);
    cluster.virtual.runFor(1_000);
    Copy copy = cluster.copy(1);
    cluster.virtual.leader(1).orElseThrow().pause(30_000);
    lost.add(List.of(hub(1, 0), new Address(1, 0)));
    cluster.virtual.runFor(idleMs);
    long start = cluster.change(BREAKING);
    cluster.trade(100);

    cutOffFromControl.add(1);
    cluster.restore(MemoryPartition::restoreWithMemory, copy);
    lost.clear();
    cluster.virtual.runFor(40_000);

    assertThat(cluster.verdicts("paid", 1, start, cluster.epoch())).isEmpty();
  }

  @Test
  void aPartitionThatHasBeenAwayForAMinutePutsNoChangeOff() {
    cluster.trade(20);
    cluster.stopHub(1);
    cluster.trade(600);
    assertThat(cluster.change(BREAKING)).isBetween(620L, 720L);
  }

  @Override
  public void carryControl(Address hub, boolean isReport, LongConsumer arriveAfterMs) {
    if (!cutOffFromControl.contains(LAYOUT.partitionOf(hub.participant()))) {
      arriveAfterMs.accept(40);
    }
  }

  @Override
  public long controlCommitMs() {
    return 80;
  }

  @Override
  public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
    boolean isNear = LAYOUT.partitionOf(from.participant()) == LAYOUT.partitionOf(to.participant());
    if (!lost.contains(List.of(from, to))) {
      arriveAfterMs.accept(isNear ? 1 : 40);
    }
  }

  @Override
  public long commitMs(int hub, byte[] command) {
    return commitMs;
  }

  private void assertPrompt(int till, int epochs) {
    for (int i = 0; i < epochs; i++) {
      cluster.trade(1);
      long due = Math.max(0, cluster.epoch() - 5);
      assertThat(cluster.verdicts("paid", till, 0, due)).hasSize((int) due);
    }
  }

  private Optional<String> whyWaiting(int partition) {
    return cluster.virtual.leader(LAYOUT.hub(partition)).orElseThrow().monitor().whyTheLogWaits();
  }

  private void cut(Address one, Address other) {
    lost.add(List.of(one, other));
    lost.add(List.of(other, one));
  }

  private static Address hub(int partition, int replica) {
    return new Address(LAYOUT.hub(partition), replica);
  }
}
