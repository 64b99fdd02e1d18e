package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import obligo.backtest.Budget;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** A tenth of a default partition: five nodes of fifty, and a tenth of a heap of 3 GiB. */
class DayLongHoldsTest {
  private static final int EPOCHS = 90_000;
  private static final long LOG_HEAP_BYTES = (3L << 30) / 10;
  private static final List<String> NODES = List.of("n0", "n1", "n2", "n3", "n4");
  private static final String RULES =
      """
      event hold(id: int)
      event capture(id: int)
      rule day on h: hold at all expect eventually[0,864000] capture(id == h.id) at here
      rule canary on h: hold at all expect hold(id == h.id) at here
      """;

  /** With a twentieth of that heap, which pending sets would fill in a third of the time. */
  @Test
  void oneInEachEpochLeavesTheLogRoomForOtherRules() {
    run(RULES, NODES.size(), EPOCHS);
  }

  /** Only a silence can keep the instances of a short rule open for hours. */
  @Test
  void soDoesOneThatWaitsForASilentNode() {
    run(
        RULES.replace("864000] capture(id == h.id) at here", "30] capture(id == h.id) at n4"),
        4,
        EPOCHS / 2);
  }

  private static void run(String rules, int sendingNodes, int epochs) {
    var heaps =
        new Conditions() {
          @Override
          public Budget budget() {
            return Budget.forHeap(LOG_HEAP_BYTES / 20);
          }

          @Override
          public Budget budgetOf(Address node) {
            return Budget.DEFAULT;
          }
        };
    long[] newest = {-1};
    var plan =
        new VirtualCluster.Plan(
            Rules.compile(rules, new Topology(NODES, Map.of())),
            new Layout(Collections.nCopies(NODES.size(), 0), 1),
            Tuning.DEFAULT,
            1,
            false);
    var cluster =
        new VirtualCluster(
            plan,
            new VirtualTime(),
            heaps,
            (_, _, epoch, _, _, _) -> newest[0] = Math.max(newest[0], epoch));
    cluster.start();

    for (int epoch = 0; epoch <= epochs; epoch++) {
      for (int node = 0; node < sendingNodes; node++) {
        cluster.save(
            node, Batch.sealed(epoch, List.of(new Event(0, new long[] {epoch}, Event.NO_TEXTS))));
      }
      cluster.runFor(100);
    }

    assertThat(newest[0]).isGreaterThanOrEqualTo(epochs - 5);
  }
}
