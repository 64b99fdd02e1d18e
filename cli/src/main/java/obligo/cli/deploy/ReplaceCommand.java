package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import obligo.cli.Subcommand;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.client.Unavailable;
import obligo.formats.DurableFiles;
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
    Deployment before = DeploymentFile.read(file);
    String address = host.isEmpty() ? machine : host;
    Optional<String> token = giveUp ? Optional.of(token()) : Optional.empty();
    List<ProcessSpec> gone = before.processesOn(lost);
    List<ProcessSpec> successors = before.processesOn(machine);
    if (gone.isEmpty() && hasBeenDone(successors, address)) {
      System.err.printf("%s has already taken the place of %s.%n", machine, lost);
      gone = successors;
    } else {
      Deployment replaced = DeploymentFile.readAsWritten(file).replacing(lost, machine, address);
      Secrets.of(before).certify(replaced.processesOn(machine));
      DurableFiles.replace(note(), lost);
      DeploymentFile.write(replaced, file);
    }
    System.err.printf(
        """
        Copy %1$s to every machine: their processes see the change by themselves.
        Run ./obligo pack %1$s %2$s DIR, copy DIR to %2$s, and run ./obligo machine there.
        Or have ./obligo invite %2$s do both.
        """,
        file, machine);
    if (token.isPresent()) {
      giveUpOn(gone, new Connection(before, token.get()));
    }
    return 0;
  }

  /** The command may be run again, after it was interrupted or to add --give-up. */
  private boolean hasBeenDone(List<ProcessSpec> processes, String address) throws IOException {
    return !processes.isEmpty()
        && processes.stream().allMatch(it -> it.generation() > 0 && it.host().equals(address))
        && DurableFiles.exists(note())
        && Files.readString(note()).equals(lost);
  }

  /** Names the machine that the new one has replaced, so that a mistyped name is still refused. */
  private Path note() {
    return file.resolveSibling("replaced-by-" + machine);
  }

  private void giveUpOn(List<ProcessSpec> gone, Connection cluster) {
    cluster.deployment().processes().parallelStream()
        .filter(process -> !gone.contains(process))
        .forEach(survivor -> tell(survivor, gone, cluster));
  }

  private String token() throws IOException {
    return new DataFolder(file.toAbsolutePath().resolveSibling("")).token();
  }

  /** One that is down must not keep the others waiting. */
  private void tell(ProcessSpec survivor, List<ProcessSpec> gone, Connection connection) {
    var operator = new Operator(connection.only(survivor).withPatience(PATIENCE));
    try {
      for (ProcessSpec process : gone) {
        operator.post("/v1/processes/" + process.name() + "/lost", "{}");
      }
    } catch (Unavailable e) {
      System.err.printf(
          "%s does not answer (%s); once it runs, it will wait for %s%n",
          survivor.name(), e.getMessage(), machine);
    }
  }
}
