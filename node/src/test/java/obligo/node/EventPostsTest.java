package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import obligo.formats.Json;
import obligo.node.report.ClusterStatus;
import obligo.node.report.Trouble;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EventPostsTest {
  private LocalServers cluster;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    String sources =
        """
        {'from': 'http', 'at': 'a', 'time': '/ts', 'id': '/id', 'lateness': '200ms', 'writers': ['w'], 'retry': '500ms'},
        {'from': 'http', 'at': 'b', 'time': '/ts', 'lateness': '200ms', 'writers': 'any', 'retry': '500ms'}
        """;
    cluster = LocalServers.withSources(folder, sources).startAll();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void eventsPostedAtAnyProcessAreSavedOnceAcrossAFailoverAndGetTheirVerdicts() {
    Instant time = Instant.now();
    String first = ask(1, time);
    assertThat(post("log-0", "a/events?writer=w", first + "{'type': 'noise'}").body())
        .isEqualToIgnoringWhitespace("{\"saved\":1,\"late\":0,\"repeated\":0,\"passed_over\":1}");

    cluster.stop("a");
    Await.until(
        "a stand-in knows the repeat",
        () -> post("log-0", "a/events?writer=w", first).body().contains("\"repeated\":1"));
    Await.until(
        "time moves by empty posts",
        () ->
            post("c", "a/events?writer=w&until=" + Instant.now(), "").statusCode() == 200
                && verdicts().count() == 1);
    cluster.start("a");
    cluster.awaitFirstSeats();

    assertThat(post("b", "a/events?writer=w", ask(2, Instant.now().minusSeconds(3600))).body())
        .contains("\"late\":1");
    Await.until(
        "the late event is judged",
        () ->
            post("a", "a/events?writer=w&until=" + Instant.now(), "").statusCode() == 200
                && verdicts().count() == 2);
    assertThat(verdicts())
        .map(line -> Json.parse(line).get("verdict").text())
        .containsExactly("broken", "undecided");
    Instant start = Instant.ofEpochMilli(time.toEpochMilli() / 100 * 100);
    assertThat(
            cluster
                .get("c", "/v1/verdicts?since=" + time + "&until=" + start.plusMillis(100))
                .body()
                .lines())
        .map(line -> Instant.parse(Json.parse(line).get("time").text()))
        .containsExactly(start);
    assertThat(cluster.get("c", "/v1/verdicts?until=" + start).body()).isEmpty();
    String find = "/v1/instances?key=1&node=a&";
    assertThat(cluster.get("c", find + "since=" + time).body()).contains("\"answered\"");
    for (String other :
        List.of("until=" + start, "since=" + start.plusMillis(100), "until=1960-01-01T00:00Z")) {
      assertThat(cluster.get("c", find + other).body()).contains("\"events\":[],\"notes\":[]");
    }
    post("b", "b/events", first.replace("ask", "reply") + ask(3, time).replace("ask", "reply"));
    List<String> explain =
        verdicts()
            .map(
                line ->
                    "/v1/explain?rule=answered&node=a&index=0&epoch="
                        + Json.parse(line).get("epoch").integer())
            .toList();
    Await.until(
        "the late reply is sealed",
        () -> cluster.get("c", explain.getFirst()).body().contains("A match was late"));
    assertThat(cluster.get("c", explain.getFirst()).body())
        .containsOnlyOnce("was late")
        .contains("\"outcome\":\"broken\"");
    assertThat(cluster.get("c", explain.getLast()).body())
        .containsOnlyOnce("was late")
        .contains("The trigger was late", "\"outcome\":\"undecided\"");
    ClusterStatus status = cluster.status("c");
    assertThat(Objects.requireNonNull(status.nodes().getFirst().source()).records().saved())
        .isEqualTo(2);
    assertThat(status.troubles()).anyMatch(it -> it.has(Trouble.Cause.LATE_EVENTS));
    assertThat(cluster.get("a", "/metrics").body())
        .contains("obligo_source_records_total{node=\"a\",outcome=\"late\"} 1.0");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a/events          | {}                | 400 | no type at /type
          a/events?writer=x | []                | 400 | writers: w
          a/events?writer=w | []                | 400 | Add until=
          b/events?until=3  | []                | 400 | ISO 8601
          b/events?writr=x  | []                | 400 | writr=x
          b/events?seq=1    | []                | 400 | only exact writers
          c/events          | []                | 404 | c takes batches
          d/events          | []                | 404 | no node d
          """)
  void aRefusalSaysWhyAtAnyProcess(String path, String body, int status, String why) {
    for (String process : List.of("a", "b", "log-1")) {
      HttpResponse<String> answer = post(process, path, body);
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(status);
      assertThat(answer.body()).contains(why);
    }
  }

  @Test
  void noRecordIsPassedOverWhileTheControlLogCannotSayThatItsTypeIsUndeclared() throws IOException {
    cluster.whileTheLogIsStopped(
        _ ->
            Await.until(
                "it refuses",
                () ->
                    post("b", "b/events", "{'type': 'noise'}")
                        .body()
                        .contains("no record can be passed over")));
    cluster.awaitFirstSeats();
    Await.until(
        "it passes over", () -> post("b", "b/events", "{'type': 'noise'}").statusCode() == 200);
  }

  @Test
  void aPackedPostIsTakenAtAnyProcessAndLimitedByWhatItUnpacksTo() throws IOException {
    byte[] sound = gzip("{\"type\": \"noise\"}\n".repeat(3));
    byte[] bomb = gzip(" ".repeat(17 << 20));
    for (String process : List.of("b", "log-1")) {
      Await.until(
          "it is taken", () -> postPacked(process, "gzip", sound).body().contains("over\":3"));
      assertThat(postPacked(process, "gzip", bomb).statusCode()).isEqualTo(413);
      assertThat(postPacked(process, "gzip", Arrays.copyOf(sound, sound.length - 3)).body())
          .contains("400", "cannot be unpacked");
    }
    assertThat(postPacked("b", "br", new byte[] {1}).body()).contains("only with gzip");
  }

  private static byte[] gzip(String text) throws IOException {
    var bytes = new ByteArrayOutputStream();
    try (var out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private HttpResponse<String> postPacked(String process, String coding, byte[] body) {
    return cluster.send(
        cluster
            .request(process, "/v1/nodes/b/events", cluster.token)
            .header("Content-Encoding", coding)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body)));
  }

  @Test
  void withNoIdOrKeyTwinPostsAreBothSaved() {
    Instant time = Instant.now();
    String two = (ask(71, time) + ask(72, time.plusMillis(1))).replace("ask", "reply");
    for (String process : List.of("b", "c")) {
      assertThat(post(process, "b/events?writer=x&last=true", two).body()).contains("\"saved\":2");
    }
  }

  @Test
  void aNodeWithASourceTakesNoBatches() {
    HttpResponse<String> answer = cluster.post("b", "{'node': 'b', 'epoch': 0}");
    assertThat(answer.statusCode()).isEqualTo(400);
    assertThat(answer.body()).contains("/v1/nodes/b/events");
  }

  private Stream<String> verdicts() {
    return cluster.get("c", "/v1/verdicts").body().lines();
  }

  private static String ask(int id, Instant time) {
    return "{'type': 'ask', 'id': %d, 'ts': '%s'}\n".formatted(id, time);
  }

  private HttpResponse<String> post(String process, String path, String lines) {
    var body = HttpRequest.BodyPublishers.ofString(lines.replace('\'', '"'));
    return cluster.send(cluster.request(process, "/v1/nodes/" + path, cluster.token).POST(body));
  }
}
