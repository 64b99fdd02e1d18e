package obligo.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import obligo.cli.ClusterOptions;
import obligo.cli.Subcommand;
import obligo.cli.UsersFolder;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.LocalCluster;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo up}. */
@Command(
    name = "up",
    description = {
      "Start every process on this machine, and run until interrupted.",
      "Once all serve, DIR/token and DIR/processes.json appear. A DIR that holds a cluster resumes."
    },
    footer = {"", "Example:", "  ./obligo up examples/response --data /tmp/obligo"})
public final class UpCommand implements Subcommand {
  @Parameters(paramLabel = "FOLDER", description = "Holds topology.json and the rules.")
  Path folder = Path.of("");

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "Where data is kept.")
  Path data = Path.of("");

  /**
   * Brings a dead replica back with no operator. That gain was not measured, and has no journal
   * entry. It is off so that a process which was killed for a trial stays down. Turn it on for a
   * cluster that runs unattended.
   */
  @Option(names = "--restart", description = "Start a process again when it ends.")
  boolean restart;

  @Mixin ClusterOptions options = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (LocalCluster cluster = options.start(workload(), data)) {
      var deployment = cluster.deployment();
      System.err.printf(
          """
          all serve, until Ctrl-C
            console    %s
            token      %s
            processes  %s
          """,
          deployment.processes().getLast().url(deployment.settings()),
          cluster.folder().tokenFile(),
          cluster.folder().processesFile());
      cluster.watch(restart);
    }
    return 0;
  }

  /** A cluster resumes with its own rules, so a mistake in the folder need not keep it down. */
  private WorkloadFolder workload() {
    var existing = new DataFolder(data);
    try {
      return UsersFolder.load(folder);
    } catch (BadInput mistake) {
      if (!existing.holdsCluster()) {
        throw mistake;
      }
      System.err.println(mistake.getMessage());
      System.err.println("resuming with the cluster's own rules");
      return WorkloadFolder.loadStored(Path.of(existing.deployment().rules()));
    }
  }
}
