package obligo.cli.operate;

import java.io.IOException;
import java.time.Duration;
import obligo.cli.ConnectionOptions;
import obligo.cli.Subcommand;
import obligo.client.Endpoints;
import obligo.client.Operator;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.StorageAssumptions;
import obligo.node.deployment.WeakJournals;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ./obligo status}. */
@Command(
    name = "status",
    description = "Say which nodes are behind, and how many instances of which rules wait on each.",
    footer = {"", "Example:", "  ./obligo status --data /tmp/obligo"})
public final class StatusCommand implements Subcommand {
  /**
   * The answer waits for every process that is silent, and in a large cluster for a proxy first.
   * Each process adds a millisecond to this.
   */
  private static final Duration SILENCE = Duration.ofSeconds(6);

  @Mixin ConnectionOptions cluster = new ConnectionOptions();

  @Option(names = "--all", description = "List every node and every rule.")
  boolean all;

  @Option(names = "--json", description = "Print the whole status as JSON.")
  boolean json;

  @Override
  public Integer call() throws IOException {
    Endpoints endpoints = cluster.endpoints();
    String text =
        new Operator(endpoints)
            .getFromAnyAlive("/v1/status", SILENCE.plusMillis(endpoints.urls().size()));
    System.out.print(
        json
            ? text.strip() + "\n"
            : new StatusText(ReportJson.read(text, ClusterStatus.class), all).text());
    if (!json && cluster.folder().isPresent()) {
      Deployment deployment = cluster.folder().get().deployment();
      new WeakJournals(deployment).warnings().forEach(System.out::println);
      new StorageAssumptions(deployment).lines().forEach(System.out::println);
    }
    return 0;
  }
}
