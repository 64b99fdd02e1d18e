package obligo.node.deployment;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import obligo.sources.settings.Sink;
import obligo.sources.settings.Source;
import obligo.sources.settings.Sources;
import obligo.sources.settings.Topic;

/** What the connector of a machine with some processes must be ready to read and write. */
public record KafkaDuties(Deployment deployment, Sources sources) {
  /**
   * The same without the added nodes whose files have yet to be copied to this machine, since a
   * connector that failed for one of them would stop reading for all.
   */
  public List<Integer> readyNodesOf(List<String> processes) {
    return nodesOf(processes).stream()
        .filter(node -> node < deployment.layout().participants() || hasFilesOf(node))
        .toList();
  }

  private boolean hasFilesOf(int node) {
    String properties = sources.at(node).orElseThrow().requireKafka().topic().properties();
    return Files.isReadable(Path.of(deployment.rules(), properties))
        && Files.isReadable(tokenOf(node));
  }

  /** A topic is read beside the leader of its node. */
  public List<Integer> nodesOf(List<String> processes) {
    return sources.nodesWithTopics().stream().filter(node -> hasSeat(node, processes)).toList();
  }

  /** Sinks run beside the leader of the log's first partition. */
  public List<Sink> sinksOf(List<String> processes) {
    return hasSeat(deployment.layout().hub(0), processes) ? sources.sinks() : List.of();
  }

  public List<Topic> topicsOf(List<String> processes) {
    List<Source> read = nodesOf(processes).stream().flatMap(it -> sources.at(it).stream()).toList();
    return new Sources(read, sinksOf(processes)).topics();
  }

  /** The files of the tokens that it needs. There are none if it has nothing to do. */
  public List<Path> tokensOf(List<String> processes) {
    List<Path> files = new ArrayList<>(nodesOf(processes).stream().map(this::tokenOf).toList());
    if (!sinksOf(processes).isEmpty()) {
      files.add(sinksToken());
    }
    return files;
  }

  public Path tokenOf(int node) {
    return Path.of(deployment.secrets(), "kafka-source-" + node + ".token");
  }

  public Path sinksToken() {
    return Path.of(deployment.secrets(), "kafka-sinks.token");
  }

  private boolean hasSeat(int participant, List<String> processes) {
    return !Collections.disjoint(deployment.seats(participant), processes);
  }
}
