package obligo.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import obligo.client.Ledger;
import obligo.client.Subscriber;
import obligo.formats.VerdictQuery;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.node.Server;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Settings;

/**
 * The {@link Rehearsal}'s events on a tiny cluster in one JVM, all the way from a ledger to a
 * subscriber. It shows the {@link AotCache} which classes a process uses, and which code is hot.
 */
final class Training {
  private static final int ASKS_AN_EPOCH = 100;

  private Training() {}

  public static void main(String[] arguments) throws IOException {
    var folder = new DataFolder(Files.createTempDirectory("obligo-"));
    int status = 0;
    try {
      run(folder);
    } catch (IOException | InterruptedException | RuntimeException e) {
      System.err.println(e);
      status = 1;
    }
    folder.delete();
    System.exit(status);
  }

  private static void run(DataFolder folder) throws IOException, InterruptedException {
    Files.writeString(folder.path().resolve("rules.obl"), Rehearsal.RULES);
    Files.writeString(folder.path().resolve("topology.json"), Rehearsal.TOPOLOGY);
    WorkloadFolder workload = WorkloadFolder.load(folder.path());
    Deployment deployment = folder.prepare(workload, Settings.DEFAULT.withClientTls(true), Set.of());
    var connection = new Connection(deployment, folder.operatorToken(deployment));
    List<Server> servers =
        deployment.processes().stream()
            .map(process -> Server.start(folder.deploymentFile(), process.name()))
            .toList();
    try (var subscriber = new Subscriber(connection.any(), VerdictQuery.ALL.following())) {
      Thread.startVirtualThread(() -> subscriber.run((_, _, _, _, _, _) -> {}));
      feed(connection, workload.topology().nodes());
      connection.awaitSettled(() -> {});
    }
    var _ = connection.traffic();
    servers.parallelStream().forEach(Server::close);
  }

  private static void feed(Connection connection, List<String> nodes) {
    List<Iterator<Batch>> batches = new Rehearsal(ASKS_AN_EPOCH).ledgers();
    List<Ledger> ledgers =
        IntStream.range(0, nodes.size())
            .mapToObj(node -> Ledger.open(connection.replicasOf(node), nodes.get(node)))
            .toList();
    while (batches.getFirst().hasNext()) {
      for (int node = 0; node < nodes.size(); node++) {
        var _ = ledgers.get(node).send(batches.get(node).next());
      }
      ledgers.forEach(Ledger::flush);
    }
    ledgers.forEach(ledger -> ledger.closeNode().join());
  }
}
