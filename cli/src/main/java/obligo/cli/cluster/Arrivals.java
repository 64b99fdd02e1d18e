package obligo.cli.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import obligo.model.BadInput;
import obligo.node.deployment.Directory;
import obligo.node.deployment.ProcessSpec;
import obligo.node.security.Identity;
import obligo.node.security.Secrets;

/** Watches a deployment file for processes that come to some machines, or leave them. */
final class Arrivals {
  record Arrival(ProcessSpec spec, List<String> command) {}

  private final Path file;
  private final Directory directory;
  private final List<String> machines;
  private final List<ProcessSpec> running;

  /** Whoever started only some of these has left the others out on purpose. */
  private final List<ProcessSpec> atFirst;

  private final Set<String> complaints = new HashSet<>();

  Arrivals(Path file, List<ProcessSpec> running) {
    this.file = file;
    this.running = new ArrayList<>(running);
    machines = running.stream().map(ProcessSpec::machine).distinct().toList();
    directory = new Directory(file);
    List<String> added = directory.deployment().addedNodes().stream().map(it -> it.name()).toList();
    atFirst =
        directory.deployment().processes().stream()
            .filter(it -> !added.contains(it.name()))
            .toList();
  }

  Path file() {
    return file;
  }

  /** Whether the file named a successor to it at the last {@link #look}. */
  boolean hasLeft(ProcessSpec spec) {
    return directory.process(spec.name()).generation() > spec.generation();
  }

  /** The processes that are to be started now. */
  List<Arrival> look() throws IOException {
    try {
      var _ = directory.refresh();
    } catch (BadInput unusable) {
      System.err.println("keeping the deployment as it was. " + unusable.getMessage());
    }
    running.removeIf(this::hasLeft);
    List<Arrival> arrivals = new ArrayList<>();
    for (ProcessSpec spec : directory.deployment().processes()) {
      if (machines.contains(spec.machine())
          && !isAmong(atFirst, spec)
          && !isAmong(running, spec)
          && hasItsKey(spec)) {
        running.add(spec);
        arrivals.add(new Arrival(spec, new JavaCommand(file, running).of(spec)));
      }
    }
    return arrivals;
  }

  private static boolean isAmong(List<ProcessSpec> others, ProcessSpec spec) {
    return others.stream()
        .anyMatch(it -> it.name().equals(spec.name()) && it.generation() == spec.generation());
  }

  private boolean hasItsKey(ProcessSpec spec) {
    Secrets secrets = Secrets.of(directory.deployment());
    String complaint;
    try {
      if (Identity.load(secrets, spec.name()).generation() == spec.generation()) {
        return true;
      }
      complaint = secrets.identity(spec.name()) + " is of another generation";
    } catch (BadInput e) {
      complaint = String.valueOf(e.getMessage());
    }
    if (complaints.add(complaint)) {
      System.err.println(spec.name() + " starts once its new key is here: " + complaint);
    }
    return false;
  }
}
