package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.backtest.Budget;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/**
 * A hub has room for under half of the batches. Each asks about the past, and also waits for epochs
 * that the ledgers have yet to send. Every request has one answer, which must be counted once.
 */
class FullRouterTest {
  private static final int EPOCHS = 20;
  private static final int REQUESTS = 100;

  private final SmallCluster cluster =
      new SmallCluster(
          List.of("a", "b", "c"),
          """
          rule past on r: req at a expect count[-1,0](ack(k == r.k) at others) == 1
          rule future on r: req at a expect count[0,100](ack(k == r.k) at others) == 1
          """,
          Budget.DEFAULT);
  private int answers;

  FullRouterTest() {
    cluster.failOver(3, Budget.forHeap(1 << 19));
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      long first = (long) epoch * REQUESTS;
      cluster.seal(0, events(REQ, REQUESTS, i -> first + i));
      cluster.seal(1, events(ACK, REQUESTS, i -> first + i));
      cluster.idle(1, 2);
    }
  }

  @Test
  void thePastIsAnsweredWhileTheLedgersPause() {
    cluster.virtual.runFor(60_000);

    assertThat(cluster.verdictsOf("past")).hasSize(EPOCHS * REQUESTS).containsOnly(Verdict.MET);
    assertThat(cluster.verdictsOf("future")).isEmpty();
  }

  @Test
  void aBatchThatIsAnsweredAgainCountsNoMatchTwice() {
    cluster.beforeHubAnswers(() -> answers++);
    cluster.virtual.runFor(60_000);
    cluster.idle(200, 0, 1, 2);

    assertThat(cluster.verdictsOf("future")).hasSize(EPOCHS * REQUESTS).containsOnly(Verdict.MET);
    assertThat(answers).as("answers with matches").isGreaterThan(EPOCHS);
  }
}
