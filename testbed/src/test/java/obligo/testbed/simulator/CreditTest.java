package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;

/** What protects a peer's heap should not delay verdicts that there is room for. */
class CreditTest {
  private static final int HEAP_BYTES = 32 << 20;
  private static final int SMALL_HEAP_BYTES = 2 << 20;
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

  /** Obligations about a group go through the hub, which is participant 3. */
  @Test
  void norDoesAHubThatFillsUpWithWhatWaitsForIt() {
    int rate = 100;
    int epochs = 150;
    var cluster =
        new SmallCluster(
            List.of("a", "b", "silent"),
            """
            rule waits on r: req at a expect not ack(k == r.k) at others
            rule prompt on r: req at a expect not ack(k == r.k) at here
            """,
            Budget.DEFAULT);
    cluster.failOver(3, Budget.forHeap(SMALL_HEAP_BYTES));

    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = (long) rate * epoch;
      cluster.seal(0, events(REQ, rate, i -> first + i));
      cluster.idle(1, 1);
    }
    cluster.idle(100, 0, 1);

    assertThat(cluster.verdictsOf("prompt").size()).isEqualTo(rate * epochs);

    cluster.idle(epochs + 200, 0, 1, 2);
    assertThat(cluster.verdictsOf("waits")).hasSize(rate * epochs).containsOnly(Verdict.MET);
  }

  /** The flows are too thin to go direct. */
  @Test
  void norDoesTheNodeIfItIsAskedThroughAHub() {
    int[] owners = IntStream.rangeClosed(1, 16).toArray();
    int rate = 5;
    int epochs = 100;
    var cluster =
        new SmallCluster(
            IntStream.rangeClosed(0, owners.length).mapToObj(node -> "n" + node).toList(),
            """
            rule waits on r: req at others expect not ack(k == r.k) at n0
            rule prompt on r: req at others expect not ack(k == r.k) at here
            """,
            Budget.DEFAULT);
    cluster.failOver(0, Budget.forHeap(SMALL_HEAP_BYTES));

    for (int epoch = 0; epoch < epochs; epoch++) {
      for (int owner : owners) {
        long first = 100L * epoch + (long) rate * owner;
        cluster.seal(owner, events(REQ, rate, i -> first + i));
      }
      cluster.tick();
    }
    cluster.idle(100, owners);

    assertThat(cluster.verdictsOf("prompt").size()).isEqualTo(rate * owners.length * epochs);
  }

  /** The flows are too thin to go direct. The hub's lowest watermark is that of the silent node. */
  @Test
  void aHubStillStopsTheOwnersOfAFullNodeWhileAnotherNodesLedgerIsSilent() {
    int silent = 17;
    var cluster =
        new SmallCluster(
            IntStream.rangeClosed(0, silent).mapToObj(node -> "n" + node).toList(),
            """
            rule long on r: req at others expect always[0,3000] not ack(k == r.k) at n0
            rule waits on r: ack at n1 expect not ack(k == r.k) at n17
            """,
            Budget.DEFAULT);
    cluster.failOver(0, Budget.forHeap(SMALL_HEAP_BYTES));

    for (int epoch = 0; epoch < 400; epoch++) {
      cluster.seal(1, events(ACK, 1, _ -> -1));
      for (int owner = 2; owner < silent; owner++) {
        long first = 100L * epoch + 2L * owner;
        cluster.seal(owner, events(REQ, 2, i -> first + i));
      }
      cluster.idle(1, 0);
    }

    assertThat(Scales.bytesReachedFrom(cluster.monitor(0))).isLessThan(SMALL_HEAP_BYTES / 2);
  }

  /** The instances have no deadline, and are too many for their owner, so they take turns. */
  @Test
  void whatIsWithheldFromANodeThatIsGoneDoesNotKeepOthersFromTheirTurns() {
    int rate = 50;
    int epochs = 100;
    var cluster =
        new SmallCluster(
            List.of("a", "gone", "alive"),
            """
            rule stuck on r: req at a expect eventually req(k == r.k) at gone
            rule other on r: ack at a expect eventually ack(k == r.k) at alive
            """,
            Budget.DEFAULT);
    cluster.failOver(0, Budget.forHeap(SMALL_HEAP_BYTES));
    cluster.virtual.leader(1).orElseThrow().stop();

    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = (long) rate * epoch;
      cluster.seal(0, events(epoch == 10 ? ACK : REQ, rate, i -> first + i));
      cluster.idle(1, 2);
    }
    cluster.idle(600, 0, 2);
    cluster.seal(2, events(ACK, rate, i -> 10L * rate + i));
    cluster.idle(1_500, 0, 2);

    assertThat(cluster.verdictsOf("other")).hasSize(rate).containsOnly(Verdict.MET);
  }
}
