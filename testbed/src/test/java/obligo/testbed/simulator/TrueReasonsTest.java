package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.model.Batch;
import org.junit.jupiter.api.Test;

/** A reason speaks only of what was answered, and only of its own instance. */
class TrueReasonsTest {
  @Test
  void aStateIsNotCalledUnknownInAnEpochThatItsNodeHasNotReached() {
    var run =
        new StoringCluster(
            """
            state paid(id) from capture to leg
            rule r on h: auth at a expect paid(id == h.id) at b and eventually[0,3] leg(id == h.id) at c
            """);
    run.idle(1);
    run.end(B, new Batch(1, 0, List.of(), Batch.End.GAP, 1, false, false));
    run.seal(B, events(CAPTURE, 7, 8));
    run.idle(8);
    for (long epoch = run.epoch; epoch < 40; epoch++) {
      run.cluster.save(A, Batch.sealed(epoch, events(AUTH, 7, epoch == 20 ? 8 : 7)));
      run.cluster.save(C, Batch.sealed(epoch, List.of()));
      run.cluster.runFor(1_000);
    }

    assertThat(run.reasons).containsExactly("no leg");
  }

  @Test
  void aStepIsNamedAfterTheEventOfItsOwnInstance() {
    var run =
        new StoringCluster(
            "rule r on epoch expect every[0,0] h: auth at a then eventually[0,3] capture(id == h.id) at b");
    run.seal(A, events(AUTH, 3, 5));
    run.seal(B, events(CAPTURE, 3, 5));
    run.idle(10);
    run.seal(A, events(AUTH, 3, 4));
    run.idle(20);

    assertThat(run.reasons).containsExactly("auth at +0; no capture (for the auth at +0)");
  }

  @Test
  void aStoredStepDeniesNothingOfEpochsThatItDidNotAskAbout() {
    var run =
        new StoringCluster(
            """
            rule r on h: auth at a expect some[0,100] p: capture(id == h.id) at b
              then eventually[0,50] leg(ref == p.ref) at b
            """);
    run.seal(A, events(AUTH, 0, 1));
    run.seal(B, events(LEG, 0, 1));
    run.idle(58);
    run.seal(B, events(CAPTURE, 0, 1));
    run.idle(100);

    assertThat(run.reasons).singleElement().asString().containsPattern("no leg .* from \\+\\d\\d");
  }
}
