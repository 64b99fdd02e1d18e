package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** Instances of which each judgement is costly. */
class CostlyInstancesTest {
  private static final String CHEAP =
      "rule cheap on l: leg at a expect not capture(id == l.id) at c\n";

  @Test
  void aRuleWithNestedOrderedStepsTakesTurnsAndIsNamed() {
    var run =
        onOneCore(
            """
            rule saga on h: auth at a expect some[0,900] p: capture(id == h.id, after h) at all
              then some[-60,60] l: leg(id == h.id, before h, before p) at all
              then sum[-6,18](ref of auth(id == h.id, before p) at here)
                != nodes(capture(id == l.id, after h, after p, after l) at all)
            """);
    for (int first = 0; first < 400; first += 20) {
      run.seal(A, events(AUTH, first, first + 20));
    }
    run.seal(A, events(LEG, -1, 0));
    run.idle(5);

    assertThat(run.cluster.leader(A).orElseThrow().monitor().status().costly())
        .containsOnlyKeys("saga");
    assertThat(run.verdicts).containsOnlyOnce(Verdict.MET);
  }

  @Test
  void oneInstanceWithAStepForEachPaymentMakesNoOtherRuleLate() {
    var run =
        onOneCore(
            """
            rule booked on h: auth at a expect every[0,500] p: capture() at b
              then eventually[0,2] capture(ref == p.id) at b
            """,
            0.02);
    run.seal(A, events(AUTH, 0, 1));
    int epochs = 150;
    for (int epoch = 0; epoch < epochs; epoch++) {
      run.seal(B, events(CAPTURE, 500L * epoch, 500L * epoch + 500));
      run.seal(A, events(LEG, 0, 1));
      assertThat(run.verdicts.size())
          .as("verdicts of the cheap rule")
          .isGreaterThanOrEqualTo(epoch - 3);
    }
  }

  /** A stored instance's obligations cannot be declined, and c has half a core. */
  @Test
  void norDoStoredInstancesThatAskAboutTheRecentPastOfAHotKey() {
    var run =
        new StoringCluster(
            CHEAP
                + """
                rule hot on h: auth at a expect some[0,100] l: leg(id == h.id) at b
                  then once[0,20] capture(id == l.ref, ref > h.ref) at c
                """) {
          @Override
          public Capacity capacityOf(Address seat) {
            return seat.participant() == C ? Capacity.ONE_CORE.withCores(0.5) : Capacity.UNLIMITED;
          }
        };
    int instances = 2_000;
    run.seal(A, events(AUTH, 0, instances));
    run.idle(30);
    run.seal(C, Collections.nCopies(8_000, new Event(CAPTURE, new long[] {-1, 0}, Event.NO_TEXTS)));
    run.seal(
        B,
        IntStream.range(0, instances)
            .mapToObj(id -> new Event(LEG, new long[] {id, -1}, Event.NO_TEXTS))
            .toList());
    for (int epoch = 0; epoch < 30; epoch++) {
      run.seal(A, events(LEG, 0, 1));
      assertThat(run.verdicts.size()).as("verdicts of the cheap rule").isGreaterThan(epoch - 4);
    }
  }

  private static StoringCluster onOneCore(String costly) {
    return onOneCore(costly, 1);
  }

  /** The owner has only this part of its core. */
  private static StoringCluster onOneCore(String costly, double part) {
    return new StoringCluster(CHEAP + costly) {
      @Override
      public long durableAgeEpochs() {
        return 300;
      }

      @Override
      public Capacity capacityOf(Address seat) {
        return seat.participant() == A ? Capacity.ONE_CORE.withCores(part) : Capacity.UNLIMITED;
      }
    };
  }
}
