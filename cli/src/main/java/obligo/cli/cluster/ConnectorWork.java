package obligo.cli.cluster;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import obligo.model.BadInput;
import obligo.node.deployment.AppliedRules;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;

/** Watches what a machine's connector is to do, which a change of the sources can alter. */
final class ConnectorWork {
  private final Path file;
  private final List<ProcessSpec> processes;
  private final List<Path> watched;
  private final List<String> work;
  private List<Long> stamps;

  ConnectorWork(Path file, List<ProcessSpec> processes) {
    this.file = file;
    this.processes = processes;
    Deployment deployment = DeploymentFile.read(file);
    watched =
        Stream.concat(
                Stream.of(file, Path.of(deployment.secrets()), Path.of(deployment.rules())),
                AppliedRules.foldersOf(deployment).stream()
                    .map(it -> it.resolve(AppliedRules.FILE)))
            .toList();
    stamps = stamps();
    work = new KafkaSetUp(deployment).workOf(processes);
  }

  Path file() {
    return file;
  }

  List<ProcessSpec> processes() {
    return processes;
  }

  boolean isEmpty() {
    return work.isEmpty();
  }

  /** It compiles the rules, but only after some file has changed. */
  boolean hasChanged() {
    List<Long> before = stamps;
    stamps = stamps();
    try {
      return !stamps.equals(before)
          && !new KafkaSetUp(DeploymentFile.read(file)).workOf(processes).equals(work);
    } catch (BadInput unusable) {
      System.err.println("keeping the connector as it was. " + unusable.getMessage());
      return false;
    }
  }

  private List<Long> stamps() {
    return watched.stream().map(path -> path.toFile().lastModified()).toList();
  }
}
