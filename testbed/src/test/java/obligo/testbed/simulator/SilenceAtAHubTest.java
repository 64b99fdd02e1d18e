package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.HUB;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import org.junit.jupiter.api.Test;

/** An epoch costs a hub the same however long a node that its rule reads has been silent. */
class SilenceAtAHubTest {
  @Test
  void underARuleWithADeadline() {
    assertThatItsWorkIsLevel("eventually[0,9]");
  }

  @Test
  @KnownBug(value = "K135", fails = "the hub's work")
  void andUnderOneWithNone() {
    assertThatItsWorkIsLevel("eventually");
  }

  private static void assertThatItsWorkIsLevel(String operator) {
    var run =
        new StoringCluster("rule r on epoch expect " + operator + " (capture at b and leg at c)");
    var _ = workWhileCIsSilent(run, 50);
    long early = workWhileCIsSilent(run, 20);
    var _ = workWhileCIsSilent(run, 500);

    assertThat(workWhileCIsSilent(run, 20)).as("the hub's work").isLessThan(2 * early);
  }

  private static long workWhileCIsSilent(StoringCluster run, int epochs) {
    var hub = run.cluster.leader(HUB).orElseThrow().monitor();
    long before = hub.workDone();
    for (long end = run.epoch + epochs; run.epoch < end; run.epoch++) {
      run.cluster.save(A, Batch.sealed(run.epoch, List.of()));
      run.cluster.save(B, Batch.sealed(run.epoch, events(CAPTURE, 0, 1)));
      run.cluster.runFor(100);
    }
    return hub.workDone() - before;
  }
}
