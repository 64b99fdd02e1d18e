package obligo.testbed.simulator;

import static obligo.model.Verdict.BROKEN;
import static obligo.model.Verdict.MET;
import static obligo.model.Verdict.UNDECIDED;
import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.HUB;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Batch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source may restate in the middle of an epoch, even of one whose start it has missed. */
class RestatementsTest {
  @ParameterizedTest
  @CsvSource({"b", "all"})
  void aGapThatKeepsStatesKnowsWhichKeysAreOffButMayHideEvents(String place) {
    StoringCluster nodes =
        LateMatchesTest.cluster(
            """
            not held(id == x.id) at PLACE
            state held(id) from capture to leg
            rule past on x: auth(ref > 2) at a expect once[900,900] not held(id == x.id) at PLACE
            rule hidden on x: auth(ref == 3) at a expect once[900,900] auth() at b
            """
                .replace("PLACE", place));
    nodes.end(B, new Batch(0, 0, List.of(), Batch.End.GAP, 0, false, false));
    var marks = new Batch.Marks(List.of(), 0, true);
    nodes.cluster.save(A, Batch.sealed(1, events(AUTH, 1, 3)));
    nodes.cluster.save(
        B, new Batch(1, 0, events(CAPTURE, 2, 4), Batch.End.GAP, 1, true, false, marks));
    nodes.cluster.save(StoringCluster.C, Batch.sealed(nodes.epoch++, List.of()));
    nodes.idle(899);
    assertThat(nodes.verdicts).containsExactlyInAnyOrder(MET, BROKEN);

    nodes.verdicts.clear();
    IntStream.rangeClosed(A, HUB).forEach(nodes::stop);

    IntStream.rangeClosed(A, HUB).forEach(nodes::restart);
    nodes.seal(A, events(AUTH, 3, 5));
    nodes.idle(50);
    assertThat(nodes.verdicts).containsExactlyInAnyOrder(MET, MET, BROKEN, BROKEN, UNDECIDED);
  }

  @ParameterizedTest
  @CsvSource({"SEAL, b", "GAP, b", "GAP, all"})
  void onlyLaterEventsTurnKeysOn(Batch.End end, String place) {
    StoringCluster nodes =
        LateMatchesTest.cluster(
            "held(id == x.id) at " + place + "\nstate held(id) from capture to leg");
    nodes.seal(B, events(CAPTURE, 1, 2));
    var marks = new Batch.Marks(List.of(), 1, end == Batch.End.GAP);
    nodes.end(B, new Batch(1, 0, events(CAPTURE, 2, 4), end, 1, true, false, marks));
    for (int epochs : List.of(0, 1500)) {
      nodes.idle(epochs);
      IntStream.rangeClosed(A, HUB).forEach(nodes::restart);
      nodes.seal(A, events(AUTH, 1, 4));
      nodes.idle(50);
      assertThat(nodes.verdicts).containsExactlyInAnyOrder(BROKEN, BROKEN, MET);
      nodes.verdicts.clear();
    }
    nodes.end(B, new Batch(nodes.epoch, 0, List.of(), Batch.End.GAP, nodes.epoch, false, false));
    nodes.seal(A, events(AUTH, 1, 4));
    nodes.idle(50);
    assertThat(nodes.verdicts).containsExactly(UNDECIDED, UNDECIDED, UNDECIDED);
  }
}
