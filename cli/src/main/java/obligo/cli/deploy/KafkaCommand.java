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
import picocli.CommandLine.Parameters;

/** {@code ./obligo kafka}. */
@Command(
    name = "kafka",
    description = {
      "Read and write Kafka for one machine's processes, until interrupted.",
      "up and machine do this by themselves. Use it where each process is started with node."
    },
    footer = {"", "Example:", "  ./obligo kafka /etc/obligo/deployment.json m3"})
public final class KafkaCommand implements Subcommand {
  @Parameters(index = "0", paramLabel = "DEPLOYMENT", description = "The deployment file.")
  Path deployment = Path.of("");

  @Parameters(index = "1", paramLabel = "MACHINE", description = "This machine's name in it.")
  String machine = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<ProcessSpec> specs = DeploymentFile.read(deployment).processesOn(machine);
    try (Processes processes = Processes.startConnector(deployment, specs)) {
      if (processes.connector().isEmpty()) {
        throw new BadInput(
            "no process on a machine called %s has a topic to read or write".formatted(machine));
      }
      processes.watch(true, () -> {});
    }
    return 0;
  }
}
