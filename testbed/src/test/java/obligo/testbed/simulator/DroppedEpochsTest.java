package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.engine.Tuning;
import obligo.language.ChangeDetails;
import obligo.model.Batch;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A rule that starts at once reads epochs that the journals have dropped. Those are a gap for it,
 * but not for the instances that were answered for them in time.
 */
class DroppedEpochsTest {
  private static final String OLD =
      """
      rule stored on x: auth at a expect eventually[0,400] capture(id == x.id) at PLACE
      rule global on start expect always[0,400] not capture(id == 1) at PLACE
      """;
  private static final String NEW =
      """
      rule eager on x: leg at a expect eventually[0,20] capture(id == x.id) at PLACE
        or once[1,900] capture(ref == x.ref) at PLACE
      rule back on x: leg at a expect once[1,900] capture(id == x.id) at PLACE
      """;

  @ParameterizedTest
  @CsvSource({"b, 8, false", "all, 8, false", "all, 1, false", "b, 8, true", "all, 1, true"})
  void theyAreUnknownOnlyToThoseThatAskTooLate(String place, int fewNodes, boolean hasARealGap) {
    StoringCluster nodes = start(OLD.replace("PLACE", place), fewNodes);
    nodes.seal(A, events(AUTH, 1, 2));
    nodes.idle(20);
    var end = hasARealGap ? Batch.End.GAP : Batch.End.SEAL;
    nodes.end(B, new Batch(nodes.epoch, 0, List.of(), end, nodes.epoch, false, false));
    nodes.idle(180);
    assertThat(nodes.cluster.journal(B).first()).isGreaterThan(30);

    nodes.change(ChangeDetails.asked(true, "", ""), (OLD + NEW).replace("PLACE", place));
    nodes.idle(120);
    nodes.seal(A, events(LEG, 2, 3));
    nodes.idle(12);
    nodes.restart(A);
    nodes.idle(120);

    assertThat(nodes.named)
        .containsExactlyInAnyOrder(
            "eager 0 UNDECIDED",
            "back 0 UNDECIDED",
            "stored 0 " + (hasARealGap ? "UNDECIDED" : "BROKEN"),
            "global -1 " + (hasARealGap ? "UNDECIDED" : "MET"));
  }

  private static StoringCluster start(String rules, int mostWithoutKeepers) {
    var nodes =
        new StoringCluster(rules) {
          @Override
          Tuning tuning() {
            return new Tuning(Ledger.EPOCH_MS, Tuning.DEFAULT.fingerprintBits(), 3);
          }

          @Override
          public int fewNodes() {
            return mostWithoutKeepers;
          }
        };
    List.of(A, B, C).forEach(node -> nodes.cluster.journal(node).retain(0));
    return nodes;
  }
}
