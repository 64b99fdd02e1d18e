package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.backtest.Budget;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** Journals keep what the rules that are in force, or are to be, can read. */
class LookBackTest {
  private static final int A = 0;
  private static final int B = 1;

  private final SmallCluster cluster =
      new SmallCluster(List.of("a", "b"), lookingBack(25_920_000), Budget.DEFAULT);

  @Test
  void journalsAreTrimmedOnceALongLookBackIsGoneAndAfterARestartToo() {
    cluster.idle(100, A, B);
    cluster.change(lookingBack(10));
    cluster.idle(1_400, A, B);
    assertThat(cluster.virtual.journal(B).first()).isGreaterThan(700);

    cluster.restartAll();
    cluster.idle(1_500, A, B);
    assertThat(cluster.virtual.journal(B).first()).isGreaterThan(2_200);
  }

  @Test
  void aLookBackThatReturnsFindsAllThatItReads() {
    cluster.change(lookingBack(10));
    cluster.idle(2_000, A, B);
    long start = cluster.change(lookingBack(1_000));
    cluster.idle((int) (start - 1_000 - cluster.nextEpoch(B)), A, B);
    cluster.seal(B, events(ACK, 1, _ -> 7));
    cluster.idle(1, A);
    cluster.idle(999, A, B);
    cluster.restartAll();

    cluster.seal(A, events(REQ, 2, i -> 7 + i));
    cluster.idle(50, A, B);

    assertThat(cluster.verdictsOf("seen", start, start + 1))
        .containsExactlyInAnyOrder(Verdict.MET, Verdict.BROKEN);
  }

  private static String lookingBack(int epochs) {
    return "rule seen on r: req at a expect once[0,%d] ack(k == r.k) at b".formatted(epochs);
  }
}
