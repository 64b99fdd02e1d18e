package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import obligo.cli.Subcommand;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.client.Refused;
import obligo.client.Unavailable;
import obligo.model.BadInput;
import obligo.node.deployment.Machine;
import obligo.node.deployment.ProcessSpec;
import obligo.node.host.FolderOrigin;
import obligo.node.security.Secrets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo invite}. */
@Command(
    name = "invite",
    description = {
      "Bring in a machine that move or replace has named. It can be run again.",
      "Prints a token, and waits for ./obligo join there. That machine gets only the files that it",
      "needs, and then every other gets the new deployment file."
    },
    footer = {"", "Example:", "  ./obligo invite m9 --data cluster"})
public final class InviteCommand implements Subcommand {
  private static final Duration PATIENCE = Duration.ofSeconds(5);
  private static final Duration BETWEEN_CALLS = Duration.ofSeconds(1);
  private static final int MOST_AT_ONCE = 32;

  @Parameters(index = "0", paramLabel = "MACHINE", description = "The new machine's name.")
  String machine = "";

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  Path data = Path.of("");

  @Override
  public Integer call() throws IOException {
    var folder = new DataFolder(data);
    Connection cluster = Connection.to(folder);
    deliver(Parcel.of(folder.deploymentFile(), machine), cluster);
    byte[] deployment = Files.readAllBytes(folder.deploymentFile());
    List<String> failures =
        cluster.deployment().machines().stream()
            .map(Machine::name)
            .filter(other -> !other.equals(machine))
            .distinct()
            .gather(Gatherers.mapConcurrent(MOST_AT_ONCE, it -> tell(it, deployment, cluster)))
            .flatMap(Optional::stream)
            .toList();
    failures.forEach(System.err::println);
    System.err.println(
        failures.isEmpty()
            ? machine + " has its files, and every machine knows of it"
            : "Run this again, or copy " + folder.deploymentFile() + " there");
    return failures.isEmpty() ? 0 : 1;
  }

  private void deliver(Parcel parcel, Connection cluster) throws IOException {
    List<ProcessSpec> processes = cluster.deployment().processesOn(machine);
    for (ProcessSpec process : processes) {
      if (FolderOrigin.isUnusedCopy(Path.of(process.data()))) {
        throw new BadInput(machine + " needs its restored data, which only ./obligo pack gives it");
      }
    }
    ProcessSpec first = processes.getFirst();
    var invitation = Invitation.to(first.host(), first.ports().http());
    System.err.println("Run ./obligo join DIR on " + machine + ", and give it this secret token:");
    System.out.println(invitation.token());
    Set<String> said = new HashSet<>();
    do {
      try {
        invitation.deliver(parcel.toBytes());
        return;
      } catch (IOException e) {
        if (said.add(e.toString())) {
          System.err.println("waiting for " + invitation + " (" + e.getMessage() + ")");
        }
      }
    } while (!runsAlready(first, cluster));
    requireRunning(processes, cluster);
  }

  /** The new deployment file stops their predecessors, so nobody may get it before they run. */
  private void requireRunning(List<ProcessSpec> processes, Connection cluster) {
    var reports = new Reports(cluster, PATIENCE);
    for (ProcessSpec process : processes) {
      Optional<String> complaint = reports.complaintAbout(process, _ -> Optional.empty());
      if (complaint.isPresent()) {
        throw new BadInput(
            ("%s runs already, so it takes no invitation, and %s. Unless that is only starting,"
                    + " copy %s and %s there. Then run this again")
                .formatted(
                    machine,
                    complaint.get(),
                    Secrets.of(cluster.deployment()).identity(process.name()),
                    new DataFolder(data).deploymentFile()));
      }
    }
  }

  private static boolean runsAlready(ProcessSpec process, Connection cluster) {
    try {
      var _ = new Operator(cluster.only(process).withPatience(BETWEEN_CALLS)).get("/v1/role");
      return true;
    } catch (Unavailable silent) {
      // That is so until it has joined.
      return false;
    }
  }

  /** A machine's processes share one file, so the first that takes it will do. */
  private static Optional<String> tell(String machine, byte[] deployment, Connection cluster) {
    String failure = "";
    for (ProcessSpec process : cluster.deployment().processesOn(machine)) {
      try {
        var operator = new Operator(cluster.only(process).withPatience(PATIENCE));
        var _ = operator.postRepeatable("/v1/deployment", "application/json", deployment, PATIENCE);
        return Optional.empty();
      } catch (Unavailable | Refused e) {
        failure = process.name() + ": " + e.getMessage();
      }
    }
    return Optional.of(machine + " does not have the new deployment file (" + failure + ")");
  }
}
