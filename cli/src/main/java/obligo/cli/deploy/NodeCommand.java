package obligo.cli.deploy;

import java.nio.file.Path;
import obligo.cli.Subcommand;
import obligo.node.Main;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code ./obligo node}. */
@Command(
    name = "node",
    description = "Run one process of a deployment, until interrupted.",
    footer = {"", "Example:", "  ./obligo node /etc/obligo/deployment.json r000"})
public final class NodeCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "DEPLOYMENT", description = "The deployment file.")
  Path deployment = Path.of("");

  @Parameters(index = "1", paramLabel = "PROCESS", description = "The name of the process.")
  String process = "";

  @Override
  public Integer call() {
    Main.run(deployment, process);
    return 0;
  }
}
