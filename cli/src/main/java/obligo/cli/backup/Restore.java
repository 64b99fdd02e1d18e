package obligo.cli.backup;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import obligo.cli.backup.Manifest.Entry;
import obligo.cli.cluster.DataFolder;
import obligo.control.ControlState;
import obligo.control.LostProcess;
import obligo.formats.DurableFiles;
import obligo.formats.Folders;
import obligo.formats.Format;
import obligo.formats.PrivateFiles;
import obligo.language.FolderListing;
import obligo.language.Rulebook;
import obligo.model.BadInput;
import obligo.model.Topology;
import obligo.node.deployment.AddedNodes;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;
import obligo.node.host.FolderClaim;
import obligo.node.host.FolderOrigin;
import obligo.node.report.ReportJson;
import obligo.node.report.RuleHistory;
import obligo.node.security.Secrets;
import obligo.sources.settings.Sources;
import obligo.storage.ControlImage;
import obligo.storage.ControlLog;
import obligo.storage.Parallel;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Fills an empty folder with a new incarnation of a backup's cluster. Every seat of a group gets
 * the same image, so to its processes it is as if all had crashed at once.
 *
 * @param isTrial whether it may run beside the old cluster, whose topics it must then leave alone
 */
record Restore(BackupFolder backups, Manifest manifest, DataFolder target, boolean isTrial) {
  /** See {@link RestoredRules#extend}. */
  interface LaterRules {
    ControlState addTo(ControlState ofBackup, Rulebook first) throws IOException;
  }

  /** The deployment file comes last, so nothing starts from a restore that was cut short. */
  Deployment run(LaterRules later, UnaryOperator<Deployment> move, RestoredTokens tokens)
      throws IOException, InterruptedException {
    Format.requireReadable(manifest.formats());
    Path draft = target.draftOfDeployment();
    for (Entry entry : manifest.files()) {
      if (entry.group() == Manifest.CONFIGURATION) {
        boolean isDeployment = entry.name().equals(Manifest.DEPLOYMENT);
        write(entry, isDeployment ? draft : target.path().resolve(entry.name()));
      }
    }
    if (isTrial) {
      dropSinks();
    }
    Deployment renewed = renewed(DeploymentFile.readAsWritten(draft));
    DeploymentFile.write(renewed, draft);
    Rulebook first = Cluster.of(DeploymentFile.read(draft)).rulebook();
    ControlImage image = RestoredRules.imageIn(backups, manifest, first);
    ControlState control = later.addTo(image.state(), first);
    boolean isExtended = control.rulebook().version() > image.state().rulebook().version();
    DeploymentFile.write(move.apply(isExtended ? withNodesOf(control, renewed) : renewed), draft);
    Deployment deployment = DeploymentFile.read(draft);
    Cluster cluster = Cluster.of(deployment);
    for (ProcessSpec process : deployment.processes()) {
      Path folder = Path.of(process.data());
      FolderClaim.claim(folder, process.name(), cluster.digest());
      FolderOrigin.markAsCopy(folder);
    }
    var _ =
        Parallel.map(
            manifest.files().stream()
                .filter(it -> it.group() != Manifest.CONFIGURATION)
                .filter(it -> it.group() != ControlLog.GROUP || !isExtended)
                .toList(),
            entry -> writeAtEachSeat(entry, deployment, cluster));
    if (isExtended) {
      for (String seat : cluster.seats().roster().controlSeats()) {
        Path replica = Path.of(deployment.process(seat).data(), ControlImage.FOLDER);
        write(replica.resolve("snapshot"), out -> out.write(image.snapshotWith(control)));
      }
    }
    DurableFiles.replaceSecret(target.ruleHistoryFile(), ReportJson.write(RuleHistory.of(control)));
    Secrets.of(deployment).certifyAfterARestore(deployment.processes());
    tokens.withdrawRevoked(Secrets.of(deployment), isTrial);
    DataFolder.saveAppliedRules(control, deployment);
    target.writeToken(target.operatorToken(deployment));
    for (Path each : Folders.walk(target.path())) {
      if (Files.isDirectory(each)) {
        DurableFiles.sync(each);
      }
    }
    Files.move(draft, target.deploymentFile());
    DurableFiles.sync(target.path());
    return deployment;
  }

  /** Gives each node that a later version adds a process, and so a journal that begins empty. */
  private static Deployment withNodesOf(ControlState control, Deployment ofBackup) {
    Set<String> lost =
        ofBackup.processes().stream()
            .filter(
                it -> control.lostProcesses().contains(new LostProcess(it.name(), it.generation())))
            .map(ProcessSpec::name)
            .collect(Collectors.toSet());
    return withNodesOf(control.rulebook().newest().topology(), lost, ofBackup);
  }

  static Deployment withNodesOf(Topology later, Set<String> lost, Deployment ofBackup) {
    requireSameNumbers(later, ofBackup.names());
    Deployment deployment = ofBackup;
    for (String node : later.nodes()) {
      Deployment before = deployment;
      // The numbers of hubs have no name.
      if (!node.isEmpty() && before.names().number(node).isEmpty()) {
        String machine =
            before.processes().stream()
                .filter(it -> !lost.contains(it.name()))
                .map(ProcessSpec::machine)
                .min(Comparator.comparingInt(it -> before.processesOn(it).size()))
                .orElseThrow();
        deployment = AddedNodes.placeAvoiding(node, machine, before, lost);
        System.err.printf(
            "The node %s was added after the backup, and goes to %s.%n", node, machine);
      }
    }
    return deployment;
  }

  /** A backup's deployment may have a node whose change of the rules had not been logged. */
  private static void requireSameNumbers(Topology later, Topology ofBackup) {
    for (int number = 0;
        number < Math.min(later.nodes().size(), ofBackup.nodes().size());
        number++) {
      if (!later.name(number).equals(ofBackup.name(number))) {
        throw new BadInput(
            "the later rules have added the node %s where this backup's deployment has added %s, so they are of another cluster's history. Choose others with --rules PATH, give --without-later-rules, or restore a backup from before either node"
                .formatted(later.name(number), ofBackup.name(number)));
      }
    }
  }

  private void dropSinks() throws IOException {
    Path file = FolderListing.entry(target.path().resolve(DataFolder.WORKLOAD), Sources.FILE);
    if (DurableFiles.exists(file)
        && JsonMapper.shared().readTree(file) instanceof ObjectNode root
        && root.remove("sinks") != null) {
      var _ = root.withArrayProperty("sources");
      DurableFiles.replace(file, root.toPrettyString() + "\n");
      System.err.println("A trial writes nothing to Kafka, so " + file + " now has no sinks.");
    }
  }

  private static Deployment renewed(Deployment old) {
    return new Deployment(
            DataFolder.WORKLOAD,
            Manifest.SECRETS,
            old.digestSecret(),
            old.settings().withIncarnation(UUID.randomUUID().toString()),
            old.processes(),
            old.nodes(),
            old.partitions(),
            old.addedNodes(),
            old.controlSeats())
        .withProcesses(process -> process.withData("data/" + process.name()));
  }

  private Entry writeAtEachSeat(Entry entry, Deployment deployment, Cluster cluster)
      throws IOException {
    List<String> seats =
        entry.group() == ControlLog.GROUP
            ? cluster.seats().roster().controlSeats()
            : deployment.seats(entry.group());
    for (String seat : seats) {
      write(entry, Path.of(deployment.process(seat).data()).resolve(entry.name()));
    }
    return entry;
  }

  private void write(Entry entry, Path file) throws IOException {
    write(file, out -> backups.copy(entry, out));
  }

  private interface Content {
    void writeTo(OutputStream out) throws IOException;
  }

  private static void write(Path file, Content content) throws IOException {
    PrivateFiles.createFolders(file.toAbsolutePath().resolveSibling(""));
    try (var channel = PrivateFiles.open(file);
        OutputStream out = Channels.newOutputStream(channel)) {
      content.writeTo(out);
      channel.force(true);
    }
  }
}
