package obligo.node.deployment;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import obligo.model.BadInput;

/**
 * Where each process is now. Addresses follow the deployment file while a process runs; seats never
 * change, and settings only with a restart. Any thread may call it.
 */
public final class Directory {
  private final WatchedFile file;
  private volatile Deployment deployment;

  public Directory(Path path) {
    this.file = new WatchedFile(path);
    this.deployment = DeploymentFile.read(path);
  }

  public Deployment deployment() {
    return deployment;
  }

  public URI url(String process) {
    return deployment.process(process).url(deployment.settings());
  }

  public ProcessSpec process(String name) {
    return deployment.process(name);
  }

  /**
   * Reads the file again if it has changed, and returns the processes that have moved.
   *
   * @throws BadInput if the new file cannot be used; the old addresses stay
   */
  public synchronized List<String> refresh() {
    if (!file.changed()) {
      return List.of();
    }
    Deployment old = deployment;
    Deployment read = DeploymentFile.read(file.path());
    if (!read.nodes().equals(old.nodes())
        || !read.partitions().equals(old.partitions())
        || !names(read).equals(names(old))) {
      throw new BadInput(
          file.path() + ": only the machines, hosts and ports of processes can change");
    }
    deployment = old.withProcesses(process -> read.process(process.name()));
    return read.processes().stream()
        .filter(process -> moved(old.process(process.name()), process))
        .map(ProcessSpec::name)
        .toList();
  }

  private static boolean moved(ProcessSpec before, ProcessSpec now) {
    return !before.host().equals(now.host()) || !before.ports().equals(now.ports());
  }

  private static Set<String> names(Deployment deployment) {
    return deployment.processes().stream().map(ProcessSpec::name).collect(Collectors.toSet());
  }
}
