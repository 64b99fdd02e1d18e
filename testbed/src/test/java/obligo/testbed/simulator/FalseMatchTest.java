package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.engine.Tuning;
import obligo.model.Event;
import obligo.model.Topology;
import org.junit.jupiter.api.Test;

/** An owner stops catching up while it counts too many of its obligations as deferred. */
class FalseMatchTest {
  private static final Tuning ONE_BIT_AT_ONCE = new Tuning(100, 1, 300);

  /**
   * The settler takes some steps to load its history, and the fingerprint then meets a stranger.
   */
  @Test
  void anObligationThatIsAskedAgainAfterAFalseMatchNoLongerCountsAsDeferred() {
    var run =
        new ScriptedCluster(
            new Topology(List.of("a", "b"), Map.of()),
            ONE_BIT_AT_ONCE,
            Capacity.ONE_CORE.withCores(0.2),
            "rule r on p: pay at a expect count[-20,500](approve(k == p.k) at b) >= 1");
    Event[] others =
        IntStream.range(1, 10_000).mapToObj(key -> run.event("approve", key)).toArray(Event[]::new);
    for (int epoch = 0; epoch < 10; epoch++) {
      run.seal("b", epoch, epoch, others);
    }
    run.seal("a", 0, 9);
    run.runFor(3_000);
    run.seal("a", 10, 10, run.event("pay", 0));
    run.runFor(3_000);

    var owner = run.cluster.leader(run.numberOf("a")).orElseThrow().monitor();
    assertThat(owner.status().openInstances()).isOne();
    assertThat(IdleCheck.sleepersOf(owner)).isEmpty();
  }
}
