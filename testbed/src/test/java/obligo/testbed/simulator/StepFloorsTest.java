package obligo.testbed.simulator;

import static obligo.model.Verdict.MET;
import static obligo.model.Verdict.UNDECIDED;
import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.golden.KnownBug;
import obligo.language.ChangeDetails;
import obligo.model.Batch;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored steps that read further back than those of the instances which were stored before. */
class StepFloorsTest {
  private static final String KEPT =
      """
      event stop(ref: int)
      state booked(ref) from leg to stop
      rule kept on x: auth(id == 0) at a expect always[0,9000] not capture(id == x.id) at all
      """;

  /** One instance is stored throughout, and the state of the key 1 is on from the start. */
  private static StoringCluster clusterWith(String rules) {
    var run = new StoringCluster(KEPT + rules);
    run.seal(C, events(LEG, 1, 2));
    run.seal(A, events(AUTH, 0, 1));
    return run;
  }

  private static String rule(String place, String body) {
    return "rule r on x: auth(id == 1) at a expect every[0,300] p: capture(id == x.id) at %s then %s"
        .formatted(place, body);
  }

  @ParameterizedTest
  @ValueSource(strings = {"booked(ref == p.ref) at c", "previous leg(ref == p.ref) at c"})
  void thoseOfALateTriggerReadFromItsOwnEpoch(String body) {
    StoringCluster run = clusterWith(rule("b", body));
    run.idle(100);
    run.seal(C, events(LEG, 1, 2));
    run.seal(B, events(CAPTURE, 1, 2));
    run.idle(100);

    run.end(A, LateMatchesTest.late(Batch.sealed(run.epoch, events(AUTH, 1, 2)), 1, 110));
    run.idle(300);

    assertThat(run.verdicts).containsExactly(MET);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "historically[0,300] booked(ref == p.ref) at c",
        "once[0,900] leg(ref == p.ref) at c"
      })
  void thoseOfARuleThatStartsAtOnceReadWhatTheJournalsHave(String body) {
    StoringCluster run = startingAtOnce(rule("b", body));

    run.seal(B, events(CAPTURE, 1, 2));
    run.idle(320);

    assertThat(run.verdicts).containsExactly(MET);
  }

  @Test
  void aStateBeforeTheFloorIsNotOff() {
    assertThat(verdictsOfAMatchBeforeTheFloor()).singleElement().isIn(MET, UNDECIDED);
  }

  @Test
  @KnownBug(value = "shared-floor", fails = "actual: .UNDECIDED. to")
  void andItIsReadIfTheJournalHasIt() {
    assertThat(verdictsOfAMatchBeforeTheFloor()).containsExactly(MET);
  }

  /** The first match to come sets the floor, and the second has its key and is earlier. */
  private static List<Verdict> verdictsOfAMatchBeforeTheFloor() {
    StoringCluster run =
        startingAtOnce(rule("all", "historically[0,300] booked(ref == p.ref) at c"));

    run.stop(B);
    run.seal(B, events(CAPTURE, 1, 2));
    run.idle(5);
    run.seal(C, events(CAPTURE, 1, 2));
    run.idle(20);
    run.restart(B);
    run.idle(320);

    return run.verdicts;
  }

  /** The rule's instance has been stored when this returns. */
  private static StoringCluster startingAtOnce(String rule) {
    StoringCluster run = clusterWith("");
    run.idle(500);
    run.change(ChangeDetails.asked(/* startsNow= */ true, "", ""), KEPT + rule);
    run.idle(80);
    run.seal(A, events(AUTH, 1, 2));
    run.idle(30);
    return run;
  }
}
