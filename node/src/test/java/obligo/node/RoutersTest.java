package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.formats.Json;
import obligo.node.deployment.Settings;
import obligo.node.report.RouterSetting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class RoutersTest {
  private static final String RULES =
      """
      event ask(id: int)
      event reply(id: int)
      rule answered on q: ask at a expect count[0,1](reply(id == q.id) at all) == 1
      """;
  private static final int ASKS = 60;

  @TempDir Path folder;
  private int epoch;

  @Test
  void lanesAreSetInARunningClusterAndFailOverWithTheirHub() throws IOException {
    try (LocalServers cluster = new LocalServers(folder, Settings.DEFAULT, RULES).startAll()) {
      Await.until("they follow the load", () -> lanes(cluster).equals("auto"));
      for (String bad : List.of("3", "-1", "16", "many")) {
        assertThat(set(cluster, bad).statusCode()).isEqualTo(400);
      }
      Await.until("it is recorded", () -> set(cluster, "2").statusCode() == 200);
      Await.until(
          "a lane is asked",
          () -> {
            trade(cluster);
            return !threadsOfLanes().isEmpty();
          });

      cluster.stop("log-0");
      trade(cluster);
      Await.until("every verdict has come", () -> verdicts(cluster).size() == (epoch - 1) * ASKS);
      Await.until("the setting is shown", () -> lanes(cluster).equals("2"));

      assertThat(verdicts(cluster)).containsOnly("met");
    }
    Await.until("the lanes have ended", () -> threadsOfLanes().isEmpty());
  }

  private static List<Thread> threadsOfLanes() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().matches("router \\d+ of \\d+.*"))
        .toList();
  }

  /** The last epoch's instances stay open. */
  private void trade(LocalServers cluster) {
    for (int end = epoch + 2; epoch < end; epoch++) {
      save(cluster, "a", "ask", IntStream.range(0, ASKS));
      save(cluster, "b", "reply", IntStream.range(0, ASKS / 2));
      save(cluster, "c", "reply", IntStream.range(ASKS / 2, ASKS));
    }
  }

  private void save(LocalServers cluster, String node, String type, IntStream ids) {
    String events =
        ids.mapToObj(id -> "{'type':'%s','id':%d}".formatted(type, epoch * ASKS + id))
            .collect(Collectors.joining(","));
    HttpResponse<String> answer =
        cluster.postToLeader(
            "{'node':'%s','epoch':%d,'events':[%s]}".formatted(node, epoch, events));
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }

  private static HttpResponse<String> set(LocalServers cluster, String lanes) {
    return cluster.send(
        cluster
            .request("a", RouterSetting.PATH, cluster.token)
            .POST(BodyPublishers.ofString("{\"lanes\":\"" + lanes + "\"}")));
  }

  private static String lanes(LocalServers cluster) {
    return Json.parse(cluster.get("b", RouterSetting.PATH).body())
        .find("lanes")
        .map(Json::text)
        .orElse("");
  }

  private static List<String> verdicts(LocalServers cluster) {
    HttpResponse<String> answer = cluster.get("c", "/v1/verdicts");
    return answer
        .body()
        .lines()
        .filter(line -> answer.statusCode() == 200 && line.contains("\"verdict\""))
        .map(line -> Json.parse(line).get("verdict").text())
        .toList();
  }
}
