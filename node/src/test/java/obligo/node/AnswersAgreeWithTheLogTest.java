package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import obligo.engine.explain.Search;
import obligo.formats.EvidenceTexts;
import obligo.formats.Vocabulary;
import obligo.language.Rules;
import obligo.model.Event;
import obligo.model.Topology;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class AnswersAgreeWithTheLogTest {
  private static final String ASK = "{'type':'ask','id':7}";

  @TempDir Path folder;
  private int next;

  @Test
  void findSaysThatItHasLeftOutWhatASourceHasYetToSeal() throws IOException {
    String source =
        "{'from': 'http', 'at': 'all', 'time': '/ts', 'lateness': '1s', 'writers': ['w', 'dead']}";
    try (var cluster = LocalServers.withSources(folder, source).startAll()) {
      var post =
          cluster
              .request("a", "/v1/nodes/a/events?writer=w", cluster.token)
              .POST(
                  BodyPublishers.ofString(
                      "{\"type\":\"ask\",\"id\":7,\"ts\":\"" + Instant.now() + "\"}"));
      Await.until("it is saved", () -> cluster.send(post).statusCode() == 200);
      Await.until(
          "find admits it",
          () -> find(cluster, "").contains("not yet sealed were not searched at a."));
    }
  }

  @Test
  void findGivesABrokenInstanceThatIsNewerThanThoseWhichFillItsLimit() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).trimSoon().startAll()) {
      send(
          cluster,
          "c",
          "'epoch':0,'close':true,'events':["
              + String.join(",", Collections.nCopies(25, ASK.replace("ask", "reply")))
              + "]");
      passTime(cluster);
      send(cluster, "a", "'epoch':" + next + ",'events':[" + ASK + "]");
      send(cluster, "b", "'epoch':" + next++);
      Await.until(
          "a's journal has dropped it",
          () -> {
            passTime(cluster);
            return find(cluster, "&node=a&from=500").contains("retention has passed");
          });

      assertThat(find(cluster, "")).contains("\"broken\"");
    }
  }

  @Test
  void aKeyMatchesEvidenceThatWasCutWhenItsTypeHadFewerTexts() {
    var rules =
        Rules.compile(
            "event sale(a: text, b: text, c: text, d: text, e: text, added: text)",
            new Topology(List.of("a"), Map.of()));
    String url = "u".repeat(400);
    String logged =
        EvidenceTexts.cut(new Event(0, new long[0], new String[] {url, "", "", "", ""})).texts()[0];
    var search = new Search(new Vocabulary(rules.schema(), rules.topology()), url);

    assertThat(
            search.matchesEvidence(
                new Event(0, new long[0], new String[] {logged, "", "", "", "", ""})))
        .isTrue();
  }

  @Test
  void theMetricsCountEachVerdictOnceThoughTheLeadMoves() throws IOException {
    try (var cluster =
        new LocalServers(
            folder,
            Settings.DEFAULT,
            LocalServers.RULES.replaceAll("expect .*", "expect reply at here"))) {
      List<String> seats = cluster.deployment().partitions().getFirst().seats();
      cluster.startAll().awaitFirstSeats().stop(seats.getFirst());
      Runnable ask = () -> send(cluster, "a", "'epoch':" + next++ + ",'events':[" + ASK + "]");
      ask.run();
      Await.until("a stand-in logs", () -> logged(cluster) == 1);
      cluster.start(seats.getFirst());
      while (!cluster.server(seats.getFirst()).host().partition(0).orElseThrow().leading()) {
        ask.run();
      }
      Await.until("all are logged", () -> logged(cluster) == next);

      assertThat(
              seats.stream()
                  .flatMap(seat -> cluster.get(seat, "/metrics").body().lines())
                  .filter(line -> line.startsWith("obligo_verdicts_total"))
                  .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                  .sum())
          .isEqualTo(next);
    }
  }

  private static long logged(LocalServers cluster) {
    return cluster
        .get("a", "/v1/verdicts")
        .body()
        .lines()
        .filter(line -> line.contains("\"broken\""))
        .count();
  }

  private void passTime(LocalServers cluster) {
    List.of("a", "b")
        .forEach(node -> send(cluster, node, "'epoch':" + next + ",'through':" + (next + 499)));
    next += 500;
  }

  private static void send(LocalServers cluster, String node, String members) {
    assertThat(cluster.postToLeader("{'node':'" + node + "'," + members + "}").statusCode())
        .isEqualTo(200);
  }

  private static String find(LocalServers cluster, String more) {
    return cluster.get("a", "/v1/instances?key=7" + more).body();
  }
}
