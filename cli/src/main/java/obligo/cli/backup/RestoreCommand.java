package obligo.cli.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import obligo.cli.Subcommand;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.KafkaSetUp;
import obligo.formats.Folders;
import obligo.formats.PrivateFiles;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Machine;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.ProcessSpec;
import obligo.sources.settings.Source;
import obligo.sources.settings.Sources;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo restore}. */
@Command(
    name = "restore",
    description = {
      "Make the folder of a cluster that goes on from a backup.",
      "It has new keys, so no process or data folder of the old cluster can join it."
    },
    footer = {
      "",
      "Example:",
      "  ./obligo restore /backups/obligo --data restored --move m1=n1,10.1.0.1 --move m2=n2,10.1.0.2"
    })
public final class RestoreCommand implements Subcommand {
  @Parameters(paramLabel = "FOLDER", description = "Holds the backups. It is only read.")
  Path path = Path.of("");

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The new cluster's folder, which is empty or not there yet.")
  Path data = Path.of("");

  @Option(
      names = "--backup",
      paramLabel = "NAME",
      description = "As FOLDER/backups/ lists them. Default: the newest.")
  @Nullable String name;

  @Option(
      names = "--move",
      paramLabel = "OLD=NEW[,HOST]",
      description =
          "Put one machine's processes on another. Its address is its name, unless given.")
  Map<String, String> moves = new LinkedHashMap<>();

  @Option(
      names = "--free-ports",
      description =
          "For a trial beside the old cluster: take ports that are free here, and leave out any sinks.")
  boolean freePorts;

  @Option(
      names = "--gone",
      split = ",",
      paramLabel = "MACHINE",
      description =
          "Confirm that these machines of the old cluster will never run it again. All others must show that it has stopped.")
  Set<String> gone = new LinkedHashSet<>();

  @Mixin RestoredTokens tokens = new RestoredTokens();

  @Mixin RestoredRules rules = new RestoredRules();

  @Override
  public Integer call() throws IOException, InterruptedException {
    var backups = new BackupFolder(path);
    Manifest manifest = backups.manifest(backups.choose(Optional.ofNullable(name)));
    var target = new DataFolder(PrivateFiles.createFolders(data).toRealPath());
    if (Folders.walk(target.path()).size() > 1) {
      throw new BadInput(data + " is not empty; a restore never writes over anything");
    }
    List<Path> oldFolders =
        OldCluster.foldersOf(backups, Stream.ofNullable(tokens.newest).toList());
    List<Path> outlived = OldCluster.outlivedFolders(backups, manifest);
    Deployment deployment;
    try {
      deployment =
          new Restore(backups, manifest, target, freePorts)
              .run(
                  (ofBackup, first) -> rules.extend(ofBackup, first, backups, oldFolders, outlived),
                  it -> moved(it, oldFolders),
                  tokens);
    } catch (IOException | RuntimeException e) {
      for (Path made : Folders.walk(target.path()).stream().skip(1).toList().reversed()) {
        Folders.delete(made);
      }
      throw e;
    }
    System.out.println(new DataFolder(data).deploymentFile());
    System.err.printf(
        """
        This is the cluster as it was at %s. %s
        %s
        """,
        manifest.taken(),
        freePorts
            ? "It is a trial, so the old one may still run."
            : "Never start the old one again.",
        howToStart(deployment));
    var kafka = new KafkaSetUp(deployment);
    for (Path file : kafka.takeMissingSettingsFrom(oldFolders.reversed())) {
      System.err.println(
          "A topic was added after the backup. First put Kafka's settings for it in " + file);
    }
    Sources sources = kafka.sources();
    for (int node : sources.nodes()) {
      if (sources.at(node).filter(Source::hasUnnamedWriters).isPresent()) {
        System.err.printf(
            "Once all its writers reach the new cluster: ./obligo skip %s --as gap --data %s%n",
            deployment.names().name(node), data);
      }
    }
    return 0;
  }

  private OldCluster oldCluster(Deployment restored, List<Path> folders) {
    try {
      return OldCluster.of(restored, new BackupFolder(path), folders);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Deployment moved(Deployment deployment, List<Path> oldFolders) {
    OldCluster old =
        freePorts ? new OldCluster(List.of(deployment)) : oldCluster(deployment, oldFolders);
    for (String machine : Stream.concat(moves.keySet().stream(), gone.stream()).toList()) {
      if (moves.containsKey(machine)
          ? deployment.processesOn(machine).isEmpty()
          : !old.hasMachine(machine)) {
        throw new BadInput(
            "the backup has no machine named %s, but these: %s"
                .formatted(machine, machinesOf(deployment)));
      }
    }
    if (!freePorts) {
      old.requireStopped(gone);
    }
    return deployment.withProcesses(this::moved);
  }

  private ProcessSpec moved(ProcessSpec process) {
    String to = moves.getOrDefault(process.machine(), process.machine() + "," + process.host());
    List<String> parts = List.of(to.split(",", -1));
    if (parts.size() > 2 || parts.contains("")) {
      throw new BadInput("write --move OLD=NEW or --move OLD=NEW,HOST, not " + to);
    }
    ProcessSpec placed = process.on(parts.getFirst(), parts.getLast());
    return freePorts ? placed.withPorts(PortPlan.free().next(Machine.LOCAL)) : placed;
  }

  private String howToStart(Deployment deployment) {
    List<String> machines = machinesOf(deployment);
    return machines.equals(List.of(Machine.LOCAL.name()))
        ? "Start it: ./obligo up %s --data %s".formatted(data.resolve(DataFolder.WORKLOAD), data)
        : "Run ./obligo pack for each of %s, copy its folder there, and run ./obligo machine.%nClients need the new %s."
            .formatted(String.join(", ", machines), data.resolve("secrets/ca.crt"));
  }

  private static List<String> machinesOf(Deployment deployment) {
    return deployment.processes().stream().map(ProcessSpec::machine).distinct().toList();
  }
}
