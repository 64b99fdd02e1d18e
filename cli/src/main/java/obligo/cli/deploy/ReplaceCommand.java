package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import obligo.cli.Subcommand;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.client.Unavailable;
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
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  @Parameters(index = "0", paramLabel = "DEPLOYMENT", description = "The deployment file.")
  Path file = Path.of("");

  @Parameters(index = "1", paramLabel = "LOST", description = "The machine that is gone.")
  String lost = "";

  @Parameters(index = "2", paramLabel = "NEW", description = "The name of the new machine.")
  String machine = "";

  @Option(names = "--host", description = "The new machine's address, if that is not its name.")
  String host = "";

  /**
   * Lets a group go on that waits for the lost replica
   * (journal/bugs/p6-one-dead-and-one-restart.md). The time that it saves was not measured. It is
   * off because it can lose saved events. Turn it on only if a group is halted, and the others'
   * disks are known to be sound.
   */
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
    Connection survivors = giveUp ? new Connection(before, token()) : null;
    Secrets.of(before).certify(replaced.processesOn(machine));
    DeploymentFile.write(replaced, file);
    System.err.printf(
        """
        Copy %1$s to every machine: their processes see the change by themselves.
        Run ./obligo pack %1$s %2$s DIR, copy DIR to %2$s, and run ./obligo machine there.
        Or have ./obligo invite %2$s do both.
        """,
        file, machine);
    if (survivors != null) {
      before.processes().parallelStream()
          .filter(process -> !process.machine().equals(lost))
          .forEach(process -> tell(process, survivors));
    }
    return 0;
  }

  private String token() throws IOException {
    return new DataFolder(file.toAbsolutePath().resolveSibling("")).token();
  }

  /** One that is down must not keep the others waiting. */
  private void tell(ProcessSpec survivor, Connection connection) {
    var operator = new Operator(connection.only(survivor).withPatience(PATIENCE));
    try {
      for (ProcessSpec gone : connection.deployment().processesOn(lost)) {
        operator.post("/v1/processes/" + gone.name() + "/lost", "{}");
      }
    } catch (Unavailable e) {
      System.err.printf(
          "%s does not answer (%s); once it runs, it will wait for %s%n",
          survivor.name(), e.getMessage(), machine);
    }
  }
}
