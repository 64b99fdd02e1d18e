package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import obligo.formats.Json;
import obligo.node.deployment.Settings;

/**
 * A cluster with something to show: at a, ask 1 is met, ask 2 is broken, and asks 3 and 4 wait for
 * b, whose ledger has stopped.
 */
final class Scene {
  private Scene() {}

  static LocalServers start(Path folder) throws IOException {
    LocalServers cluster = new LocalServers(folder, Settings.DEFAULT).startAll();
    send(
        cluster,
        "a",
        "'epoch':0,'through':3,'events':[{'type':'ask','id':1},{'type':'ask','id':2}]");
    send(cluster, "a", "'epoch':4,'through':19,'events':[{'type':'ask','id':3}]");
    send(cluster, "a", "'epoch':20,'through':99,'events':[{'type':'ask','id':4}]");
    send(cluster, "b", "'epoch':0,'through':4,'events':[{'type':'reply','id':1}]");
    send(cluster, "c", "'epoch':0,'through':99");
    Await.until("two verdicts", () -> cluster.get("a", "/v1/verdicts").body().lines().count() == 2);
    Await.until(
        "the overview shows the wait",
        () -> {
          Json overview = Json.parse(cluster.get("a", "/v1/overview").body());
          return !overview.get("waits").elements().isEmpty()
              && !overview.get("history").elements().isEmpty();
        });
    return cluster;
  }

  private static void send(LocalServers cluster, String node, String members) {
    var answer = cluster.post(node, "{'node':'" + node + "'," + members + "}");
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }
}
