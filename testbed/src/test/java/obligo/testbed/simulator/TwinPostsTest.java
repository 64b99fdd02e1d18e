package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.model.Batch;
import obligo.model.Batch.Delay;
import obligo.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Epoch 30 of b has a capture of key 2, one of key 1, and a twin of that which may be a repeat. */
class TwinPostsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          auth at a expect count[0,100](P at b) <= 1      ; UNDECIDED
          auth at a expect count[0,100](P at all) >= 2    ; UNDECIDED
          auth at a expect count[30,30](P at b) <= 1      ; UNDECIDED
          auth at a expect count[30,50](P at b) <= 1      ; UNDECIDED
          auth at a expect count[0,30](P at b) <= 1       ; UNDECIDED
          auth at a expect sum[0,100](id of P at b) <= 1  ; UNDECIDED
          auth at a expect sum[0,100](id of P at b) == 2  ; UNDECIDED
          auth at a expect sum[0,100](id of P at all) > 1 ; UNDECIDED
          auth at a expect count[0,100](P at b) <= 2      ; MET
          auth at a expect eventually[0,100] P at b       ; MET
          auth at a expect always[0,100] not P at b       ; BROKEN
          auth at a expect some[0,50] c: P at b then eventually[0,50] capture(id == x.id, after c) at b; UNDECIDED
          capture at b expect once[0,50] auth(id == x.id) at a; BROKEN MET UNDECIDED
          capture at b expect count[-9,9](P at here) <= 1 ; MET UNDECIDED UNDECIDED
          capture(id == 1) at b expect not once[0,9] capture(id == x.id, before x) at here; UNDECIDED UNDECIDED
          capture(id == 1) at b expect always[0,9] not capture(id == x.id, after x) at all; UNDECIDED UNDECIDED
          capture at b expect count[-9,0](capture(id == x.id, not after x) at here) <= 1; MET UNDECIDED UNDECIDED
          capture(id == 2) at b expect not once[0,9] capture(id == x.id, before x) at all; MET
          capture(id == 1) at b expect not once[0,9] capture(id == 2, before x) at here; BROKEN UNDECIDED
          capture(id == 1) at b expect count[0,9](capture(id == x.id, not before x) at here) <= 1; UNDECIDED UNDECIDED
          capture(id == 1) at b expect eventually[0,9] capture(id == x.id, after x) at here; UNDECIDED UNDECIDED
          auth at a expect always[0,29] not P at b ; MET
          auth at a expect count[0,29](P at b) >= 1 ; BROKEN
          auth at a expect count[31,50](P at b) >= 1 ; BROKEN
          auth at a expect count[30,30](P at b) == 2 ; UNDECIDED
          auth at a expect count[30,30](P at b) == 1 ; UNDECIDED
          auth at a expect sum[30,30](id of P at b) <= 1 ; UNDECIDED
          auth at a expect always[0,50] count[0,0](P at b) <= 1 ; UNDECIDED
          auth at a expect eventually[30,30] count[0,0](P at all) >= 2 ; UNDECIDED
          auth at a expect some[30,30] c: P at b then count[0,0](capture(id == c.id) at b) >= 2; UNDECIDED
          auth at a expect always[30,50] not P at b ; BROKEN
          """)
  void noVerdictRestsOnTheTwinAndTheOthersAreGiven(String rule, String verdicts) {
    assertVerdicts(rule, verdicts);
  }

  @Test
  void theOriginalAloneMeetsAWindowThatBeginsInItsEpoch() {
    assertVerdicts("auth at a expect eventually[30,50] P at b", "MET");
  }

  @Test
  void aTwinInAVersionsFirstEpochHasNoInstanceOfARemovedRule() {
    var nodes = new StoringCluster("rule r on x: capture at b expect x.id <= 100");
    nodes.idle(10);
    nodes.change("rule other on x: leg at a expect x.id <= 100");
    nodes.cluster.runFor(2_000);
    long start = nodes.cluster.rulebook(0).version(2).start();
    nodes.idle((int) (start - nodes.epoch));
    assertThat(nodes.epoch).isEqualTo(start);
    Event capture = events(CAPTURE, 500, 501).getFirst();
    List<Event> both = List.of(capture, capture);
    var marks = new Batch.Marks(List.of(Delay.NONE, Delay.OF_A_TWIN), 0, false);
    nodes.end(B, LateMatchesTest.with(Batch.sealed(nodes.epoch, both), both, marks));
    nodes.idle(10);

    assertThat(nodes.named).isEmpty();
  }

  private static void assertVerdicts(String rule, String verdicts) {
    String text = rule.replace("P", "capture(id == x.id)");
    for (long storedAtAge : List.of(3L, 10_000L)) {
      var nodes =
          new StoringCluster("rule r on x: " + text) {
            @Override
            public long durableAgeEpochs() {
              return storedAtAge;
            }
          };
      nodes.seal(A, events(AUTH, 1, 2));
      nodes.idle(29);
      List<Event> captures =
          Stream.of(2, 1, 1).map(id -> events(CAPTURE, id, id + 1).getFirst()).toList();
      var marks = new Batch.Marks(List.of(Delay.NONE, Delay.NONE, Delay.OF_A_TWIN), 0, false);
      nodes.end(B, LateMatchesTest.with(Batch.sealed(30, captures), captures, marks));
      nodes.idle(130);

      assertThat(nodes.verdicts.stream().map(Enum::name).sorted().collect(Collectors.joining(" ")))
          .as("stored at %d", storedAtAge)
          .isEqualTo(verdicts);
    }
  }
}
