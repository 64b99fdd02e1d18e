package obligo.cli;

import java.io.IOException;
import java.io.OutputStream;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.cli.cluster.Connection;
import obligo.client.Subscriber;
import obligo.formats.VerdictQuery;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.Settings;

/**
 * Does what a command does before its first request to a cluster, and sends none. The launcher
 * keeps the classes that this loads in a cache: see journal/a-quick-command-line.md.
 */
final class StartUpTraining {
  private StartUpTraining() {}

  public static void main(String[] arguments) throws IOException {
    for (String command : List.of("verdicts", "status", "find", "explain")) {
      var _ = Obligo.run(OutputStream.nullOutputStream(), command, "--help");
    }
    HttpClient.newHttpClient().close();
    List<Machine> here = List.of(Machine.LOCAL);
    var nodes = Placement.spread(List.of("a", "b", "c"), Set.of(), here);
    Path file = Files.createTempFile("obligo-training-", ".json");
    try {
      DeploymentFile.write(
          Placement.plan("rules", nodes, here, Settings.DEFAULT, PortPlan.counting()), file);
      var query = VerdictQuery.parse(Map.of("since", TypedTime.parse("", "14:00").toString()));
      new Subscriber(new Connection(DeploymentFile.read(file), "token").any(), query).close();
    } finally {
      Files.delete(file);
    }
  }
}
