package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import obligo.golden.KnownBug;
import obligo.model.Verdict;
import obligo.state.Table;
import org.junit.jupiter.api.Test;

/** A row that outlives its instance is visited by each later event with its key. */
class DecidedRowsTest {
  private static final int INSTANCES = 1_000;

  @Test
  void allRowsGoThatOneEventHasSatisfiedThoughTheHeapHoldsFewOfTheirKeys() {
    assertThat(rowsLeftBy("eventually[0,1h] capture(id == h.id) at b", 1)).isZero();
  }

  @Test
  @KnownBug(value = "H311-rest", fails = "rows of decided instances")
  void soDoThoseOfACountThatHasBeenReached() {
    assertThat(rowsLeftBy("count[0,1h](capture(id == h.id) at b) >= 2", 2))
        .as("rows of decided instances")
        .isZero();
  }

  private static long rowsLeftBy(String formula, int captures) {
    var run =
        new StoringCluster("rule hold on h: auth at a expect " + formula) {
          @Override
          public int weightOfAPiece() {
            return 8;
          }
        };
    run.seal(A, Collections.nCopies(INSTANCES, events(AUTH, 1, 2).getFirst()));
    run.idle(200);
    assertThat(run.cluster.stores().of(B).rows(Table.OBLIGATIONS)).isEqualTo(INSTANCES);

    run.seal(B, Collections.nCopies(captures, events(CAPTURE, 1, 2).getFirst()));
    run.idle(200);

    assertThat(run.verdicts).hasSize(INSTANCES).containsOnly(Verdict.MET);
    return run.cluster.stores().of(B).rows(Table.OBLIGATIONS);
  }
}
