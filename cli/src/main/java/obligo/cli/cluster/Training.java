package obligo.cli.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.formats.VerdictQuery;
import obligo.language.WorkloadFolder;
import obligo.node.Server;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Settings;

/** A tiny cluster in one JVM, which shows the {@link AotCache} the classes that a process uses. */
final class Training {
  private static final String RULES =
      """
      event ask(id: uuid, to: node) event reply(id: uuid)
      state asked() from ask to reply
      rule replied on e: ask at a expect eventually[0,2] reply(id == e.id) at e.to
      rule alone on epoch expect nodes(asked at all) <= 1
      """;
  private static final String TRACE =
      """
      {"node": "a", "epoch": 0, "through": 9, "events": [\
      {"type": "ask", "id": "6f1c2a4e-8d1b-4c57-9a63-0b7e5d2f9c10", "to": "b"}]}
      {"node": "a", "epoch": 10}
      """;

  private Training() {}

  public static void main(String[] arguments) throws IOException {
    var folder = new DataFolder(Files.createTempDirectory("obligo-"));
    int status = 0;
    try {
      run(folder);
    } catch (IOException | InterruptedException | ExecutionException | RuntimeException e) {
      System.err.println(e);
      status = 1;
    }
    folder.delete();
    System.exit(status);
  }

  private static void run(DataFolder folder)
      throws IOException, InterruptedException, ExecutionException {
    Path trace = Files.createDirectories(folder.path().resolve("trace"));
    Files.writeString(trace.resolve("a.jsonl"), TRACE);
    Files.writeString(folder.path().resolve("rules.obl"), RULES);
    Files.writeString(folder.path().resolve("topology.json"), "{\"nodes\": [\"a\", \"b\"]}");
    WorkloadFolder workload = WorkloadFolder.load(folder.path());
    Deployment deployment = folder.prepare(workload, Settings.DEFAULT, Set.of());
    var connection = new Connection(deployment, folder.operatorToken(deployment));
    List<Server> servers =
        deployment.processes().stream()
            .map(process -> Server.start(folder.deploymentFile(), process.name()))
            .toList();
    new Feed(connection, workload, true, true).run(List.of(0, 1), () -> {});
    // Only the classes matter, so it is enough to have asked, whatever the answers are.
    new Operator(connection.any()).get("/v1/status");
    try (var subscriber = new Subscriber(connection.any(), VerdictQuery.ALL)) {
      subscriber.printTo(OutputStream.nullOutputStream());
    }
    servers.parallelStream().forEach(Server::close);
  }
}
