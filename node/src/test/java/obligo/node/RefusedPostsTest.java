package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RefusedPostsTest {
  private static final String SOURCE =
      "{'from': 'http', 'at': 'all', 'time': '/ts', 'unit': 'ms', 'lateness': '200ms', 'writers': ['w'], 'retry': '500ms'}";

  @Test
  void aPostThatIsRefusedAtAnyProcessAndNeverReturnsLeavesAGap(@TempDir Path folder)
      throws IOException {
    try (LocalServers cluster = LocalServers.withSources(folder, SOURCE).startAll()) {
      List<String> rests = List.of("{}", " ".repeat(17 << 20));
      for (int id = 0; id < rests.size(); id++) {
        int judged = id + 1;
        String record = "{\"type\": \"%s\", \"id\": " + id + ", \"ts\": %d}\n";
        long timeMs = System.currentTimeMillis();
        Await.until(
            "it asks", () -> post(cluster, "a", "", record.formatted("ask", timeMs)) == 200);
        String dropped = record.formatted("reply", timeMs + 100) + rests.get(id);
        Await.until("it refuses", () -> post(cluster, "b", "", dropped) / 100 == 4);
        Await.until(
            "it is judged",
            () -> {
              String until = "&until=" + System.currentTimeMillis();
              List.of("a", "b", "c").forEach(node -> post(cluster, node, until, ""));
              return verdicts(cluster).size() == judged;
            });
      }
      assertThat(verdicts(cluster)).containsExactly("undecided", "undecided");
    }
  }

  private static List<String> verdicts(LocalServers cluster) {
    return cluster
        .get("c", "/v1/verdicts")
        .body()
        .lines()
        .map(line -> Json.parse(line).get("verdict").text())
        .toList();
  }

  private static int post(LocalServers cluster, String node, String query, String body) {
    String path = "/v1/nodes/" + node + "/events?writer=w" + query;
    return cluster
        .send(
            cluster
                .request("log-0", path, cluster.token)
                .POST(HttpRequest.BodyPublishers.ofString(body)))
        .statusCode();
  }
}
