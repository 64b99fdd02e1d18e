package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Verdict;
import obligo.monitor.Budget;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;

/** What protects a peer's heap should not delay verdicts that there is room for. */
class CreditTest {
  private static final int HEAP_BYTES = 32 << 20;
  private static final int DELAY_MS = 20;

  @Test
  void aBurstThatFitsInAHubIsOnTimeThoughOthersHoldMuchThere() {
    int burst = 5_000;
    int[] nodes = IntStream.range(0, 40).toArray();
    var cluster =
        new SmallCluster(
            IntStream.of(nodes).mapToObj(node -> "n" + node).toList(),
            """
            rule long on r: req at n0 expect always[0,900] not ack(k == r.k) at others
            rule prompt on r: req at n1 expect not ack(k == r.k) at others
            """,
            Budget.forHeap(HEAP_BYTES),
            DELAY_MS);
    for (int epoch = 0; epoch < 50; epoch++) {
      long first = 200L * epoch;
      cluster.seal(0, events(REQ, 100, i -> first + i));
      cluster.seal(1, events(REQ, 20, i -> first + 100 + i));
      cluster.idle(1, IntStream.of(nodes).skip(2).toArray());
    }

    cluster.seal(1, events(REQ, burst, i -> -1 - i));
    cluster.idle(5, IntStream.of(nodes).filter(node -> node != 1).toArray());

    assertThat(cluster.verdictsOf("prompt", 50, 51).size()).isEqualTo(burst);
    assertThat(cluster.verdictsOf("prompt")).containsOnly(Verdict.MET);
  }

  /** The node is full before the owner is so far ahead that it would take it for lagging. */
  @Test
  void aNodeThatFillsUpWhileItsLedgerIsSilentHoldsUpNoOtherRule() {
    int rate = 300;
    int epochs = 150;
    var cluster =
        new SmallCluster(
            List.of("a", "silent"),
            """
            rule waits on r: req at a expect not ack(k == r.k) at silent
            rule prompt on r: req at a expect not ack(k == r.k) at here
            """,
            Budget.forHeap(HEAP_BYTES));
    cluster.failOver(0, Budget.DEFAULT);

    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = (long) rate * epoch;
      cluster.seal(0, events(REQ, rate, i -> first + i));
      cluster.tick();
    }
    cluster.idle(100, 0);

    assertThat(cluster.verdictsOf("prompt").size()).isEqualTo(rate * epochs);
    assertThat(Scales.bytesReachedFrom(cluster.monitor(1))).isLessThan(HEAP_BYTES / 4);

    cluster.idle(epochs + 50, 0, 1);
    assertThat(cluster.verdictsOf("waits")).hasSize(rate * epochs).containsOnly(Verdict.MET);
  }
}
