package obligo.cli.operate;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.model.BadInput;
import obligo.model.Topology;
import obligo.node.deployment.AddedNodes;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;
import obligo.node.security.Secrets;
import org.jspecify.annotations.Nullable;

/** Gives the nodes that a change adds their processes, before any rule waits for them. */
record NewNodes(DataFolder folder, @Nullable String machine) {
  private static final Duration TIME_TO_START = Duration.ofMinutes(10);

  /** Throws what {@link #start} would refuse, and changes nothing. */
  void requirePlaceable(List<String> names) throws IOException {
    Deployment written = DeploymentFile.readAsWritten(folder.deploymentFile());
    Set<String> down = processesDown();
    for (String name : unplaced(names, written)) {
      written = AddedNodes.place(name, machineFor(name, written), written, down);
    }
  }

  /** Returns once they serve. It can be run again, and then places only what is missing. */
  void start(List<String> names) throws IOException {
    Deployment written = DeploymentFile.readAsWritten(folder.deploymentFile());
    Set<String> down = processesDown();
    for (String name : unplaced(names, written)) {
      String chosen = machineFor(name, written);
      written = AddedNodes.place(name, chosen, written, down);
      Secrets secrets = Secrets.of(folder.deployment());
      secrets.certify(List.of(written.process(name)));
      DeploymentFile.write(written, folder.deploymentFile());
      if (machinesOf(written).size() > 1) {
        System.err.printf(
            "Copy %s to the secrets of %s, and then %s to every machine.%n",
            secrets.identity(name), chosen, folder.deploymentFile());
      }
    }
    Connection connection = Connection.to(folder);
    for (String name : names) {
      System.err.println("waiting until " + name + " serves");
      ProcessSpec process = connection.deployment().process(name);
      var _ = new Operator(connection.only(process).withPatience(TIME_TO_START)).get("/healthz");
    }
  }

  private static List<String> unplaced(List<String> names, Deployment deployment) {
    Topology placed = deployment.names();
    return names.stream().filter(it -> placed.number(it).isEmpty()).toList();
  }

  private static List<String> machinesOf(Deployment deployment) {
    return deployment.processes().stream().map(ProcessSpec::machine).distinct().toList();
  }

  private String machineFor(String name, Deployment deployment) {
    List<String> machines = machinesOf(deployment);
    if (machine == null && machines.size() > 1) {
      throw new BadInput("say with --machine where the process of " + name + " is to run");
    }
    return machine == null ? machines.getFirst() : machine;
  }

  private Set<String> processesDown() throws IOException {
    String status = new Operator(Connection.to(folder).any()).get("/v1/status");
    return ReportJson.read(status, ClusterStatus.class).processes().stream()
        .filter(process -> !process.up())
        .map(ClusterStatus.Member::name)
        .collect(Collectors.toSet());
  }
}
