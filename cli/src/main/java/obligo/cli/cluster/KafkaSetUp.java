package obligo.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import obligo.formats.DurableFiles;
import obligo.language.FolderListing;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.AppliedRules;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.KafkaDuties;
import obligo.node.deployment.ProcessSpec;
import obligo.node.security.Grant;
import obligo.node.security.Secrets;
import obligo.node.security.Tokens;
import obligo.sources.settings.SourceHistory;
import obligo.sources.settings.Sources;
import obligo.sources.settings.Topic;

/** What a deployment needs if its {@code sources.json} names topics. */
public final class KafkaSetUp {
  private final Deployment deployment;
  private final Path folder;
  private final Optional<SourceHistory> history;
  private final KafkaDuties duties;

  /** The deployment's paths are absolute. */
  public KafkaSetUp(Deployment deployment) {
    this.deployment = deployment;
    folder = Path.of(deployment.rules());
    // Thousands of rules take a while to compile.
    history =
        Optional.of(folder)
            .filter(it -> Files.exists(FolderListing.entry(it, Sources.FILE)))
            .map(it -> AppliedRules.sourcesOf(deployment, WorkloadFolder.loadStored(it)));
    duties = new KafkaDuties(deployment, history.map(SourceHistory::sources).orElse(Sources.NONE));
  }

  /** Makes the connectors' tokens that are missing, or have been revoked. */
  public void issueTokens() throws IOException {
    for (int node : duties.sources().nodesWithTopics()) {
      keep(duties.tokenOf(node), new Grant.Ledger(deployment.names().name(node)));
    }
    if (!duties.sources().sinks().isEmpty()) {
      keep(duties.sinksToken(), new Grant.Reader());
    }
  }

  private void keep(Path file, Grant grant) throws IOException {
    Tokens tokens = Secrets.of(deployment).tokens();
    if (!Files.exists(file) || tokens.check(Files.readString(file)).isEmpty()) {
      DurableFiles.replaceSecret(file, tokens.issue(grant));
    }
  }

  /**
   * Copies the files of Kafka's settings that it lacks from the first of these clusters that has
   * each. Gives those that none has.
   */
  public List<Path> takeMissingSettingsFrom(List<Path> clusters) throws IOException {
    List<Path> missing = new ArrayList<>();
    for (String name : sources().topics().stream().map(Topic::properties).distinct().toList()) {
      Path own = folder.resolve(name);
      Optional<Path> found =
          Stream.concat(
                  Stream.of(own),
                  clusters.stream().map(it -> it.resolve(DataFolder.WORKLOAD).resolve(name)))
              .filter(Files::isReadable)
              .findFirst();
      if (found.isEmpty()) {
        missing.add(own);
      } else if (!found.get().equals(own)) {
        DurableFiles.replaceSecret(own, Files.readString(found.get()));
      }
    }
    return missing;
  }

  /** As far as the files on this machine say. */
  public Sources sources() {
    return duties.sources();
  }

  /** What a connector for these processes would do. It is empty if they need none. */
  List<String> workOf(List<ProcessSpec> processes) {
    List<String> names = processes.stream().map(ProcessSpec::name).toList();
    Stream<String> reading =
        duties.readyNodesOf(names).stream()
            .map(node -> node + " " + history.orElseThrow().at(node).orElseThrow().versionId());
    return Stream.concat(
            reading,
            duties.sinksOf(names).stream()
                .map(it -> it.topic().name() + " of " + sources().nodes()))
        .toList();
  }

  /** The tokens and the settings that the machine of these processes needs, if any. */
  public List<Path> filesFor(List<ProcessSpec> processes) {
    List<String> names = processes.stream().map(ProcessSpec::name).toList();
    List<Path> files = new ArrayList<>(duties.tokensOf(names));
    duties.topicsOf(names).stream()
        .map(topic -> folder.resolve(topic.properties()))
        .distinct()
        .forEach(files::add);
    return files;
  }
}
