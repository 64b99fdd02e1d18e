package obligo.testbed.load;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.Settings;
import obligo.testbed.bench.plan.Homes;
import obligo.testbed.workload.Meridian;

/** The partitions and the sites that a real deployment of a workload would get. */
record Floorplan(Layout layout, Sites sites) {
  private static final int SITES = 4;
  private static final int NODES_PER_MACHINE = 4;

  static Floorplan of(Meridian workload) {
    List<Machine> machines = machinesFor(workload.topology());
    return of(Homes.spread(workload, machines), machines);
  }

  static Floorplan of(Topology topology) {
    List<Machine> machines = machinesFor(topology);
    return of(Placement.spread(topology.nodes(), Set.of(), machines), machines);
  }

  private static List<Machine> machinesFor(Topology topology) {
    return IntStream.range(0, Math.max(SITES, topology.nodes().size() / NODES_PER_MACHINE))
        .mapToObj(i -> new Machine("m" + i, "site" + i % SITES, "m" + i))
        .toList();
  }

  private static Floorplan of(List<Placement.Home> homes, List<Machine> machines) {
    Deployment deployment =
        Placement.plan("rules", homes, machines, Settings.DEFAULT, PortPlan.counting());
    Layout layout = deployment.layout();
    List<String> siteNames = machines.stream().map(Machine::site).distinct().toList();
    List<Integer> sites =
        IntStream.range(0, layout.participants())
            .mapToObj(participant -> deployment.process(deployment.seats(participant).getFirst()))
            .map(process -> siteNames.indexOf(process.site()))
            .toList();
    return new Floorplan(layout, new Sites(sites));
  }
}
