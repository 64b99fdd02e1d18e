package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.backtest.Budget;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** A successor has no room for the instances with distant deadlines that it takes over. */
class StuckRoomTest {
  private static final int A = 0;
  private static final int S = 1;
  private static final int T = 2;
  private static final int NOTE = 2;
  private static final Budget SMALL = Budget.forHeap(2 << 20);
  private static final String RULES =
      """
      event note(k: int, text: text)
      rule quick on q: ack at a expect not req at here
      rule long on n: note at a expect eventually[0,864000] ack(k == n.k) at s
      rule past on r: req at a expect count[-3000,-1](ack(k == r.k, n >= 0) at t) >= 1
      """;

  @Test
  void aFewLargeOnesDoNotHoldUpItsOtherRules() {
    var cluster = new SmallCluster(List.of("a", "s", "t"), RULES, Budget.DEFAULT);
    openLargeInstances(cluster, 20);
    cluster.failOver(A, SMALL);

    assertThat(quickVerdictsIn(100, cluster)).isGreaterThan(95);
    assertThatTheyAreJudged(20, cluster);
  }

  /** Node t takes very short steps, so it is still reading for the last instance when it dies. */
  @Test
  void norDoesASettlerThatDiesWhileItReadsItsJournal() {
    var cluster = new SmallCluster(List.of("a", "s", "t"), RULES, Budget.DEFAULT, 10);
    cluster.failOver(T, new Budget(2 << 20, 50));
    for (int epoch = 0; epoch < 3_000; epoch++) {
      cluster.seal(A, List.of());
      cluster.seal(S, List.of());
      cluster.seal(T, events(ACK, 50, i -> i));
    }
    cluster.idle(50, A, S, T);
    openLargeInstances(cluster, 60);
    cluster.seal(A, events(REQ, 1, _ -> 1));
    cluster.failOver(A, SMALL);
    cluster.virtual.runFor(120);
    cluster.virtual.leader(T).orElseThrow().stop();

    assertThat(quickVerdictsIn(400, cluster)).isGreaterThan(395);
    assertThatTheyAreJudged(60, cluster);
  }

  private static void openLargeInstances(SmallCluster cluster, int count) {
    for (int key = 0; key < count; key++) {
      cluster.seal(
          A, List.of(new Event(NOTE, new long[] {key}, new String[] {"x".repeat(60_000)})));
      cluster.idle(1, S, T);
    }
    cluster.idle(10, A, S, T);
  }

  private static int quickVerdictsIn(int epochs, SmallCluster cluster) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      cluster.seal(A, events(ACK, 1, _ -> 0));
      cluster.idle(1, S);
    }
    return cluster.verdictsOf("quick").size();
  }

  private static void assertThatTheyAreJudged(int count, SmallCluster cluster) {
    cluster.seal(S, events(ACK, count, i -> i));
    cluster.idle(300, A, S);
    assertThat(cluster.verdictsOf("long")).hasSize(count).containsOnly(Verdict.MET);
  }
}
