package obligo.testbed.simulator;

import static obligo.testbed.simulator.RestorableCluster.LAYOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import obligo.backtest.Conditions;
import obligo.backtest.MemoryPartition;
import obligo.golden.KnownBug;
import obligo.monitor.Tuning;
import obligo.monitor.owner.CannotResume;
import obligo.testbed.simulator.RestorableCluster.Copy;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two partitions, 40 ms apart, whose verdicts need nothing of each other but the horizon. */
class HorizonTest implements Conditions {
  private static final String RULE =
      "rule paid on s: sale at tills expect sale(id == s.id) at here";

  private final Set<List<Address>> lost = new HashSet<>();
  private final RestorableCluster cluster = new RestorableCluster(RULE, Tuning.DEFAULT, this);

  /** It is tried at each point between two renewals. */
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
  @KnownBug("P22")
  void aPartitionThatIsAwayForLongerHoldsUpNoOther() {
    assertPrompt(0, 20);

    cluster.stopHub(1);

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
  void aReplayIsNotHeldToOneHorizonForEachRoundTrip() {
    cluster.trade(5_000, 0);

    cluster.virtual.runFor(2_000);

    assertThat(cluster.logged()).hasSize(2 * 5_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPartitionThatIsLostForGoodHoldsNobodyUpOnceItBeginsEmpty(int partition) {
    Copy empty = cluster.copy(1 - partition);
    cluster.change(RULE + " rule other on r: refund at bank expect paid at bank");
    cluster.trade(20);
    cluster.stopHub(1 - partition);
    cluster.trade(100);

    cluster.restore(empty);
    cluster.trade(20);

    assertPrompt(partition, 100);
  }

  /** Every process is up and every partition is led, so nothing else tells the operator. */
  @Test
  void aHubThatIsHeldUpSaysByWhichPartition() {
    cluster.trade(100);
    cluster.rest();
    assertThat(awaitedBy(0)).isEmpty();
    for (int replica = 0; replica < Address.REPLICAS; replica++) {
      cut(hub(0, 0), hub(1, replica));
    }

    cluster.trade(30);
    assertThat(awaitedBy(0)).isEmpty();
    cluster.trade(50);
    assertThat(awaitedBy(0)).containsExactly(1);
    assertThat(awaitedBy(1)).containsExactly(0);

    lost.clear();
    cluster.trade(10);
    assertThat(awaitedBy(0)).isEmpty();
    assertPrompt(0, 10);
  }

  /** The till sleeps, as if it were put back too, so no owner is ahead of the partition. */
  @Test
  void partitionsThatDifferInTheirNewestVersionSaySoAndDoNotJustWait() {
    cluster.trade(10);
    Copy[] log = cluster.copyTheLog();
    cluster.change(RULE.replace("expect sale", "expect paid"));
    cluster.rest();
    Copy undone = cluster.copy(1);
    cluster.restore(log);
    cluster.rest();
    cluster.change(RULE.replace("expect sale", "expect refund"));
    cluster.rest();
    cluster.virtual.leader(1).orElseThrow().pause(60_000);

    cluster.restore(MemoryPartition::restoreWithMemory, undone);

    assertThatThrownBy(() -> cluster.trade(200))
        .hasCauseInstanceOf(CannotResume.class)
        .hasMessageContaining("from the same copy");
  }

  /** The simulator starts a new hub, so what that says at first is lost: the old one would not. */
  @Test
  void aPartitionThatIsPutBackIntoTheMidstOfAChangeLearnsHowItEnded() {
    cluster.trade(10);
    cluster.rest();
    cluster.virtual.leader(1).orElseThrow().pause(14_000);
    silenceSecondHub();
    cluster.propose(RULE.replace("expect sale", "expect paid"));
    cluster.virtual.runFor(1_000);
    Copy prepared = cluster.copy(1);
    lost.clear();
    cluster.rest();
    assertThat(cluster.virtual.rulebook(1).version()).isEqualTo(2);

    silenceSecondHub();
    cluster.restore(MemoryPartition::restoreWithMemory, prepared);
    cluster.virtual.runFor(1_000);
    lost.clear();
    cluster.trade(200);

    assertThat(cluster.virtual.rulebook(1).version()).isEqualTo(2);
    assertPrompt(1, 10);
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
    return 5;
  }

  private void assertPrompt(int till, int epochs) {
    for (int i = 0; i < epochs; i++) {
      cluster.trade(1);
      long due = Math.max(0, cluster.epoch() - 5);
      assertThat(cluster.verdicts("paid", till, 0, due)).hasSize((int) due);
    }
  }

  private List<Integer> awaitedBy(int partition) {
    return cluster
        .virtual
        .leader(LAYOUT.hub(partition))
        .orElseThrow()
        .monitor()
        .awaitedPartitions();
  }

  private void silenceSecondHub() {
    for (int replica = 0; replica < Address.REPLICAS; replica++) {
      lost.add(List.of(hub(1, 0), hub(0, replica)));
    }
  }

  private void cut(Address one, Address other) {
    lost.add(List.of(one, other));
    lost.add(List.of(other, one));
  }

  private static Address hub(int partition, int replica) {
    return new Address(LAYOUT.hub(partition), replica);
  }
}
