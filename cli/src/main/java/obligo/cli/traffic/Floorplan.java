package obligo.cli.traffic;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;

/** The partitions and sites that a real deployment of a workload would get. */
public record Floorplan(Deployment deployment, Layout layout, Sites sites) {
  private static final int SITES = 4;
  private static final int NODES_PER_MACHINE = 4;

  /** For four sites, with four nodes on each machine, and the folder's trace as the sample. */
  public static Floorplan of(WorkloadFolder folder) throws IOException {
    List<Machine> machines = machinesFor(folder.topology());
    SampleRates sample = SampleRates.of(folder);
    List<Placement.Home> homes =
        Placement.spread(
            folder.topology().nodes(),
            node -> sample.eventsPerSecond().getOrDefault(node, 0.0),
            machines,
            Placement.USUAL_PARTITIONS);
    return of(homes, machines);
  }

  public static List<Machine> machinesFor(Topology topology) {
    return IntStream.range(0, Math.max(SITES, topology.nodes().size() / NODES_PER_MACHINE))
        .mapToObj(i -> new Machine("m" + i, "site" + i % SITES, "m" + i))
        .toList();
  }

  public static Floorplan of(List<Placement.Home> homes, List<Machine> machines) {
    return of(Placement.plan("rules", homes, machines, Settings.DEFAULT, PortPlan.counting()));
  }

  /**
   * A folder's nodes where a cluster has them, whether it began with them or has added them. They
   * are numbered as in the folder, which no longer lists those that were retired.
   */
  public static Floorplan of(Deployment cluster, WorkloadFolder folder) {
    Map<String, Deployment.Node> placed = new HashMap<>();
    Stream.concat(cluster.nodes().stream(), cluster.addedNodes().stream())
        .forEach(node -> placed.put(node.name(), node));
    List<Deployment.Node> nodes = new ArrayList<>();
    for (String name : folder.topology().nodes()) {
      Deployment.Node node = placed.get(name);
      if (node == null) {
        throw new BadInput(
            "the deployment has no node %s, which %s lists. Add the node first, or leave --deployment out"
                .formatted(name, folder.path().resolve("topology.json")));
      }
      nodes.add(node);
    }
    return of(
        new Deployment(
            cluster.rules(),
            cluster.secrets(),
            cluster.digestSecret(),
            cluster.settings(),
            cluster.processes(),
            nodes,
            cluster.partitions()));
  }

  public static Floorplan of(Deployment deployment) {
    Layout layout = deployment.layout();
    List<String> siteNames =
        deployment.processes().stream().map(ProcessSpec::site).distinct().toList();
    List<Integer> sites =
        IntStream.range(0, layout.participants())
            .mapToObj(participant -> deployment.process(deployment.seats(participant).getFirst()))
            .map(process -> siteNames.indexOf(process.site()))
            .toList();
    return new Floorplan(deployment, layout, new Sites(sites));
  }
}
