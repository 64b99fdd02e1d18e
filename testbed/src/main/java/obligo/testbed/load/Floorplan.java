package obligo.testbed.load;

import java.util.List;
import java.util.stream.IntStream;
import obligo.model.Layout;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.Settings;
import obligo.testbed.bench.Homes;
import obligo.testbed.workload.Meridian;

/** The partitions and the sites that a real deployment of a workload would get. */
record Floorplan(Layout layout, Sites sites) {
  private static final int SITES = 4;
  private static final int NODES_PER_MACHINE = 4;

  static Floorplan of(Meridian workload) {
    List<Machine> machines =
        IntStream.range(0, Math.max(SITES, workload.sizing().nodes() / NODES_PER_MACHINE))
            .mapToObj(i -> new Machine("m" + i, "site" + i % SITES, "m" + i))
            .toList();
    Deployment deployment =
        Placement.plan(
            "rules",
            Homes.spread(workload, machines, List.of()),
            machines,
            Settings.DEFAULT,
            PortPlan.counting());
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
