package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.backtest.Budget;
import obligo.golden.KnownBug;
import obligo.model.Event;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** An instance in the heap takes very many steps a span of epochs at a time. */
class HorizonTest {
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final int A = 0;
  private static final int B = 1;

  @Test
  void anInstanceWithFewStepsAwaitsNoSilentNodeThatItDoesNotNeed() {
    assertThatTheLastMatchBreaksIt(10);
  }

  @Test
  @KnownBug(value = "many-steps", fails = "its verdict while c is silent")
  void norDoesOneWithVeryMany() {
    assertThatTheLastMatchBreaksIt(300);
  }

  private static void assertThatTheLastMatchBreaksIt(int stepsAnEpoch) {
    var cluster =
        new SmallCluster(
            NODES,
            """
            rule r on r: req at a
              expect every[0,200] x: ack at b then (x.n == 0 and eventually[0,3] req(k == x.k) at c)
            """,
            Budget.DEFAULT);
    for (long epoch = 0; epoch < 100; epoch++) {
      long first = stepsAnEpoch * epoch;
      cluster.seal(A, events(REQ, epoch == 0 ? 1 : 0, _ -> 0));
      cluster.seal(B, events(ACK, stepsAnEpoch, i -> first + i));
      cluster.tick();
    }
    cluster.seal(B, List.of(new Event(ACK, new long[] {0, 1}, Event.NO_TEXTS)));
    cluster.idle(100, A, B);

    assertThat(cluster.verdictsOf("r"))
        .as("its verdict while c is silent")
        .containsExactly(Verdict.BROKEN);
  }
}
