package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.backtest.Budget;
import obligo.model.Batch;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/**
 * Node a has more instances with distant deadlines than node s has room for, and s answers them
 * steadily. That keeps the room full, but is no reason for them to take turns.
 */
class DrainingTest {
  private static final int A = 0;
  private static final int S = 1;
  private static final int ANSWERS_AN_EPOCH = 99;
  private static final String RULE =
      "rule long on r: req at a expect eventually[0,864000] ack(k == r.k) at s";

  @Test
  void aBacklogThatFlowsThroughAFullPeerKeepsUpWithItsAnswers() {
    var cluster = new SmallCluster(List.of("a", "s"), RULE, withShortSteps(64), 50);
    cluster.failOver(S, withShortSteps(16));
    cluster.idle(20, A, S);
    for (int epoch = 0; epoch < 50; epoch++) {
      long first = epoch * 1_000L;
      cluster.seal(A, SmallCluster.events(REQ, 1_000, i -> first + i));
      cluster.idle(1, S);
    }
    cluster.idle(100, A, S);

    int mostBehind = 0;
    for (int epochs = 1; epochs <= 300; epochs++) {
      long first = (epochs - 1) * 100L; // One in a hundred is never answered.
      cluster.seal(S, SmallCluster.events(ACK, ANSWERS_AN_EPOCH, i -> first + i));
      cluster.idle(1, A);
      int judged = cluster.verdictsOf("long").size() / ANSWERS_AN_EPOCH;
      mostBehind = Math.max(mostBehind, epochs - judged);
    }

    assertThat(mostBehind).isLessThan(20);
  }

  /** They stop their node's epochs long before the first is old enough for the store. */
  @Test
  void moreHoldsThanCanEvenWaitInTheHeapDoNotStopTheirNodeForGood() {
    var cluster =
        new SmallCluster(
            List.of("a", "s"),
            RULE + "\nrule prompt on r: ack at a expect ack at a",
            Budget.forHeap(1 << 20));
    for (int epoch = 0; epoch < 100; epoch++) {
      long first = epoch * 500L;
      cluster.seal(A, SmallCluster.events(REQ, 500, i -> first + i));
      cluster.idle(1, S);
    }
    cluster.idle(500, A, S);

    cluster.seal(A, SmallCluster.events(ACK, 1, _ -> 0));
    cluster.seal(S, SmallCluster.events(ACK, 100, i -> 500 * i));
    cluster.idle(5, A, S);

    assertThat(cluster.verdictsOf("prompt")).containsExactly(Verdict.MET);
    assertThat(cluster.verdictsOf("long")).hasSize(100).containsOnly(Verdict.MET);
  }

  /** Most are postponed, and so is the leap. The store makes room for them in turn. */
  @Test
  void norDoSoManyWithNoDeadlineGoWithoutTheirVerdicts() {
    var cluster =
        new SmallCluster(List.of("a", "s"), RULE.replace("[0,864000]", ""), Budget.DEFAULT);
    cluster.failOver(A, Budget.forHeap(1 << 20));
    cluster.delayStores(13_000);
    for (int epoch = 0; epoch < 120; epoch++) {
      long first = epoch * 500L;
      cluster.seal(A, SmallCluster.events(REQ, 500, i -> first + i));
      cluster.idle(1, S);
    }
    assertThat(cluster.monitor(A).postponesInstances()).isTrue();
    cluster.delayStores(0);

    cluster.virtual.save(A, new Batch(120, 0, List.of(), Batch.End.SEAL, 1 << 30, false, false));
    cluster.seal(S, SmallCluster.events(ACK, 120, i -> 500 * i));
    cluster.idle(300, A, S);

    assertThat(cluster.verdictsOf("long")).hasSize(120).containsOnly(Verdict.MET);
    assertThat(cluster.monitor(A).postponesInstances()).isFalse();
  }

  /** The first requests fill the room, and only a later epoch could end them. None comes. */
  @Test
  void whenAllLedgersPauseThoseThatWaitForRoomStillGetTheVerdictsThatAreProved() {
    var cluster =
        new SmallCluster(List.of("a", "s"), RULE.replace("864000", "200"), Budget.DEFAULT);
    cluster.failOver(A, Budget.forHeap(4 << 20));
    cluster.idle(10, A, S);
    cluster.seal(A, SmallCluster.events(REQ, 10_000, i -> i));
    cluster.seal(S, SmallCluster.events(ACK, 100, i -> 9_999 - i));

    cluster.virtual.runFor(300_000);

    assertThat(cluster.verdictsOf("long")).hasSize(100).containsOnly(Verdict.MET);
  }

  /** The store takes those of a long rule, so they need not wait for their turns. */
  @Test
  void thoseOfALongRuleGetThemWithinSeconds() {
    var cluster = new SmallCluster(List.of("a", "s"), RULE, Budget.DEFAULT);
    cluster.failOver(A, Budget.forHeap(4 << 20));
    cluster.idle(10, A, S);
    for (int epoch = 0; epoch < 3; epoch++) {
      long first = epoch * 3_000L;
      cluster.seal(A, SmallCluster.events(REQ, 3_000, i -> first + i));
    }
    cluster.idle(2, S);
    cluster.seal(S, SmallCluster.events(ACK, 100, i -> 8_999 - i));

    cluster.virtual.runFor(5_000);

    assertThat(cluster.verdictsOf("long")).hasSize(100).containsOnly(Verdict.MET);
  }

  /** They leave epochs partly opened, as large epochs do with steps of the usual length. */
  private static Budget withShortSteps(long heapMib) {
    return new Budget(heapMib << 20, 2_000);
  }
}
