package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import obligo.backtest.Budget;
import obligo.formats.Format;
import obligo.golden.Golden;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.state.Keys;
import obligo.state.StateStore;
import obligo.state.Table;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One stored instance calls for more steps than its heap holds, while the node that they ask is
 * away.
 */
class WaitingStepsTest {
  private static final int EPOCHS = 60;
  private static final int AN_EPOCH = 100;

  /** Silence ends these steps, and no deadline of their instance comes with it. */
  @Test
  void itGoesOnThoughNothingMatchesItsSteps() {
    var run =
        inASmallHeap(
            "always every[0,0] c: capture at b then always[0,3] not leg(id == c.ref) at c");
    run.stop(C);
    for (long first = 0; first < EPOCHS * AN_EPOCH; first += AN_EPOCH) {
      run.seal(B, events(CAPTURE, first, first + AN_EPOCH));
    }
    run.seal(C, events(LEG, EPOCHS * AN_EPOCH - 1, EPOCHS * AN_EPOCH));
    run.restart(C);
    run.idle(1_200);

    assertThat(run.verdicts).containsExactly(Verdict.BROKEN);
  }

  @Test
  void itsHorizonAndAMatchThatWaitsAreWrittenAsTheyWere() {
    var run =
        inASmallHeap("every[0,300] c: capture at b then eventually[0,3] leg(id == c.ref) at c");
    run.stop(C);
    run.seal(B, events(CAPTURE, 0, 2_000));
    run.idle(20);
    run.seal(B, events(CAPTURE, 2_000, 2_001));
    run.idle(50);

    StateStore store = run.cluster.stores().of(A).copy().open(_ -> {});
    HexFormat hex = HexFormat.of();
    // Those are the letters of horizons, waiting matches and the summary of rows.
    List<String> rows =
        store.scan(Table.PROGRESS, Keys.first(), Keys.end(), 100).stream()
            .filter(row -> "mMz".indexOf(row.key()[0]) >= 0)
            .map(row -> hex.formatHex(row.key()) + " " + hex.formatHex(row.value()) + "\n")
            .toList();
    assertThat(rows).hasSize(3);
    Golden.of(Format.STATE_STORE.id()).pin("waiting-rows", String.join("", rows));
  }

  @Test
  void aMatchBeyondItsRoomBreaksItThoughNoStepEverEnds() {
    var run = inASmallHeap("every[0,300] c: capture at b then always not leg(id == c.ref) at c");
    for (long first = 0; first < EPOCHS * AN_EPOCH; first += AN_EPOCH) {
      run.seal(B, events(CAPTURE, first, first + AN_EPOCH));
    }
    run.idle(10);
    run.seal(C, events(LEG, EPOCHS * AN_EPOCH - 1, EPOCHS * AN_EPOCH));
    run.idle(1_200);

    assertThat(run.verdicts).as("verdicts").containsExactly(Verdict.BROKEN);
  }

  /** Their node is away at first, so the instance gets a horizon, and must get past it. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "every[0,300] c: capture at b then always not leg(id == c.ref) at c | BROKEN",
        "every c: capture at b then always[0,1d] not leg(id == c.ref) at c | BROKEN",
        "always every[0,0] c: capture at b then always not leg(id == c.ref) at c | BROKEN",
        "some[0,300] c: capture at b then eventually leg(id == c.ref) at c | MET",
        "some c: capture at b then some l: leg(id == c.ref) at c then l.ref > 0 | MET"
      })
  void stepsThatStayOpenHoldNothingBackOnceTheirNodeHasAnswered(String formula, Verdict right) {
    var run = inASmallHeap(formula);
    run.stop(C);
    sealCaptures(run);
    run.idle(10);
    assertThat(steps(run)).isBetween(1_000, 1_300);

    run.restart(C);
    run.idle(100);
    assertThat(run.cluster.leader(A).orElseThrow().monitor().status().costly()).isEmpty();
    run.seal(C, events(LEG, EPOCHS * AN_EPOCH - 1, EPOCHS * AN_EPOCH));
    run.idle(5);
    assertThat(run.verdicts).containsExactly(right);
  }

  /** The last capture, or the want of more, decides each of these while c is away. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "every[0,300] c: capture at b then (c.ref < 5999 and eventually leg(id == c.ref) at c)",
        "every[0,300] c: capture at b then"
            + " (always not leg(id == c.ref) at a and eventually leg(id == c.ref) at c)",
        "always[60,300] some[0,5] c: capture at b then eventually leg(id == c.ref) at c"
      })
  void noMatchWaitsThatCouldDecideWithoutTheSilentNode(String formula) {
    var run = inASmallHeap(formula);
    run.stop(C);
    sealCaptures(run);
    run.seal(A, events(LEG, EPOCHS * AN_EPOCH - 1, EPOCHS * AN_EPOCH));
    run.idle(20);

    assertThat(run.verdicts).containsExactly(Verdict.BROKEN);
  }

  private static void sealCaptures(StoringCluster run) {
    for (long first = 0; first < EPOCHS * AN_EPOCH; first += AN_EPOCH) {
      run.seal(B, events(CAPTURE, first, first + AN_EPOCH));
    }
  }

  private static int steps(StoringCluster run) {
    return run.cluster.stores().of(A).rows(Table.INSTANCES);
  }

  private static StoringCluster inASmallHeap(String formula) {
    var run =
        new StoringCluster("rule r on h: auth at a expect " + formula) {
          @Override
          public Budget budgetOf(Address seat) {
            return seat.participant() == A ? Budget.forHeap(4 << 20) : Budget.DEFAULT;
          }
        };
    run.seal(A, events(AUTH, 0, 1));
    run.idle(60);
    return run;
  }

  @ParameterizedTest
  @CsvSource({
    "-1, false, MET",
    "-1, true, MET",
    "5, false, BROKEN",
    "3000, true, BROKEN",
    "5999, false, BROKEN"
  })
  void itKeepsToItsRoomAndGetsItsVerdictOnceThatIsBack(
      long withoutLeg, boolean failsOver, Verdict right) {
    var run =
        inASmallHeap("every[0,300] c: capture at b then eventually[0,3] leg(id == c.ref) at c");
    run.stop(C);
    for (long first = 0; first < EPOCHS * AN_EPOCH; first += AN_EPOCH) {
      run.seal(B, events(CAPTURE, first, first + AN_EPOCH));
      List<Event> legs = events(LEG, first, first + AN_EPOCH);
      run.seal(C, legs.stream().filter(leg -> leg.words()[0] != withoutLeg).toList());
      if (failsOver && first % 1_000 == 0) {
        run.restart(A);
      }
    }
    run.idle(50);
    assertThat(run.cluster.stores().of(A).rows(Table.INSTANCES))
        .as("steps")
        .isBetween(1_000, 1_300);
    assertThat(run.cluster.leader(A).orElseThrow().monitor().status().costly()).containsKey("r");

    run.restart(C);
    for (int epoch = 0; epoch < 400; epoch++) {
      run.idle(1);
      assertThat(run.cluster.stores().of(A).rows(Table.INSTANCES)).as("steps").isLessThan(1_300);
    }
    assertThat(run.verdicts).containsExactly(right);
    assertThat(run.cluster.stores().of(A).rows(Table.PROGRESS)).as("small rows").isLessThan(30);
    assertThat(run.cluster.journal(C).first()).as("the first epoch kept").isGreaterThan(200);
  }
}
