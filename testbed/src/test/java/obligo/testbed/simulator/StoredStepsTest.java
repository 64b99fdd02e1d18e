package obligo.testbed.simulator;

import static obligo.testbed.simulator.StoringCluster.A;
import static obligo.testbed.simulator.StoringCluster.AUTH;
import static obligo.testbed.simulator.StoringCluster.B;
import static obligo.testbed.simulator.StoringCluster.C;
import static obligo.testbed.simulator.StoringCluster.CAPTURE;
import static obligo.testbed.simulator.StoringCluster.LEG;
import static obligo.testbed.simulator.StoringCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongConsumer;
import obligo.backtest.Capacity;
import obligo.engine.catchup.CatchUpLimits;
import obligo.model.Verdict;
import obligo.state.MemoryStateStore;
import obligo.state.Table;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** The further steps of stored instances and of global rules. */
class StoredStepsTest {
  @Test
  void aStepIsAskedOfANodeThatOnlyAHalfStoredEpochHasRead() {
    var run =
        new StoringCluster(
            """
            rule paid on h: auth at a expect some[0,900] p: capture(id == h.id) at b
              then eventually[0,200] leg(ref == p.ref) at c
            rule other on l: leg at a expect eventually[0,9000] auth(id == l.id) at c
            """) {
          @Override
          public Capacity capacityOf(Address seat) {
            return new Capacity(100_000, 0, 0, 1_000, 8 << 20);
          }

          @Override
          public CatchUpLimits catchUpLimits() {
            return CatchUpLimits.USUAL.withWorkAStep(512);
          }
        };
    run.seal(A, events(AUTH, 0, 40));
    run.idle(20);
    run.seal(A, events(LEG, 0, 20_000));
    while (run.cluster.stores().of(A).rows(Table.INSTANCES) <= 40) {
      run.idle(1);
    }
    for (int id = 0; id < 40; id++) {
      run.seal(B, events(CAPTURE, id, id + 1));
    }
    run.idle(120);
    run.seal(C, events(LEG, 0, 40));
    run.idle(250);

    assertThat(run.verdicts).hasSize(40).containsOnly(Verdict.MET);
  }

  /** A new step asks a group through the hub, until every member has stored it. */
  @Test
  void aMatchThatOneMembersStoreTellsFirstDecidesAStep() {
    var run =
        new StoringCluster(
            """
            rule paid on h: auth at a expect some[0,30] p: capture(id == h.id) at b
              then from h eventually[0,900] leg(ref == p.ref) at all
            """) {
          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            arriveAfterMs.accept(
                from.participant() == HUB
                    ? 300
                    : from.participant() == C && to.participant() == A ? 20_000 : 2);
          }
        };
    run.seal(A, events(AUTH, 0, 5));

    run.idle(19);
    run.seal(B, events(CAPTURE, 0, 5));
    run.idle(50);
    run.seal(A, events(LEG, 0, 5));
    run.idle(20);

    assertThat(run.verdicts).hasSize(5).containsOnly(Verdict.MET);
  }

  /** Its epochs are released by the time that it comes to its second step. */
  @Test
  void theRowOfADecidedInstanceThatCountsNodesGoes() {
    var run =
        new StoringCluster(
            """
            rule paid on h: auth at a expect some[0,40] p: capture(id == h.id) at b
              then some[0,40] l: leg(ref == p.ref) at c
              then eventually[0,10] nodes(auth(ref == l.id + 7) at all) >= 2
            """) {
          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            arriveAfterMs.accept(from.participant() == C && to.participant() == A ? 800 : 2);
          }
        };
    run.seal(A, events(AUTH, 0, 1));
    run.idle(20);
    MemoryStateStore beforeTheVerdict = run.cluster.stores().of(A).copy();
    run.seal(B, events(CAPTURE, 0, 1));
    run.seal(C, events(LEG, 0, 1));
    run.idle(130);
    run.restartWith(A, beforeTheVerdict);
    run.idle(80);

    assertThat(run.verdicts).containsExactly(Verdict.BROKEN);
    assertThat(run.cluster.stores().of(A).rows(Table.INSTANCES)).isZero();
  }

  @Test
  void aGlobalRuleWithStepsCanBeAbandonedWhileItsEventsCome() {
    String kept = "rule kept on l: leg at a expect eventually[0,5] auth(id == l.id) at a\n";
    var run =
        new StoringCluster(
            kept
                + """
                rule shipped on epoch expect every[0,0] h: auth at a
                  then eventually[0,200] capture(id == h.id) at b
                """);
    for (int id = 0; id < 150; id++) {
      run.seal(A, events(AUTH, id, id + 1));
      if (id == 10) {
        run.change(kept, "shipped");
      }
    }

    assertThat(run.verdicts).hasSizeGreaterThan(10).containsOnly(Verdict.UNDECIDED);
  }
}
