package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import obligo.engine.Tuning;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a watermark has denied stays denied, through a rendezvous and across a restart. */
class WatermarkPromiseTest {
  private static final Topology TOPOLOGY = new Topology(List.of("a", "b", "c"), Map.of());

  @Test
  void aNodeThatGoesOverItsPastDoesNotPassAnOldStateOffAsALaterOne() {
    var run = replaysAFreeze("always[0,60] not frozen(k == p.k) at all", false);
    List.of("a", "b", "c").forEach(node -> run.seal(node, 41, 100));
    run.runFor(2_000);

    assertThat(run.verdicts).containsExactly(Verdict.MET, Verdict.MET);
    assertThat(run.lateMatches).isEmpty();
  }

  @Test
  void norDoesOneThatHadClosed() {
    var run = replaysAFreeze("eventually frozen(k == p.k) at all", true);
    List.of("a", "b", "c").forEach(node -> run.save(node, Batch.closing(new Position(41, 0))));
    run.runFor(2_000);

    assertThat(run.verdicts).containsExactly(Verdict.UNDECIDED, Verdict.UNDECIDED);
    assertThat(run.lateMatches).isEmpty();
  }

  /**
   * The first rule keeps the rendezvous for {@code ack} open. The second then needs two more feeds,
   * and a fitting {@code ack} crosses their subscription at one of the ledger's phases.
   */
  @ParameterizedTest(name = "packets take {0} ms")
  @ValueSource(ints = {10, 40})
  void aFitThatCrossesANewSubscriptionHidesNoMatchOfTheNewFeed(int delayMs) {
    String rules =
        """
        rule pinged on p: ping at a expect eventually[0,10] ack(k == p.k) at all
        rule paid on p: pay at a expect once[1,5] approve(k == p.k) at all
          and not frozen(k == p.k) at all and eventually[0,10] ack(k == p.k) at all
        """;
    for (int phaseMs = 0; phaseMs < 100; phaseMs += 10) {
      var run = new ScriptedCluster(TOPOLOGY, Tuning.DEFAULT, rules);
      run.links = (_, _, arriveAfterMs) -> arriveAfterMs.accept(delayMs);
      for (int epoch = 0; epoch < 90; epoch++) {
        for (String node : TOPOLOGY.nodes()) {
          Batch batch = Batch.sealed(epoch, pingsAndPayments(run, node, epoch));
          long afterMs = 100L * epoch + (node.equals("b") ? phaseMs : 0);
          run.time.after(afterMs, () -> run.save(node, batch));
        }
      }
      run.runFor(12_000);

      assertThat(run.verdicts).as("phase %d", phaseMs).hasSize(1_560).containsOnly(Verdict.MET);
      assertThat(run.lateMatches).isEmpty();
    }
  }

  /**
   * An account is thawed at b long before it pays. Then b loses its disk, and is sent all again.
   */
  private static ScriptedCluster replaysAFreeze(String formula, boolean closes) {
    var run =
        new ScriptedCluster(TOPOLOGY, Tuning.DEFAULT, "rule r on p: pay at a expect " + formula);
    run.seal("b", 0, 9, run.event("freeze", 1));
    run.seal("b", 10, 19, run.event("thaw", 1));
    run.seal("c", 0, 19);
    run.seal("a", 0, 18);
    run.runFor(1_000);
    run.seal("a", 19, 29, run.event("pay", 2));
    run.runFor(2_000);
    run.seal("a", 30, 40, run.event("pay", 1));
    run.seal("c", 20, 40);
    Batch last = new Batch(20, 0, List.of(), Batch.End.SEAL, 40, false, closes);
    run.save("b", last);
    run.runFor(2_000);

    run.cluster.loseDisk(run.numberOf("b"));
    run.seal("b", 0, 9, run.event("freeze", 1));
    run.restart("b");
    run.runFor(3_000);
    run.seal("b", 10, 19, run.event("thaw", 1));
    run.save("b", last);
    run.runFor(2_000);
    return run;
  }

  private static List<Event> pingsAndPayments(ScriptedCluster run, String node, int epoch) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; !node.equals("c") && epoch < 75 && i < 20; i++) {
      events.add(run.event(node.equals("a") ? "ping" : "ack", 1_000 + 20L * epoch + i));
    }
    String type = Map.of("b58", "approve", "a60", "pay", "b60", "ack").get(node + epoch);
    for (int key = 0; type != null && key < 60; key++) {
      events.add(run.event(type, key));
    }
    return events;
  }
}
