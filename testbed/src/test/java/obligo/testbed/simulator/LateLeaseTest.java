package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import obligo.engine.Tuning;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.model.Verdict;
import org.junit.jupiter.api.Test;

/** All processes of a node with a local journal ask for the lease in the same term. */
class LateLeaseTest {
  @Test
  void anIdleNodeTakesBackTheLeaseThatItsDeadPredecessorGotAfterIt() {
    var run =
        new ScriptedCluster(
            new Topology(List.of("a", "b"), Map.of()),
            Tuning.DEFAULT,
            "rule r on p: pay at a expect once[0,100] approve(k == p.k) at b");
    int idle = run.numberOf("b");
    run.seal("b", 0, 0, run.event("approve", 7));
    run.save("b", Batch.closing(new Position(1, 0)));
    run.runFor(4_000);
    ScriptedCluster.Links sound = run.links;

    long arrivalMs = run.time.nowMs() + 3_000;
    run.links =
        (from, _, arriveAfterMs) ->
            arriveAfterMs.accept(from.participant() == idle ? arrivalMs - run.time.nowMs() : 5);
    run.restart("b");
    run.runFor(1_000);
    run.links = sound;
    run.restart("b");
    run.runFor(1_990);
    // The log's notice that the lease has gone is lost, and a closed node writes no more records.
    run.links =
        (_, to, arriveAfterMs) -> {
          if (to.participant() != idle) {
            arriveAfterMs.accept(5);
          }
        };
    run.runFor(500);
    run.links = sound;
    run.seal("a", 0, 0, run.event("pay", 7));
    run.runFor(10_000);

    assertThat(run.verdicts).containsExactly(Verdict.MET);
  }
}
