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
import obligo.engine.Core;
import obligo.model.Batch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source may restate in the middle of an epoch, even of one whose start it has missed. */
class RestatementsTest {
  @ParameterizedTest
  @CsvSource({
    "OLD, SEAL, b",
    "NEW, SEAL, b",
    "OLD, GAP, b",
    "NEW, GAP, b",
    "OLD, GAP, all",
    "NEW, GAP, all"
  })
  void onlyLaterEventsTurnKeysOn(Core core, Batch.End end, String place) {
    StoringCluster nodes =
        LateMatchesTest.cluster(
            core, "held(id == x.id) at " + place + "\nstate held(id) from capture to leg");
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
