package obligo.cli.deploy;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import obligo.cli.Subcommand;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.KafkaSetUp;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.LogSpread;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Moves;
import obligo.node.deployment.ProcessSpec;
import obligo.node.security.Secrets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo move}. */
@Command(
    name = "move",
    description = {
      "Move processes of a running cluster, with their replicas, to other machines.",
      "It moves one replica of a group at a time, and says when it must be run again."
    },
    footer = {
      "",
      "Examples:",
      "  ./obligo move log-1 --to m4 --data cluster",
      "  ./obligo move --from m3 --to m9,west,10.0.0.9 --data cluster",
      "  ./obligo move --spread-log --data cluster"
    })
public final class MoveCommand implements Subcommand {
  @Parameters(paramLabel = "PROCESS", description = "The processes to move.")
  List<String> names = new ArrayList<>();

  @Option(names = "--from", paramLabel = "MACHINE", description = "Move all of its processes.")
  @Nullable String drained;

  @Option(
      names = "--spread-log",
      description = "Move the log's processes so that every partition is in three sites.")
  boolean spreadsTheLog;

  @Option(
      names = "--to",
      paramLabel = "NAME[,SITE,HOST]",
      description = {
        "The machine to move to. A new one needs its site and host.",
        "With --spread-log, any number of new machines that it may use too."
      })
  List<String> targets = new ArrayList<>();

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
    Deployment before = DeploymentFile.readAsWritten(folder.deploymentFile());
    Map<String, Machine> wanted = wanted(before);
    Deployment after = Moves.nextStep(wanted, before);
    List<ProcessSpec> moved =
        after.processes().stream().filter(it -> !before.processes().contains(it)).toList();
    if (moved.isEmpty()) {
      System.out.println("Nothing is left to move");
      return 0;
    } else if (spreadsTheLog) {
      Moves.requireAsManyMachines(before, after);
    } else {
      Moves.requireNoLessSafe(before, after);
    }
    List<String> leaving = moved.stream().map(ProcessSpec::name).toList();
    OtherReplicas.requireSound(leaving, cluster);
    new Departures(cluster).begin(leaving);
    Secrets.of(cluster.deployment()).certify(moved);
    DeploymentFile.write(after, folder.deploymentFile());

    moved.forEach(it -> System.out.println(it.name() + " " + it.url(after.settings())));
    instruct(moved, before, folder);
    if (wanted.entrySet().stream()
        .anyMatch(it -> !after.process(it.getKey()).machine().equals(it.getValue().name()))) {
      System.err.println("More must move. Once these run, give the same command again.");
    }
    return 0;
  }

  private Map<String, Machine> wanted(Deployment deployment) {
    if (Stream.of(!names.isEmpty(), drained != null, spreadsTheLog).filter(it -> it).count() != 1) {
      throw new BadInput("give either processes, or --from MACHINE, or --spread-log");
    }
    List<Machine> machines = targets.stream().map(it -> machine(it, deployment)).toList();
    if (spreadsTheLog) {
      return LogSpread.over(
          Stream.concat(deployment.machines().stream(), machines.stream()).toList(), deployment);
    } else if (machines.size() != 1) {
      throw new BadInput("give one machine with --to");
    }
    List<ProcessSpec> processes =
        drained == null
            ? names.stream().distinct().map(deployment::process).toList()
            : deployment.processesOn(drained);
    if (processes.isEmpty()) {
      throw new BadInput("the deployment has no process on a machine named " + drained);
    }
    return processes.stream().collect(toMap(ProcessSpec::name, _ -> machines.getFirst()));
  }

  /** A mistyped name must not pass for a new machine. */
  private static Machine machine(String text, Deployment deployment) {
    Machine given = Machine.parse(text);
    for (Machine known : deployment.machines()) {
      if (known.name().equals(text) || known.equals(given)) {
        return known;
      } else if (known.name().equals(given.name())) {
        throw new BadInput(
            "the machine %s is in the site %s, at %s"
                .formatted(known.name(), known.site(), known.host()));
      }
    }
    if (!text.equals(String.join(",", given.name(), given.site(), given.host()))) {
      throw new BadInput(
          "the deployment has no machine named %s. Give a new one as NAME,SITE,HOST"
              .formatted(given.name()));
    }
    return given;
  }

  private static void instruct(List<ProcessSpec> moved, Deployment before, DataFolder folder)
      throws IOException {
    Path file = folder.deploymentFile();
    Deployment after = folder.deployment();
    for (var arrivals : moved.stream().collect(groupingBy(ProcessSpec::machine)).entrySet()) {
      String machine = arrivals.getKey();
      List<Path> needed = new ArrayList<>(new KafkaSetUp(after).filesFor(arrivals.getValue()));
      arrivals.getValue().forEach(it -> needed.add(Secrets.of(after).identity(it.name())));
      System.err.println(
          before.processesOn(machine).isEmpty()
              ? "Run ./obligo invite %s --data %s, which also does the next step."
                  .formatted(machine, folder.path())
              : "Copy %s to %s."
                  .formatted(needed.stream().map(Path::toString).collect(joining(" ")), machine));
    }
    System.err.printf(
        """
        Then copy %s to every machine: the old processes stop, and the new ones catch up.
        Until then their replica sets run on two copies. Keep the old data folders until ./obligo status shows that they have.
        """,
        file);
  }
}
