package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** The cases of bugs about wrong or missing verdicts, as they were reported. */
class ReportedVerdictsTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int PING = 0;
  private static final int PAY = 1;
  private static final int APPROVE = 2;
  private static final int ACK = 3;
  private static final String EVENTS =
      """
      event ping(k: int)
      event pay(k: int)
      event approve(k: int)
      event ack(k: int)
      event freeze(k: int)
      event thaw(k: int)
      state frozen(k) from freeze to thaw
      """;

  private final List<Verdict> verdicts = new ArrayList<>();

  /** W2. A fitting {@code ack} crosses a new subscription at one of the ledger's phases. */
  @Test
  void aFeedThatBeginsHidesNoMatch() {
    for (int delayMs : List.of(1, 5, 10, 20, 30, 40)) {
      for (int phaseMs = 0; phaseMs < 100; phaseMs += 5) {
        payWhilePingsGoOn(delayMs, phaseMs);

        assertThat(verdicts)
            .as("packets take %d ms, and b seals %d ms late", delayMs, phaseMs)
            .hasSize(1_560)
            .containsOnly(Verdict.MET);
      }
    }
  }

  /** W19. The dead process's request arrives at 9 s, and the notice to its successor is lost. */
  @Test
  void aLateRequestForTheLeaseDoesNotCutOffAnIdleNode() {
    var time = new VirtualTime();
    VirtualCluster cluster =
        cluster(
            List.of("a", "b"),
            "rule approved on p: pay at a expect once[0,100] approve(k == p.k) at b",
            time,
            (from, to, arriveAfterMs) -> {
              long nowMs = time.nowMs();
              boolean isHeldUp = from.participant() == B && nowMs >= 6_000 && nowMs < 7_000;
              if (to.participant() != B || nowMs < 9_000 || nowMs >= 9_500) {
                arriveAfterMs.accept(isHeldUp ? 9_000 - nowMs : 5);
              }
            });
    cluster.useLocalJournals();
    cluster.start();
    time.at(2_000, () -> cluster.save(B, Batch.sealed(0, List.of(event(APPROVE, 7)))));
    time.at(2_100, () -> cluster.save(B, Batch.closing(new Position(1, 0))));
    time.at(6_000, () -> cluster.lead(new Address(B, 0), 0));
    time.at(7_000, () -> cluster.lead(new Address(B, 0), 0));
    time.at(12_000, () -> cluster.save(A, Batch.sealed(0, List.of(event(PAY, 7)))));
    cluster.runFor(60_000);

    assertThat(verdicts).containsExactly(Verdict.MET);
  }

  private void payWhilePingsGoOn(int delayMs, int phaseMs) {
    var time = new VirtualTime();
    VirtualCluster cluster =
        cluster(
            List.of("a", "b", "c"),
            """
            rule pinged on p: ping at a expect eventually[0,10] ack(k == p.k) at all
            rule paid on p: pay at a expect once[1,5] approve(k == p.k) at all
              and not frozen(k == p.k) at all and eventually[0,10] ack(k == p.k) at all
            """,
            time,
            (_, _, arriveAfterMs) -> arriveAfterMs.accept(delayMs));
    cluster.start();
    for (int epoch = 0; epoch < 90; epoch++) {
      for (int node : List.of(0, 1, 2)) {
        Batch batch = Batch.sealed(epoch, pingsAndPayments(node, epoch));
        time.at(2_000 + 100L * epoch + (node == B ? phaseMs : 0), () -> cluster.save(node, batch));
      }
    }
    cluster.runFor(20_000);
  }

  private static List<Event> pingsAndPayments(int node, int epoch) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; node <= B && epoch < 75 && i < 20; i++) {
      events.add(event(node == A ? PING : ACK, 1_000 + 20L * epoch + i));
    }
    Integer type =
        Map.of(List.of(B, 58), APPROVE, List.of(A, 60), PAY, List.of(B, 60), ACK)
            .get(List.of(node, epoch));
    for (int key = 0; type != null && key < 60; key++) {
      events.add(event(type, key));
    }
    return events;
  }

  private VirtualCluster cluster(
      List<String> nodes, String rules, VirtualTime time, ScriptedCluster.Links links) {
    verdicts.clear();
    var layout = new Layout(Collections.nCopies(nodes.size(), 0), 1);
    RuleSet compiled = Rules.compile(EVENTS + rules, new Topology(nodes, Map.of()));
    return new VirtualCluster(
        new VirtualCluster.Plan(compiled, layout, Tuning.DEFAULT, 1, false),
        time,
        new Conditions() {
          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            links.carry(from, to, arriveAfterMs);
          }
        },
        (_, _, _, _, verdict, _) -> verdicts.add(verdict));
  }

  private static Event event(int type, long key) {
    return new Event(type, new long[] {key}, Event.NO_TEXTS);
  }
}
