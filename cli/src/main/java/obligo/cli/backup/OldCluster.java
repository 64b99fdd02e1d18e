package obligo.cli.backup;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import obligo.model.BadInput;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.ProcessSpec;

/**
 * The cluster of which a backup was made. What it acknowledges after a restore is lost to the new
 * one, so each of its processes must be known to have stopped. Silence does not show that.
 */
record OldCluster(Deployment deployment) {
  private static final int PATIENCE_MS = 3000;

  private enum Port {
    OPEN,
    CLOSED,
    SILENT
  }

  /** It takes the operator's word for the machines that are gone, and does not call them. */
  void requireStopped(Set<String> gone) {
    List<ProcessSpec> asked =
        deployment.processes().stream().filter(it -> !gone.contains(it.machine())).toList();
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
            .formatted(process.name(), process.url(deployment.settings()), process.machine()));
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
