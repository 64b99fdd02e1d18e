package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import obligo.formats.Json;
import obligo.formats.Sha256;
import obligo.golden.KnownBug;
import obligo.node.security.Grant;
import obligo.sources.SourceStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        tickUntilJudged(cluster, judged);
      }
      assertThat(verdicts(cluster)).containsExactly("undecided", "undecided");
    }
  }

  @Test
  void soDoesOneThatIsCutShortOrFindsNoLeader(@TempDir Path folder) throws IOException {
    try (var cluster = LocalServers.withSources(folder, SOURCE.replace("500ms", "5s")).startAll()) {
      long timeMs = System.currentTimeMillis();
      String asks = record("ask", 0, timeMs) + record("ask", 1, timeMs + 3000);
      Await.until("it asks", () -> post(cluster, "a", "", asks) == 200);
      Await.until("it serves", () -> post(cluster, "b", "&until=" + timeMs, "") == 200);
      postCutShort(cluster, "log-0", "", record("reply", 0, timeMs + 100));
      Await.until("the leader has heard", () -> hasHeardOfARefusal(cluster));

      List<String> majority = cluster.deployment().seats(1).subList(0, 2);
      majority.forEach(cluster::stop);
      assertThat(post(cluster, "b", "", record("reply", 1, timeMs + 3100))).isEqualTo(503);
      majority.forEach(cluster::start);
      Await.until("the next leader has heard", () -> hasHeardOfARefusal(cluster));
      tickUntilJudged(cluster, 2);
      assertThat(verdicts(cluster)).containsExactly("undecided", "undecided");
    }
  }

  @Test
  void soDoesOneWhoseTokenIsRevokedBeforeALeaderHearsOfIt(@TempDir Path folder) throws IOException {
    try (var cluster = LocalServers.withSources(folder, SOURCE.replace("500ms", "5s")).startAll()) {
      Grant role = Grant.parse("ledger:b");
      String token = cluster.secrets.tokens().issue(role);
      long timeMs = System.currentTimeMillis();
      Await.until("it asks", () -> post(cluster, "a", "", record("ask", 0, timeMs)) == 200);
      Await.until("it serves", () -> post(cluster, token, "b", "&until=" + timeMs, "") == 200);

      List<String> majority = cluster.deployment().seats(1).subList(0, 2);
      majority.forEach(cluster::stop);
      assertThat(post(cluster, token, "b", "", record("reply", 0, timeMs + 100))).isEqualTo(503);
      assertThat(cluster.secrets.tokens().revoke(role)).isOne();
      majority.forEach(cluster::start);
      tickUntilJudged(cluster, 1);
      assertThat(verdicts(cluster)).containsExactly("undecided");
    }
  }

  @Test
  void butNotOneThatReturnsAfterItsRelayHasDiedWithOnlyItsHeadersSent(@TempDir Path folder)
      throws IOException {
    try (var cluster = LocalServers.withSources(folder, SOURCE.replace("500ms", "5s")).startAll()) {
      long timeMs = System.currentTimeMillis();
      Await.until("it asks", () -> post(cluster, "a", "", record("ask", 0, timeMs)) == 200);
      Await.until("it serves", () -> post(cluster, "b", "&until=" + timeMs, "") == 200);
      String body = record("reply", 7, timeMs + 100);
      String headers =
          "Obligo-Relayed: true\r\nObligo-Body-Start: %s\r\n"
              .formatted(Base64.getEncoder().encodeToString(body.getBytes(UTF_8)));
      for (String seat : cluster.deployment().seats(1)) {
        postCutShort(cluster, seat, headers, "");
      }
      Await.until("it returns", () -> post(cluster, "b", "", body) == 200);
      tickUntilJudged(cluster, 1);
      assertThat(verdicts(cluster)).containsExactly("broken");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "cut, same, broken",
    "same, cut, broken",
    "cut, other, undecided",
    "other, cut, undecided",
    "twin, cut, undecided"
  })
  void aPostThatIsCutShortIsKnownByItsDigestOnlyIfThatIsRight(
      String first, String second, String verdict, @TempDir Path folder) throws IOException {
    assertThat(verdictsAfter(folder, first, second)).containsExactly(verdict);
  }

  @Test
  @KnownBug(value = "K40-rest", fails = "actual: ..undecided.. to")
  void oneThatStatedNoDigestLeavesNoGapEitherOnceItIsSaved(@TempDir Path folder)
      throws IOException {
    assertThat(verdictsAfter(folder, "cut with no digest", "same")).containsExactly("broken");
  }

  @ParameterizedTest
  @CsvSource({"u1, broken", "u2, undecided"})
  void aLoneBadRecordLeavesNoGapOnceOneWithItsIdIsSaved(
      String uid, String verdict, @TempDir Path folder) throws IOException {
    String source = SOURCE.replace("'500ms'", "'5s', 'id': ['/uid']");
    String line = "{\"type\": \"%s\", \"id\": %s, \"uid\": \"%s\", \"ts\": %d}\n";
    try (var cluster = LocalServers.withSources(folder, source).startAll()) {
      long timeMs = System.currentTimeMillis();
      Await.until(
          "it asks", () -> post(cluster, "a", "", line.formatted("ask", 0, "u0", timeMs)) == 200);
      Await.until("it serves", () -> post(cluster, "b", "&until=" + timeMs, "") == 200);
      String bad = line.formatted("reply", "\"seven\"", "u1", timeMs + 100);
      Await.until("it refuses", () -> post(cluster, "b", "", bad) == 400);
      String good = line.formatted("reply", 7, uid, timeMs + 100);
      Await.until("it saves", () -> post(cluster, "b", "", good) == 200);
      tickUntilJudged(cluster, 1);
      assertThat(verdicts(cluster)).containsExactly(verdict);
    }
  }

  private static List<String> verdictsAfter(Path folder, String first, String second)
      throws IOException {
    try (var cluster = LocalServers.withSources(folder, SOURCE.replace("500ms", "5s")).startAll()) {
      long timeMs = System.currentTimeMillis();
      Await.until("it asks", () -> post(cluster, "a", "", record("ask", 0, timeMs)) == 200);
      Await.until("it serves", () -> post(cluster, "b", "&until=" + timeMs, "") == 200);
      String body = record("reply", 7, timeMs + 100);
      String digest = "sha-256=:%s:".formatted(Base64.getEncoder().encodeToString(Sha256.of(body)));
      for (String step : List.of(first, second)) {
        if (step.startsWith("cut")) {
          String stated = step.equals("cut") ? "Content-Digest: " + digest + "\r\n" : "";
          postCutShort(cluster, "log-0", "Idempotency-Key: k\r\n" + stated, "");
          Await.until("the leader has heard", () -> hasHeardOfARefusal(cluster));
        } else {
          String sent = step.equals("other") ? record("reply", 8, timeMs + 100) : body;
          var request =
              cluster
                  .request("log-0", "/v1/nodes/b/events?writer=w", cluster.token)
                  .header("Content-Digest", digest)
                  .header("Idempotency-Key", step.equals("twin") ? "another" : "k")
                  .POST(HttpRequest.BodyPublishers.ofString(sent));
          Await.until("it is saved", () -> cluster.send(request).statusCode() == 200);
        }
      }
      tickUntilJudged(cluster, 1);
      return verdicts(cluster);
    }
  }

  @Test
  void noneIsRefusedForGoodWhileTheDoubtCouldDieWithOneProcess(@TempDir Path folder)
      throws IOException {
    try (var cluster = LocalServers.withSources(folder, SOURCE).startAll()) {
      Await.until(
          "it serves",
          () -> post(cluster, "b", "", record("reply", 0, System.currentTimeMillis())) == 200);
      String good = record("reply", 1, System.currentTimeMillis() + 30_000);
      String bad = good + "{}";
      String tooLarge = good + " ".repeat(17 << 20);
      List<String> followers = cluster.deployment().seats(1).subList(1, 3);

      cluster.stopAtOnce(followers);
      assertThat(post(cluster, "b", "", bad)).as("at the leader").isEqualTo(503);
      assertThat(post(cluster, "b", "", tooLarge)).as("at another process").isEqualTo(503);

      followers.forEach(cluster::start);
      Await.until("the bad one is refused", () -> post(cluster, "b", "", bad) == 400);
      Await.until("the large one is refused", () -> post(cluster, "b", "", tooLarge) == 413);
    }
  }

  private static String record(String type, int id, long timeMs) {
    return "{\"type\": \"%s\", \"id\": %d, \"ts\": %d}\n".formatted(type, id, timeMs);
  }

  private static void postCutShort(
      LocalServers cluster, String process, String headers, String start) throws IOException {
    URI uri = cluster.request(process, "/v1/nodes/b/events?writer=w", cluster.token).build().uri();
    try (var socket = new Socket(uri.getHost(), uri.getPort())) {
      String request =
          "POST %s?%s HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\n%sContent-Length: 999\r\n\r\n%s"
              .formatted(uri.getPath(), uri.getQuery(), cluster.token, headers, start);
      socket.getOutputStream().write(request.getBytes(UTF_8));
    }
  }

  private static void tickUntilJudged(LocalServers cluster, int instances) {
    Await.until(
        "all are judged",
        () -> {
          String until = "&until=" + System.currentTimeMillis();
          List.of("a", "b", "c").forEach(node -> post(cluster, node, until, ""));
          return verdicts(cluster).size() >= instances;
        });
  }

  private static boolean hasHeardOfARefusal(LocalServers cluster) {
    SourceStatus source = cluster.status("log-0").nodes().get(1).source();
    return source != null && source.refused() != null;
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
    return post(cluster, cluster.token, node, query, body);
  }

  private static int post(
      LocalServers cluster, String token, String node, String query, String body) {
    String path = "/v1/nodes/" + node + "/events?writer=w" + query;
    return cluster
        .send(cluster.request("log-0", path, token).POST(HttpRequest.BodyPublishers.ofString(body)))
        .statusCode();
  }
}
