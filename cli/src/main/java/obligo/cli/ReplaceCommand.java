package obligo.cli;

import java.io.IOException;
import java.nio.file.Path;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.security.Secrets;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo replace}. */
@Command(
    name = "replace",
    description = "Move the processes of a machine that is gone for good to a new one.",
    footer = {"", "Example:", "  ./obligo replace cluster/deployment.json m3 m9 --host 10.0.0.9"})
public final class ReplaceCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "DEPLOYMENT", description = "The deployment file.")
  Path file = Path.of("");

  @Parameters(index = "1", paramLabel = "LOST", description = "The machine that is gone.")
  String lost = "";

  @Parameters(index = "2", paramLabel = "NEW", description = "The name of the new machine.")
  String machine = "";

  @Option(names = "--host", description = "The new machine's address, if that is not its name.")
  String host = "";

  @Override
  public Integer call() throws IOException {
    Deployment replaced =
        DeploymentFile.readAsWritten(file)
            .replacing(lost, machine, host.isEmpty() ? machine : host);
    Secrets.of(DeploymentFile.read(file)).certify(replaced.processesOn(machine));
    DeploymentFile.write(replaced, file);
    System.err.printf(
        """
        Copy %1$s to every machine: their processes see the change by themselves.
        Copy it with the rules and the secrets to %2$s, and run there: ./obligo machine %1$s %2$s
        """,
        file, machine);
    return 0;
  }
}
