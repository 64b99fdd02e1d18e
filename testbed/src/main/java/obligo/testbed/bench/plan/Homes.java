package obligo.testbed.bench.plan;

import static java.util.Comparator.comparingDouble;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Placement.Home;
import obligo.testbed.workload.Meridian;

/** Decides where a workload's nodes run, as an operator who knew their rates would. */
public final class Homes {
  private Homes() {}

  public static Set<String> busy(Meridian workload) {
    return IntStream.range(0, workload.sizing().nodes())
        .filter(node -> workload.rateAt(node) >= Placement.BUSY_EVENTS_PER_SECOND)
        .mapToObj(workload.topology().nodes()::get)
        .collect(Collectors.toSet());
  }

  /** As {@code obligo place} would, which keeps room for the log. */
  public static List<Home> asPlaced(Meridian workload, List<Machine> machines, int partitions) {
    return Placement.spread(
        workload.topology().nodes(),
        node -> workload.rateAt(workload.topology().number(node).orElseThrow()),
        machines,
        partitions);
  }

  /** Gives each node, from the busiest down, the machine with the least load. */
  public static List<Home> spread(Meridian workload, List<Machine> machines) {
    return spread(workload, Fleet.alike(machines), Fleet.alike(List.of()));
  }

  /** If there are no machines for settlement, those nodes share the general ones. */
  public static List<Home> spread(Meridian workload, Fleet general, Fleet forSettlement) {
    int nodes = workload.sizing().nodes();
    double[] rates = IntStream.range(0, nodes).mapToDouble(workload::rateAt).toArray();
    Home[] homes = new Home[nodes];
    for (int node :
        IntStream.range(0, nodes).boxed().sorted(comparingDouble(n -> -rates[n])).toList()) {
      boolean apart = workload.isSettlementNode(node) && !forSettlement.isEmpty();
      Machine machine = (apart ? forSettlement : general).house(Placement.cost(rates[node]));
      String name = workload.topology().nodes().get(node);
      homes[node] = new Home(name, machine, rates[node]);
    }
    return List.of(homes);
  }
}
