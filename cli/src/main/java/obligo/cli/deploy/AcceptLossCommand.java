package obligo.cli.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import obligo.cli.Subcommand;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.client.Unavailable;
import obligo.model.BadInput;
import obligo.node.deployment.ProcessSpec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ./obligo accept-loss}. */
@Command(
    name = "accept-loss",
    description = {
      "Let journals that have lost saved events go on. ./obligo status names them.",
      "Their ledgers must then send those epochs again, or end them as a gap."
    },
    footer = {"", "Example:", "  ./obligo accept-loss --data cluster --yes"})
public final class AcceptLossCommand implements Subcommand {
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  Path data = Path.of("");

  @Option(names = "--yes", description = "Confirm that the lost disks will not come back.")
  boolean yes;

  @Override
  public Integer call() throws IOException {
    Connection cluster = Connection.to(new DataFolder(data));
    if (!yes) {
      throw new BadInput(
          "instances that need the lost events become undecided, unless their ledgers send them"
              + " again. Verdicts that are logged stand. To go on, repeat this with --yes");
    }
    long untold =
        cluster.deployment().processes().parallelStream()
            .filter(process -> !tell(process, cluster))
            .count();
    return untold == 0 ? 0 : 1;
  }

  private static boolean tell(ProcessSpec process, Connection cluster) {
    try {
      new Operator(cluster.only(process).withPatience(PATIENCE)).post("/v1/accepted-loss", "{}");
      return true;
    } catch (Unavailable e) {
      System.err.printf(
          "%s does not answer (%s); repeat this once it runs%n", process.name(), e.getMessage());
      return false;
    }
  }
}
