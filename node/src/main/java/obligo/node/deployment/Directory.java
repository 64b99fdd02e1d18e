package obligo.node.deployment;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import obligo.model.BadInput;

/**
 * Where each process is now. Addresses follow the deployment file while a process runs, and nodes
 * may be added. Other seats never change, and settings only with a restart. Any thread may call it.
 */
public final class Directory {
  private final WatchedFile file;
  private volatile Deployment deployment;
  private volatile Map<String, ProcessSpec> byName;

  public Directory(Path path) {
    this.file = new WatchedFile(path);
    this.deployment = DeploymentFile.read(path);
    this.byName = byName(deployment);
  }

  public Deployment deployment() {
    return deployment;
  }

  public URI url(String process) {
    return process(process).url(deployment.settings());
  }

  public ProcessSpec process(String name) {
    ProcessSpec known = byName.get(name);
    return known != null ? known : deployment.process(name);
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
    Deployment read = readOrTryLater();
    Map<String, ProcessSpec> before = byName;
    Map<String, ProcessSpec> now = byName(read);
    int known = old.addedNodes().size();
    requireLater(read, old, file.path().toString());
    List<ProcessSpec> kept =
        read.processes().stream().filter(it -> before.containsKey(it.name())).toList();
    Deployment grown = old.withControlSeats(read.controlSeats());
    for (Deployment.Node node : read.addedNodes().subList(known, read.addedNodes().size())) {
      grown = grown.with(node, read.process(node.name()));
    }
    deployment = grown.withProcesses(process -> Objects.requireNonNull(now.get(process.name())));
    byName = now;
    return kept.stream()
        .filter(process -> moved(Objects.requireNonNull(before.get(process.name())), process))
        .map(ProcessSpec::name)
        .toList();
  }

  /**
   * Writes the processes and the added nodes of a later deployment into the file. The settings, and
   * the paths that are in use, stay as this machine has them.
   */
  public synchronized void adopt(String text) throws IOException {
    Deployment offered = DeploymentFile.parse(text);
    Deployment own = DeploymentFile.readAsWritten(file.path());
    Checks.check(offered);
    if (!offered.digestSecret().equals(own.digestSecret())
        || !offered.settings().incarnation().equals(own.settings().incarnation())) {
      throw new BadInput("that deployment is another cluster's");
    }
    requireLater(offered, own, "that deployment");
    Map<String, ProcessSpec> before = byName(own);
    DeploymentFile.write(
        own.withPlacementOf(offered)
            .withProcesses(
                process -> {
                  ProcessSpec old = before.getOrDefault(process.name(), process);
                  return old.generation() == process.generation()
                      ? process.withData(old.data())
                      : process;
                }),
        file.path());
  }

  private static void requireLater(Deployment read, Deployment old, String name) {
    Map<String, ProcessSpec> before = byName(old);
    Map<String, ProcessSpec> now = byName(read);
    int known = old.addedNodes().size();
    if (!read.nodes().equals(old.nodes())
        || !read.partitions().equals(old.partitions())
        || !read.addedNodes().stream().limit(known).toList().equals(old.addedNodes())
        || !now.keySet().containsAll(before.keySet())
        || now.size() - before.size() != read.addedNodes().size() - known) {
      throw new BadInput(
          name
              + ": only the machines, hosts and ports of processes can change, and nodes be added");
    }
    if (read.processes().stream()
        .anyMatch(it -> it.generation() < before.getOrDefault(it.name(), it).generation())) {
      throw new BadInput(name + " is from before a machine was replaced");
    }
  }

  private Deployment readOrTryLater() {
    try {
      return DeploymentFile.read(file.path());
    } catch (BadInput unusable) {
      // Mending a file's mode or owner does not change its stamp.
      if (unusable.getCause() instanceof IOException) {
        file.readAgain();
      }
      throw unusable;
    }
  }

  private static boolean moved(ProcessSpec before, ProcessSpec now) {
    return !before.host().equals(now.host())
        || !before.ports().equals(now.ports())
        || before.generation() != now.generation();
  }

  private static Map<String, ProcessSpec> byName(Deployment deployment) {
    return deployment.processes().stream().collect(Collectors.toMap(ProcessSpec::name, it -> it));
  }
}
