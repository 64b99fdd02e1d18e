package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import obligo.golden.KnownBug;
import obligo.model.Verdict;
import obligo.state.Keys;
import obligo.state.Table;
import org.junit.jupiter.api.Test;

/** A stored instance's row is read into the heap whole, so it must not grow with its matches. */
class StoredDistinctTest {
  @Test
  void aSumKeepsItsRowSmall() {
    assertItsRowIsLevel("sum");
  }

  @Test
  @KnownBug(value = "H89-rest", fails = "its largest row")
  void soDoesADistinct() {
    assertItsRowIsLevel("distinct");
  }

  private static void assertItsRowIsLevel(String aggregate) {
    assertThat(largestRow(aggregate, 200))
        .as("its largest row")
        .isLessThan(3 * largestRow(aggregate, 20));
  }

  private static int largestRow(String aggregate, int epochs) {
    var run =
        new StoringCluster(
            "rule r on h: auth at a expect %s[0,700](ref of capture at b) < 1000000000"
                .formatted(aggregate));
    run.seal(A, events(AUTH, 0, 1));
    run.idle(60);
    for (long epoch = 0; epoch < epochs; epoch++) {
      run.seal(B, events(CAPTURE, 100 * epoch, 100 * epoch + 100));
    }
    run.idle(100);
    var store = run.cluster.stores().of(A).copy().open(_ -> {});
    int bytes =
        store.scan(Table.INSTANCES, Keys.first(), Keys.end(), Integer.MAX_VALUE).stream()
            .mapToInt(row -> row.value().length)
            .max()
            .orElseThrow();
    run.idle(700);
    assertThat(run.verdicts).containsExactly(Verdict.MET);
    return bytes;
  }
}
