package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.backtest.Budget;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** One ledger stays so far ahead of another that the second always counts as lagging. */
class ClockOffsetTest {
  private static final int AHEAD = 0;
  private static final int BEHIND = 1;
  private static final int OFFSET = 100;

  @Test
  void manyMatchesOfTheLaggingNodeDelayNoVerdict() {
    SmallCluster cluster = start("on epoch expect count[-150,0](ack(n > 5) at behind) <= 5");

    send(cluster, 250, 0, 1_000);

    assertThat(cluster.verdictsOf("few", 0, 245)).hasSize(245).containsOnly(Verdict.MET);
  }

  @Test
  void instancesThatArePutAsideComeBackWhenTheLaggingNodeHasTheirEpochs() {
    SmallCluster cluster = start("on epoch expect not req(n > 5) at ahead and not ack at behind");

    send(cluster, 200, 2_000, 0);

    assertThat(cluster.verdictsOf("few", 0, 170)).hasSize(170).containsOnly(Verdict.MET);
    cluster.virtual.runFor(10_000);
    assertThat(cluster.verdictsOf("few")).hasSize(200);
    cluster.idle(1, BEHIND);
    cluster.virtual.runFor(10_000);
    assertThat(cluster.verdictsOf("few")).hasSize(201);
  }

  @Test
  void soDoThoseOfAnEvent() {
    SmallCluster cluster =
        start(
            "on r: ack at ahead expect always[0,120] (not req(n > r.n) at ahead and not ack(n > r.n) at behind)");
    cluster.seal(AHEAD, events(ACK, 1, _ -> 0));

    send(cluster, 260, 2_000, 1);

    assertThat(cluster.verdictsOf("few")).containsExactly(Verdict.MET);
  }

  private static void send(SmallCluster cluster, int epochs, int requests, int answers) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      cluster.seal(AHEAD, events(REQ, requests, i -> i));
      cluster.seal(BEHIND, events(ACK, answers, i -> i));
      cluster.tick();
    }
  }

  private static SmallCluster start(String rule) {
    var cluster = new SmallCluster(List.of("ahead", "behind"), "rule few " + rule, Budget.DEFAULT);
    cluster.idle(OFFSET, AHEAD);
    return cluster;
  }
}
