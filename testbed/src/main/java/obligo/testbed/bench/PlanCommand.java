package obligo.testbed.bench;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import obligo.cli.cluster.DataFolder;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import obligo.testbed.bench.drive.Assignment;
import obligo.testbed.bench.plan.Fleet;
import obligo.testbed.bench.plan.Homes;
import obligo.testbed.bench.plan.Plan;
import obligo.testbed.bench.results.Documents;
import obligo.testbed.workload.Meridian;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo bench plan}. */
@Command(
    name = "plan",
    description = {
      "Write the rules, deployment, certificates and token of a run on many machines.",
      "Copy DIR to each, and run ./obligo machine and ./obligo bench drive there."
    },
    footer = {
      "",
      "Example:",
      "  ./obligo bench plan run --nodes 12 --rate 60000 --seconds 60 \\",
      "    --machines m1,east,10.0.0.1 m2,east,10.0.0.2 m3,east,10.0.0.3"
    })
final class PlanCommand implements Callable<Integer> {
  static final String PLAN_FILE = "bench.json";

  private static final String MACHINE = "NAME[,SITE[,HOST]]";

  @Parameters(index = "0", paramLabel = "DIR", description = "Where to write.")
  Path data = Path.of("");

  @Mixin RunOptions options = new RunOptions();

  @Option(
      names = "--machines",
      required = true,
      arity = "1..*",
      paramLabel = MACHINE,
      description = "For the regions, and for whatever has no machines of its own.")
  List<String> general = new ArrayList<>();

  @Option(
      names = "--large-machines",
      arity = "1..*",
      paramLabel = MACHINE,
      description = "More for the regions, of twice the size. They get the busiest.")
  List<String> large = new ArrayList<>();

  @Option(
      names = "--most-nodes",
      paramLabel = "N",
      description = "For each of --machines. A large one takes twice as many. Default: any number.")
  int mostNodes = Integer.MAX_VALUE;

  @Option(
      names = "--settlement-machines",
      arity = "1..*",
      paramLabel = MACHINE,
      description = "For the settlement nodes alone.")
  List<String> forSettlement = new ArrayList<>();

  @Option(
      names = "--log-machines",
      arity = "1..*",
      paramLabel = MACHINE,
      description = "For the verdict log alone: three in each site.")
  List<String> forLog = new ArrayList<>();

  @Option(names = "--partitions", paramLabel = "N", description = "As for ./obligo place.")
  int partitions = Placement.USUAL_PARTITIONS;

  @Override
  public Integer call() throws IOException {
    Plan plan = options.plan();
    DataFolder folder = new DataFolder(data);
    if (folder.holdsCluster()) {
      throw new BadInput(data + " holds a cluster already; name another folder");
    }
    List<Machine> all =
        parse(Stream.of(forLog, general, large, forSettlement).flatMap(List::stream).toList());
    if (all.stream().map(Machine::name).distinct().count() < all.size()) {
      throw new BadInput("two machines have the same name");
    }
    Settings settings = options.settings(Settings.defaultFor(all)).withClientTls(true);
    Meridian workload = plan.workload();
    var homes =
        all.size() == general.size() && mostNodes == Integer.MAX_VALUE
            ? Homes.asPlaced(workload, all, partitions)
            : homesOnMachinesOfTheirKind(workload);
    Deployment placed =
        Placement.plan(DataFolder.WORKLOAD, homes, all, partitions, settings, PortPlan.counting());
    Deployment deployment = folder.create(workload.asFolder(), placed);
    folder.writeToken(folder.operatorToken(deployment));
    Documents.write(plan, data.resolve(PLAN_FILE));
    for (String machine : Assignment.allMachines(deployment)) {
      var processes = deployment.processesOn(machine).stream().map(ProcessSpec::name).toList();
      System.out.println(machine + " " + String.join(" ", processes));
    }
    return 0;
  }

  private List<Placement.Home> homesOnMachinesOfTheirKind(Meridian workload) {
    Fleet forRegions = new Fleet(parse(general), parse(large), mostNodes);
    int settlers = workload.topology().members("settlement").orElseThrow().size();
    return Homes.spread(workload, forRegions, Fleet.sharingOut(settlers, parse(forSettlement)));
  }

  private static List<Machine> parse(List<String> machines) {
    return machines.stream().map(Machine::parse).toList();
  }
}
