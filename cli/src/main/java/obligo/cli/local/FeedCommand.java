package obligo.cli.local;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import obligo.cli.Subcommand;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.Feed;
import obligo.language.TraceFolder;
import obligo.language.WorkloadFolder;
import obligo.model.BadInput;
import obligo.sources.settings.Sources;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code ./obligo feed}. */
@Command(
    name = "feed",
    description = "Send a folder's trace files to a running cluster. Sending again is harmless.",
    footer = {"", "Example:", "  ./obligo feed examples/response --data /tmp/obligo --pace"})
public final class FeedCommand implements Subcommand {
  @Parameters(paramLabel = "FOLDER", description = "Holds topology.json, the rules and trace/.")
  Path folder = Path.of("");

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DIR",
      description = "The cluster's folder.")
  Path data = Path.of("");

  @Option(names = "--node", paramLabel = "NAME", description = "Send only this node's file.")
  List<String> named = new ArrayList<>();

  @Option(names = "--pace", description = "Send one epoch every 100 ms.")
  boolean pace;

  @Option(names = "--close", description = "Close these nodes at the end, for good.")
  boolean close;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    WorkloadFolder workload = WorkloadFolder.load(folder);
    if (named.isEmpty()) {
      Sources.requireNone(workload, "feed without --node");
    }
    List<Integer> nodes = nodes(workload);
    new Feed(Connection.to(new DataFolder(data)), workload, pace, close)
        .run(nodes, () -> {}, _ -> {});
    return 0;
  }

  private List<Integer> nodes(WorkloadFolder workload) {
    var topology = workload.topology();
    List<String> withFiles =
        topology.nodes().stream().filter(TraceFolder.files(workload)::containsKey).toList();
    return (named.isEmpty() ? withFiles : named)
        .stream()
            .distinct()
            .map(
                name ->
                    topology
                        .number(name)
                        .orElseThrow(() -> new BadInput("--node: no node is called " + name)))
            .toList();
  }
}
