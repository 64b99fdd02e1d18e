package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import org.junit.jupiter.api.Test;

/** An owner has a minute of light epochs to catch up on, behind one that sets its hub back. */
class CautionTest {
  private static final int NODES = 8;
  private static final int BURST = 2_000;
  private static final int BACKLOG = 600;

  @Test
  void aHubThatWasBehindForAMomentDoesNotSlowItForLong() {
    int[] nodes = IntStream.range(0, NODES).toArray();
    var cluster =
        new SmallCluster(
            IntStream.of(nodes).mapToObj(node -> "n" + node).toList(),
            """
            rule wide on r: req(n == 0, k >= 0) at n0 expect not ack(k == r.k) at others
            rule light on r: req(k < 0) at n0 expect not ack at here
            """,
            Budget.DEFAULT);
    cluster.failOver(NODES, Capacity.ONE_CORE.withCores(0.01));
    cluster.idle(30, nodes);
    for (int epoch = 0; epoch < 10; epoch++) {
      long first = (long) BURST * epoch;
      cluster.seal(0, events(REQ, BURST, i -> first + i));
      cluster.idle(1, IntStream.range(1, NODES).toArray());
    }
    for (int epoch = 0; epoch < 600 && cluster.verdictsOf("wide").size() < 10 * BURST; epoch++) {
      cluster.idle(1, nodes);
    }
    assertThat(cluster.verdictsOf("wide")).hasSize(10 * BURST);

    for (int epoch = 0; epoch < BACKLOG; epoch++) {
      for (int node : nodes) {
        cluster.seal(node, node == 0 ? events(REQ, 10, _ -> -1) : List.of());
      }
    }
    cluster.idle(20, nodes);

    assertThat(cluster.verdictsOf("light").size()).isEqualTo(10 * BACKLOG);
  }
}
