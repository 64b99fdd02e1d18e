package obligo.testbed.simulator;

import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.HUB;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import obligo.model.Batch;
import obligo.model.Evidence;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whichever path decides an instance, a sink can know its event by the verdict alone. */
class MetTriggersTest {
  @ParameterizedTest(name = "{0}, {1} epochs late, with a failover: {3}")
  @CsvSource(
      delimiter = ';',
      value = {
        "eventually[0,30] capture(id == x.id) at b; 0; 5; false",
        "eventually[0,30] capture(id == x.id) at b; 0; 5; true",
        "eventually[0,30] capture(id == x.id) at b; 7; 5; false",
        "always[0,10] not leg(id == x.id) at b; 0; 5; false",
        "eventually[0,30] capture() at b; 0; 5; false",
        "x.id >= 0; 0; 5; false",
        "x.id >= 0; 7; 5; false",
        "eventually[0,4000] capture(id == x.id) at b; 0; 700; true",
        "eventually[0,4000] capture(id == x.id) at b; 7; 700; true"
      })
  void aMetVerdictHasItsTriggerAndItsDelay(String formula, int delay, int wait, boolean failsOver) {
    StoringCluster nodes = cluster("rule r on x: auth at a expect " + formula);
    send(nodes, delay);
    nodes.idle(wait);
    if (failsOver) {
      List.of(A, HUB).forEach(nodes::restart);
    }
    nodes.seal(B, events(CAPTURE, 0, 3));
    nodes.idle(40);

    assertThat(nodes.verdicts).containsExactly(MET, MET, MET);
    assertThat(nodes.evidence)
        .containsExactlyInAnyOrderElementsOf(
            events(AUTH, 0, 3).stream().map(it -> new Evidence(it, "", delay)).toList());
  }

  @Test
  void soHasThatOfARuleThatWasRemovedBeforeItsTriggerCame() {
    StoringCluster nodes = cluster("rule r on x: auth at a expect x.id > 0");
    nodes.idle(20);
    nodes.change("rule other on x: leg at a expect x.id > 0");
    nodes.idle(200);
    send(nodes, 230);
    nodes.idle(10);

    assertThat(nodes.verdicts).containsExactly(BROKEN, MET, MET);
    assertThat(nodes.evidence).extracting(Evidence::delay).containsOnly(230);
    assertThat(nodes.evidence)
        .map(it -> Objects.requireNonNull(it.trigger()))
        .isEqualTo(events(AUTH, 0, 3));
  }

  @Test
  void withNoSinkOnlyTheOthersHaveEvidence() {
    var nodes = new StoringCluster("rule r on x: auth at a expect x.id > 0");
    send(nodes, 7);
    nodes.idle(10);

    assertThat(nodes.verdicts).containsExactly(BROKEN, MET, MET);
    assertThat(nodes.evidence).extracting(Evidence::delay).containsExactly(7);
  }

  private static void send(StoringCluster nodes, int delay) {
    nodes.idle(20);
    Batch batch = Batch.sealed(nodes.epoch, events(AUTH, 0, 3));
    nodes.end(A, delay == 0 ? batch : LateMatchesTest.late(batch, 3, delay));
  }

  private static StoringCluster cluster(String rules) {
    return new StoringCluster(rules) {
      @Override
      public boolean logsMetTriggers() {
        return true;
      }
    };
  }
}
