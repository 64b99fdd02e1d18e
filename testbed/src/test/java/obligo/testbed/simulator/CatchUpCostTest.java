package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.backtest.Budget;
import obligo.engine.Monitor;
import obligo.engine.MonitorStatus;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** What catch-up costs, in counted work. */
class CatchUpCostTest {
  private static final String ACKED =
      "rule acked on r: req at a expect eventually[0,10] ack(k == r.k) at b";

  @Test
  void aRestartCostsByWhatIsOpenAndNotByTheEpochsSince() {
    SmallCluster cluster =
        start("rule acked on r: req at a expect eventually[0,250] ack(k == r.k) at b");
    for (int epoch = 0; epoch < 200; epoch++) {
      long first = 1_000L * epoch;
      cluster.seal(0, events(REQ, epoch == 3 ? 201 : 200, i -> first + i));
      cluster.seal(1, events(ACK, 200, i -> first + i));
      cluster.tick();
    }
    cluster.idle(10, 0, 1);
    long settlerBefore = monitor(cluster, 1).workDone();
    cluster.failOver(0, Budget.DEFAULT);
    cluster.idle(60, 0, 1);
    assertThat(cluster.verdictsOf("acked")).hasSize(40_001).containsOnlyOnce(Verdict.BROKEN);
    assertThat(monitor(cluster, 0).workDone()).isLessThan(2_000);
    assertThat(monitor(cluster, 1).workDone() - settlerBefore).isLessThan(4_000);
  }

  @Test
  void aHotKeysMatchesDoNotMultiplyItsInstances() {
    SmallCluster cluster =
        start("rule few on r: req at a expect count[-30,0](ack(k == r.k) at b) <= 3000");
    for (int epoch = 0; epoch < 100; epoch++) {
      cluster.seal(0, events(REQ, 100, _ -> 7));
      cluster.seal(1, events(ACK, 100, _ -> 7));
      cluster.tick();
    }
    cluster.idle(10, 0, 1);
    assertThat(cluster.verdictsOf("few", 0, 30)).hasSize(3_000).containsOnly(Verdict.MET);
    assertThat(cluster.verdictsOf("few", 30, 100)).hasSize(7_000).containsOnly(Verdict.BROKEN);
    assertThat(monitor(cluster, 0).workDone() + monitor(cluster, 1).workDone()).isLessThan(100_000);
  }

  @Test
  void whatWaitsForASilentLedgerIsNamedAndIsDecidedAsItComesBack() {
    SmallCluster cluster = start(ACKED);
    for (int epoch = 0; epoch < 200; epoch++) {
      long key = epoch;
      cluster.seal(0, events(REQ, 1, _ -> key));
      cluster.tick();
    }
    cluster.idle(100, 0);
    assertThat(monitor(cluster, 0).status().waits())
        .containsExactly(new MonitorStatus.Wait(1, -1, Map.of("acked", 200L), false));
    cluster.seal(1, events(ACK, 1, _ -> 0));
    cluster.idle(10, 0);
    assertThat(cluster.verdictsOf("acked")).containsExactly(Verdict.MET);
    cluster.idle(100, 0, 1);
    cluster.idle(100, 0);
    assertThat(cluster.verdictsOf("acked", 1, 200)).hasSize(90).containsOnly(Verdict.BROKEN);
    cluster.idle(130, 0, 1);
    assertThat(cluster.verdictsOf("acked", 1, 200)).hasSize(199).containsOnly(Verdict.BROKEN);
  }

  @Test
  void parkedInstancesCanBeAbandoned() {
    SmallCluster cluster = start(ACKED);
    cluster.seal(0, events(REQ, 5, i -> i));
    cluster.idle(100, 0);
    var _ = cluster.change("rule other on r: ack at a expect ack at a", "acked");
    cluster.idle(10, 0);
    assertThat(cluster.verdictsOf("acked")).hasSize(5).containsOnly(Verdict.UNDECIDED);
  }

  private static SmallCluster start(String rules) {
    var cluster = new SmallCluster(List.of("a", "b"), rules, Budget.DEFAULT);
    cluster.restartAll();
    cluster.virtual.runFor(1_000);
    return cluster;
  }

  private static Monitor monitor(SmallCluster cluster, int node) {
    return cluster.virtual.leader(node).orElseThrow().monitor();
  }
}
