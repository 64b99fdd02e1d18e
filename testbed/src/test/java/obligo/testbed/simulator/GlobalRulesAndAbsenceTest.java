package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.backtest.Budget;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** One ledger is silent, and the other has all its answers in before the instances begin. */
class GlobalRulesAndAbsenceTest {
  private static final String LOOK_BACK = "expect once[100,105] req at all\n";

  @Test
  void everyInstanceOfOnEpochThatTheOtherProvesIsMet() {
    SmallCluster cluster = cluster("rule r on epoch " + LOOK_BACK);

    beat(cluster, 1_800);

    assertThat(cluster.verdictsOf("r", 100, 1_790)).hasSize(1_690).containsOnly(Verdict.MET);
  }

  @Test
  void soIsThatOfARuleOfOnStartWhichIsAddedMeanwhile() {
    String first = "rule r on epoch expect req at all\n";
    SmallCluster cluster = cluster(first);
    beat(cluster, 400);

    long start = cluster.change(first + "rule added on start " + LOOK_BACK);
    beat(cluster, start + 10);

    assertThat(cluster.verdictsOf("added")).containsExactly(Verdict.MET);
  }

  private static SmallCluster cluster(String rules) {
    var cluster = new SmallCluster(List.of("a", "b"), rules, Budget.DEFAULT);
    cluster.idle(10, 1);
    return cluster;
  }

  private static void beat(SmallCluster cluster, long untilEpoch) {
    while (cluster.nextEpoch(0) < untilEpoch) {
      cluster.seal(0, events(REQ, 1, _ -> 0));
      cluster.tick();
    }
  }
}
