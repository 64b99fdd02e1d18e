package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import obligo.cli.ClusterOptions;
import obligo.cli.Subcommand;
import obligo.cli.UsersFolder;
import obligo.cli.cluster.DataFolder;
import obligo.cli.traffic.SampleRates;
import obligo.cli.traffic.SampleSearches;
import obligo.cli.traffic.SiteTraffic;
import obligo.formats.PrivateFiles;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.Settings;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo place}. */
@Command(
    name = "place",
    description = {
      "Spread a cluster over machines, and write its deployment, certificates and token.",
      "Keep DIR to yourself: ./obligo pack gives each machine the files that it needs."
    },
    footer = {
      "",
      "Example:",
      "  ./obligo place examples/response --data cluster \\",
      "    --machine m1,east,10.0.0.1 --machine m2,east,10.0.0.2 --machine 10.0.0.3"
    })
public final class PlaceCommand implements Subcommand {
  private static final int SAMPLE_EPOCHS = 50;

  @Parameters(
      paramLabel = "FOLDER",
      description =
          "Holds topology.json and the rules. A sample in trace/ says how busy each node is.")
  Path folder = Path.of("");

  @Option(names = "--data", required = true, paramLabel = "DIR", description = "Where to write.")
  Path data = Path.of("");

  @Option(
      names = "--machine",
      required = true,
      paramLabel = "NAME[,SITE[,HOST]]",
      description = "A machine. Its site is main and its host is its name, unless they are given.")
  List<String> machines = new ArrayList<>();

  @Option(
      names = "--witness",
      paramLabel = "NAME,SITE[,HOST]",
      description =
          "A machine in a third site, which holds copies of the verdict log and no nodes.")
  List<String> witnesses = new ArrayList<>();

  /**
   * Saves a machine in a third site (journal/bugs/w52-a-lost-site.md). It is off because the loss
   * of one site then stops the log, and can lose verdicts. Turn it on only if there is no third
   * site.
   */
  @Option(
      names = "--allow-two-sites",
      description =
          "Do without a third site, though events and verdicts can then be lost with either of the two.")
  boolean allowTwoSites;

  /**
   * What it gains, why it is off and when to use it: {@link Settings#insecure}. It has no journal
   * entry.
   */
  @Option(names = "--insecure", description = "Serve clients without TLS, even beyond loopback.")
  boolean insecure;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description =
          "So many partitions of the log. Default: one for every 50 nodes, which up to 400 nodes is also the least.")
  int partitions = Placement.USUAL_PARTITIONS;

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws IOException {
    WorkloadFolder workload = UsersFolder.load(folder);
    List<Machine> parsed = machines.stream().map(Machine::parse).toList();
    List<Machine> all = withWitnesses(parsed);
    var target = new DataFolder(PrivateFiles.createFolders(data));
    if (target.holdsCluster()) {
      throw new BadInput(data + " holds a cluster already; use another --data");
    }
    var topology = workload.topology();
    SampleRates sample = SampleRates.of(workload);
    Map<String, Double> rates = new HashMap<>(sample.eventsPerSecond());
    for (String node : options.busyNodes(topology)) {
      rates.merge(node, Placement.BUSY_EVENTS_PER_SECOND, Math::max);
    }
    Deployment deployment =
        target.create(
            workload,
            Placement.plan(
                DataFolder.WORKLOAD,
                Placement.spread(
                    topology.nodes(),
                    node -> rates.getOrDefault(node, 0.0),
                    SampleSearches.shareIn(workload),
                    parsed,
                    partitions),
                all,
                partitions,
                options
                    .settings(Settings.defaultFor(all), workload)
                    .withClientTls(!insecure)
                    .withInsecure(insecure),
                PortPlan.counting()));
    target.writeToken(target.operatorToken(deployment));
    if (sitesOf(all) > 1) {
      System.err.print(
          SiteTraffic.of(workload, deployment, 0, SAMPLE_EPOCHS).text(OptionalDouble.empty()));
    }
    System.out.println(target.deploymentFile());
    return 0;
  }

  private static long sitesOf(List<Machine> all) {
    return all.stream().map(Machine::site).distinct().count();
  }

  private List<Machine> withWitnesses(List<Machine> forNodes) {
    List<Machine> all = new ArrayList<>(forNodes);
    for (Machine witness : witnesses.stream().map(Machine::parse).toList()) {
      if (forNodes.stream().anyMatch(machine -> machine.site().equals(witness.site()))) {
        throw new BadInput(
            "the witness %s would be lost with site %s; put it in a site of its own"
                .formatted(witness.name(), witness.site()));
      }
      all.add(witness);
    }
    if (sitesOf(all) == 2 && !allowTwoSites) {
      throw new BadInput(
          "with two sites, one holds two of a partition's three copies, and events and verdicts can be lost"
              + " with it. Add a machine in a third site with --witness NAME,SITE,HOST, or accept"
              + " the risk with --allow-two-sites");
    }
    return all;
  }
}
