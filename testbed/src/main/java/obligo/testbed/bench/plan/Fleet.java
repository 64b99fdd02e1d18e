package obligo.testbed.bench.plan;

import static java.util.Comparator.comparingDouble;

import java.util.ArrayList;
import java.util.List;
import obligo.model.BadInput;
import obligo.node.deployment.Machine;

/** Machines that are filled evenly with nodes, a large one counting for two. */
public final class Fleet {
  private static final class Berth {
    final Machine machine;
    final int size;
    int nodes;
    double load;

    Berth(Machine machine, int size) {
      this.machine = machine;
      this.size = size;
    }
  }

  private final List<Berth> berths = new ArrayList<>();
  private final long mostNodes;

  /** The limit is for a small machine. */
  public Fleet(List<Machine> small, List<Machine> large, int mostNodes) {
    large.forEach(machine -> berths.add(new Berth(machine, 2)));
    small.forEach(machine -> berths.add(new Berth(machine, 1)));
    this.mostNodes = mostNodes;
  }

  static Fleet alike(List<Machine> machines) {
    return new Fleet(machines, List.of(), Integer.MAX_VALUE);
  }

  /** For busy nodes, each of which needs a core for its compiler at first, whatever its rate. */
  public static Fleet sharingOut(int nodes, List<Machine> machines) {
    return new Fleet(machines, List.of(), Math.ceilDiv(nodes, Math.max(1, machines.size())));
  }

  boolean isEmpty() {
    return berths.isEmpty();
  }

  /** Puts a node on the machine that will then have the least load for its size. */
  Machine house(double load) {
    Berth best =
        berths.stream()
            .filter(berth -> berth.nodes < mostNodes * berth.size)
            .min(comparingDouble(berth -> (berth.load + load) / berth.size))
            .orElseThrow(
                () -> new BadInput("the nodes do not fit; add machines, or raise --most-nodes"));
    best.nodes++;
    best.load += load;
    return best.machine;
  }
}
