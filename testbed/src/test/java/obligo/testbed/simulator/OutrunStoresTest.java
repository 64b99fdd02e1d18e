package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.engine.NodeMonitor;
import obligo.engine.gate.IngestGate;
import obligo.golden.KnownBug;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** A ledger is slowed before its journal fills a disk with what the stores cannot keep up with. */
class OutrunStoresTest {
  private static final int A = 0;
  private static final int S = 1;
  private static final Budget BUDGET = Budget.forHeap(1 << 18);
  private static final String RULE =
      "rule r on r: req at a expect eventually[0,864000] ack(k == r.k) at s";

  @Test
  void aLedgerIsRefusedForWantOfRoomWhileItOutrunsItsStore() {
    var cluster = new SmallCluster(List.of("a", "s"), RULE, BUDGET);
    cluster.delayStores(4_000);

    int refused = offer(cluster, 200, 900, S);

    assertThat(refused).isPositive();
    assertThat(shortage(cluster)).isEqualTo(IngestGate.Shortage.STORES);
    assertThat(cluster.hasRoom(A, events(ACK, 1, _ -> 0))).as("other events are taken").isTrue();
  }

  @Test
  void anotherRuleIsOnTimeWhileTheStoreKeepsUp() {
    assertThatAnotherRuleIsOnTime(0);
  }

  @Test
  @KnownBug(value = "outrun-store", fails = "verdicts of the other rule")
  void soItIsWhileTheLedgerOutrunsThat() {
    assertThatAnotherRuleIsOnTime(4_000);
  }

  private static void assertThatAnotherRuleIsOnTime(long storeDelayMs) {
    String other = " rule other on r: req(n == 1) at a expect not ack at here";
    var cluster = new SmallCluster(List.of("a", "s"), RULE + other, Budget.forHeap(1 << 20));
    cluster.delayStores(storeDelayMs);

    for (long epoch = 0; epoch < 300; epoch++) {
      long first = 200 * epoch;
      var all = new ArrayList<>(events(REQ, 199, i -> first + i));
      all.add(new Event(REQ, new long[] {first + 199, 1}, Event.NO_TEXTS));
      cluster.seal(A, all);
      cluster.idle(1, S);
    }

    assertThat(cluster.verdictsOf("other").size())
        .as("verdicts of the other rule")
        .isGreaterThanOrEqualTo(295);
  }

  /** Unchecked, the asked journal would keep 4,800 epochs that the ledger has sent. */
  @Test
  void soIsOneThatOutrunsTheNodeThatItAsks() {
    var cluster = new SmallCluster(List.of("a", "s"), RULE, Budget.DEFAULT);
    cluster.failOver(S, Capacity.ONE_CORE.withCores(0.0015));

    assertThat(offer(cluster, 50, 6_000, S)).isPositive();

    assertThat(cluster.nextEpoch(A) - cluster.virtual.journal(S).first()).isLessThan(3_000);
  }

  @Test
  void itIsNotRefusedWhileTheNodeThatItAsksIsAwayOrAfterThatHasReturned() {
    var cluster = new SmallCluster(List.of("a", "s"), RULE, Budget.DEFAULT);
    assertThat(offer(cluster, 5, 400, S)).isZero();

    cluster.virtual.leader(S).orElseThrow().pause(150_000);
    assertThat(offer(cluster, 5, 2_000, S)).isZero();

    cluster.seal(S, events(ACK, 5 * 2_400, i -> i));
    cluster.idle(100, A, S);
    assertThat(cluster.verdictsOf("r")).hasSize(5 * 2_400).containsOnly(Verdict.MET);
  }

  /** Returns in how many of these epochs the ledger was refused. */
  private static int offer(SmallCluster cluster, int events, int epochs, int... others) {
    int refused = 0;
    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = cluster.nextEpoch(A) * events;
      refused += cluster.offer(A, events(REQ, events, i -> first + i)) ? 0 : 1;
      cluster.idle(1, others);
    }
    return refused;
  }

  private static IngestGate.Shortage shortage(SmallCluster cluster) {
    return ((NodeMonitor) cluster.monitor(A)).pressureIn(BUDGET.heap()).instances().shortage();
  }
}
