package obligo.testbed.simulator;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import obligo.backtest.Budget;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.NodeMonitor;
import obligo.engine.gate.IngestGate;
import obligo.model.Batch;

/** The gates of a simulated cluster's nodes, which refuse what those of processes would. */
final class Gates {
  private final VirtualTime time;
  private final Map<Integer, IngestGate> gates = new HashMap<>();

  Gates(VirtualTime time) {
    this.time = time;
  }

  /** For a node that has a leader, with this budget. */
  boolean admit(VirtualCluster cluster, int node, Budget budget, Batch batch) {
    var monitor = (NodeMonitor) cluster.leader(node).orElseThrow().monitor();
    return gates
        .computeIfAbsent(node, _ -> new IngestGate(cluster.offset(), () -> {}))
        .refusal(
            monitor.pressureIn(budget.heap()),
            List.of(batch),
            cluster.journal(node).position(),
            time.nowMs())
        .isEmpty();
  }
}
