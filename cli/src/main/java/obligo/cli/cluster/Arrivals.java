package obligo.cli.cluster;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Directory;
import obligo.node.deployment.ProcessSpec;

/** Watches a deployment file for nodes that are added to the machines of some processes. */
final class Arrivals {
  record Arrival(ProcessSpec spec, List<String> command) {}

  private final Path file;
  private final Directory directory;
  private final List<ProcessSpec> running;

  Arrivals(Path file, List<ProcessSpec> running) {
    this.file = file;
    this.running = new ArrayList<>(running);
    directory = new Directory(file);
  }

  /** The processes that are to be started now. */
  List<Arrival> look() throws InterruptedException {
    try {
      var _ = directory.refresh();
    } catch (BadInput unusable) {
      System.err.println("keeping the deployment as it was. " + unusable.getMessage());
    }
    List<Arrival> arrivals = new ArrayList<>();
    for (Deployment.Node node : directory.deployment().addedNodes()) {
      ProcessSpec spec = directory.process(node.name());
      if (running.stream().anyMatch(it -> it.machine().equals(spec.machine()))
          && running.stream().noneMatch(it -> it.name().equals(spec.name()))) {
        running.add(spec);
        arrivals.add(new Arrival(spec, new JavaCommand(file, running).of(spec)));
      }
    }
    return arrivals;
  }
}
