package obligo.cli;

import java.io.IOException;
import java.nio.file.Path;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.ProcessSpec;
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

  @Option(
      names = "--give-up",
      description = {
        "Also tell running processes to stop waiting for the lost ones, with the token beside DEPLOYMENT.",
        "This can lose saved events if one of them has itself come back with an old disk."
      })
  boolean giveUp;

  @Override
  public Integer call() throws IOException {
    Deployment replaced =
        DeploymentFile.readAsWritten(file)
            .replacing(lost, machine, host.isEmpty() ? machine : host);
    Deployment before = DeploymentFile.read(file);
    Secrets.of(before).certify(replaced.processesOn(machine));
    if (giveUp) {
      tellSurvivors(before);
    }
    DeploymentFile.write(replaced, file);
    System.err.printf(
        """
        Copy %1$s to every machine: their processes see the change by themselves.
        Copy it with the rules and the secrets to %2$s, and run there: ./obligo machine %1$s %2$s
        """,
        file, machine);
    return 0;
  }

  private void tellSurvivors(Deployment deployment) throws IOException {
    String token = new DataFolder(file.toAbsolutePath().resolveSibling("")).token();
    var connection = new Connection(deployment, token);
    for (ProcessSpec survivor : deployment.processes()) {
      if (!survivor.machine().equals(lost)) {
        var operator = new Operator(connection.only(survivor));
        for (ProcessSpec gone : deployment.processesOn(lost)) {
          operator.post("/v1/processes/" + gone.name() + "/lost", "{}");
        }
      }
    }
  }
}
