package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import obligo.backtest.Completion;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.model.Topology;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** A coincidence that random faults bring about once in many thousand runs. */
class HubsTest {
  private static final Layout LAYOUT = new Layout(List.of(0, 1), 2);
  private static final RuleSet RULES =
      Rules.compile(
          "event tick() rule quiet on epoch expect not tick at all",
          new Topology(List.of("a", "b"), Map.of()));

  private boolean successorsAreApart = true;

  private final Conditions network =
      new Conditions() {
        @Override
        public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
          if (!successorsAreApart || from.replica() != 1 || to.replica() != 1) {
            arriveAfterMs.accept(1);
          }
        }
      };

  @Test
  void newHubsFindEachOtherThoughEachWasAnsweredByTheOthersPredecessor() {
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(RULES, LAYOUT, Tuning.DEFAULT, 0, false),
            new VirtualTime(),
            network,
            (_, _, _, _, _, _) -> {});
    cluster.start();
    cluster.runFor(1_000);
    VirtualMonitor first = cluster.leader(LAYOUT.hub(0)).orElseThrow();
    VirtualMonitor second = cluster.leader(LAYOUT.hub(1)).orElseThrow();
    cluster.lead(new Address(LAYOUT.hub(0), 1), 1);
    cluster.lead(new Address(LAYOUT.hub(1), 1), 1);
    cluster.runFor(1_000);
    for (int node = 0; node < LAYOUT.nodes(); node++) {
      cluster.save(node, Batch.sealed(0, List.of()));
      cluster.save(node, Batch.closing(new Position(1, 0)));
    }
    cluster.runFor(3_000);
    first.stop();
    second.stop();
    successorsAreApart = false;
    cluster.runFor(20_000);

    assertThat(new Completion(cluster).whatIsLeft()).isEmpty();
  }
}
