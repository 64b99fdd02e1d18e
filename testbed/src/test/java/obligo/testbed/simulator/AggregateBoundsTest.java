package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.model.Batch;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** A field that is declared {@code >= 0} bounds its aggregates, whatever a gap hides. */
class AggregateBoundsTest {
  private static final int FEE = 3;

  @Test
  void aSumIsNotNegative() {
    assertThat(verdictsBesideAGap("sum")).containsExactly(Verdict.MET);
  }

  @Test
  void norIsTheLeast() {
    assertThat(verdictsBesideAGap("min")).containsExactly(Verdict.MET);
  }

  private static List<Verdict> verdictsBesideAGap(String aggregate) {
    var run =
        new StoringCluster(
            """
            event fee(id: int, amount: int >= 0)
            rule r on h: auth at a expect %s[0,2](amount of fee at b) >= h.ref
            """
                .formatted(aggregate));
    run.seal(A, events(AUTH, 0, 1));
    run.seal(B, events(FEE, 1, 2));
    run.end(B, new Batch(run.epoch, 0, List.of(), Batch.End.GAP, run.epoch, false, false));
    run.idle(20);
    return run.verdicts;
  }
}
