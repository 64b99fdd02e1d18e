package obligo.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.stream.Collectors.toMap;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import obligo.cli.cluster.DataFolder;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;
import obligo.node.host.FolderOrigin;

/**
 * The cluster of which a backup was made. What it acknowledges after a restore is lost to the new
 * one, so each of its processes must be known to have stopped. Silence does not show that.
 *
 * @param deployments all that are known of it, since its processes may have moved after the backup
 */
record OldCluster(List<Deployment> deployments) {
  private static final int PATIENCE_MS = 3000;

  private enum Port {
    OPEN,
    CLOSED,
    SILENT
  }

  /** Adds the deployments of the newest backup, and of these folders. */
  static OldCluster of(Deployment restored, BackupFolder backups, List<Path> folders)
      throws IOException {
    List<Path> files = new ArrayList<>();
    for (Manifest.Entry entry : inTheNewest(backups, Manifest.DEPLOYMENT)) {
      files.add(backups.pathOf(entry.sha256()));
    }
    folders.forEach(it -> files.add(it.resolve(Manifest.DEPLOYMENT)));
    List<Deployment> known = new ArrayList<>(List.of(restored));
    for (Path file : files) {
      try {
        known.add(DeploymentFile.readAsWritten(file));
      } catch (BadInput unreadable) {
        warnOf(unreadable);
      }
    }
    known.removeIf(it -> !it.digestSecret().equals(restored.digestSecret()));
    return new OldCluster(known);
  }

  /**
   * The folders that hold these files of tokens, the one that the newest backup was made from, and
   * those of the clusters that have taken its place. They need not be there any more.
   */
  static List<Path> foldersOf(BackupFolder backups, List<Path> tokens) throws IOException {
    List<Path> all = new ArrayList<>(tokens);
    for (Manifest.Entry entry :
        inTheNewest(backups, Manifest.SECRETS + "/" + RestoredTokens.ORIGIN)) {
      var origin = new ByteArrayOutputStream();
      try {
        backups.copy(entry, origin);
        all.addAll(RestoredTokens.lineageOf(Path.of(origin.toString(UTF_8))));
      } catch (BadInput damaged) {
        warnOf(damaged);
      }
    }
    return all.stream().map(it -> it.resolveSibling("..").normalize()).toList();
  }

  /**
   * The folders of the clusters in whose place a later one has run. That may have undone their last
   * versions of the rules. If there are any, the newest backup is of the first.
   */
  static List<Path> outlivedFolders(BackupFolder backups, Manifest chosen) throws IOException {
    List<Path> lineage = foldersOf(backups, List.of());
    for (int last = lineage.size() - 1; last > 0; last--) {
      if (mayHaveRun(new DataFolder(lineage.get(last)), chosen)) {
        return lineage.subList(0, last);
      }
    }
    return List.of();
  }

  private static boolean mayHaveRun(DataFolder restored, Manifest ofItsLineage) throws IOException {
    if (!Files.exists(restored.deploymentFile())) {
      return false;
    }
    Deployment deployment;
    try {
      deployment = restored.deployment();
    } catch (BadInput unreadable) {
      warnOf(unreadable);
      return false;
    }
    boolean isUsed = false;
    for (ProcessSpec process : deployment.processes()) {
      isUsed |= !FolderOrigin.isUnusedCopy(Path.of(process.data()));
    }
    return isUsed && Manifest.digestOf(deployment.digestSecret()).equals(ofItsLineage.lineage());
  }

  private static List<Manifest.Entry> inTheNewest(BackupFolder backups, String name)
      throws IOException {
    try {
      return backups.manifest(backups.names().getLast()).files().stream()
          .filter(entry -> entry.name().equals(name))
          .toList();
    } catch (BadInput damaged) {
      warnOf(damaged);
      return List.of();
    }
  }

  private static void warnOf(BadInput unreadable) {
    System.err.println(
        "A process that has moved since the backup may go unnoticed. " + unreadable.getMessage());
  }

  boolean hasMachine(String name) {
    return deployments.stream().anyMatch(it -> !it.processesOn(name).isEmpty());
  }

  /** It takes the operator's word for the machines that are gone, and does not call them. */
  void requireStopped(Set<String> gone) {
    List<ProcessSpec> asked =
        List.copyOf(
            deployments.stream()
                .flatMap(it -> it.processes().stream())
                .filter(it -> !gone.contains(it.machine()))
                .collect(toMap(this::urlOf, it -> it, (_, later) -> later, LinkedHashMap::new))
                .values());
    Set<String> silent = new TreeSet<>();
    try (var callers = Executors.newVirtualThreadPerTaskExecutor()) {
      var ports = asked.stream().map(it -> supplyAsync(() -> portOf(it), callers)).toList();
      for (int at = 0; at < asked.size(); at++) {
        ProcessSpec process = asked.get(at);
        switch (ports.get(at).join()) {
          case OPEN -> throw stillRuns(process);
          case SILENT -> silent.add(process.machine());
          case CLOSED -> {}
        }
      }
    }
    if (!silent.isEmpty()) {
      throw new BadInput(
          "some of the old cluster's machines do not answer, so it may still run there, and acknowledge events that the new one would lack. Make sure that they stay off, and repeat this with --gone "
              + String.join(",", silent));
    }
  }

  private BadInput stillRuns(ProcessSpec process) {
    return new BadInput(
        "the old cluster still runs: %s answers at %s, and would acknowledge events that the new one lacks. Stop all of it first. For a trial beside it, give --free-ports. If another program has that address now, give --gone %s"
            .formatted(process.name(), urlOf(process), process.machine()));
  }

  private URI urlOf(ProcessSpec process) {
    return process.url(deployments.getFirst().settings());
  }

  /** A process that is paused still has its port open. */
  private static Port portOf(ProcessSpec process) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(process.host(), process.ports().http()), PATIENCE_MS);
      return Port.OPEN;
    } catch (ConnectException _) {
      // A refusal is the answer that a restore needs.
      return Port.CLOSED;
    } catch (IOException _) {
      // The restore is refused, and names the machine.
      return Port.SILENT;
    }
  }
}
