package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import obligo.cli.Subcommand;
import obligo.cli.cluster.Processes;
import obligo.model.BadInput;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo machine}. */
@Command(
    name = "machine",
    description = {
      "Run all of one machine's processes, until interrupted.",
      "Prints the name and the pid of each. Their logs go in logs/, beside the deployment file."
    },
    footer = {"", "Example:", "  ./obligo machine /etc/obligo/deployment.json m3 --restart"})
public final class MachineCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "DEPLOYMENT", description = "The deployment file.")
  Path deployment = Path.of("");

  @Parameters(index = "1", paramLabel = "MACHINE", description = "This machine's name in it.")
  String machine = "";

  /**
   * Brings a dead replica back with no operator. That gain was not measured, and has no journal
   * entry; what one that stays dead risks is in journal/bugs/p6-one-dead-and-one-restart.md. It is
   * off so that an operator or a test can end a process and have it stay down. Turn it on in
   * production.
   */
  @Option(names = "--restart", description = "Start a process again when it ends.")
  boolean restart;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ProcessSpec> specs = DeploymentFile.read(deployment).processesOn(machine);
    if (specs.isEmpty()) {
      throw new BadInput(deployment + " puts no process on a machine called " + machine);
    }
    try {
      Processes.requireFreePorts(specs);
    } catch (BadInput e) {
      // The address, its name or the port may yet come, so a service manager should try again.
      throw new IOException(e.getMessage(), e);
    }
    try (Processes processes = Processes.start(deployment, specs)) {
      for (Processes.Child child : processes.children()) {
        System.out.println(child.spec().name() + " " + child.process().pid());
      }
      processes.watch(restart, () -> {});
    }
    return 0;
  }
}
