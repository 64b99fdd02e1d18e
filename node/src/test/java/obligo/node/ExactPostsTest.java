package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import obligo.formats.Json;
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
class ExactPostsTest {
  private LocalServers cluster;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    String source =
        "{'from': 'http', 'at': 'all', 'time': '/ts', 'unit': 'ms', 'writers': ['w'], 'exact': true}";
    cluster = LocalServers.withSources(folder, source).startAll();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  void aWriterGoesOnFromItsSavedPositionAtAnyProcessAfterAFailover() {
    assertThat(position("log-0").body())
        .isEqualToIgnoringWhitespace("{\"next\":1,\"until\":null,\"ended\":false}");
    long timeMs = System.currentTimeMillis();
    String first = "a/events?writer=w&seq=1&until=" + (timeMs - 1000);
    String ask = "{\"type\": \"ask\", \"id\": 1, \"ts\": %d}".formatted(timeMs);
    assertThat(post("log-0", first, ask).body()).contains("\"saved\":1");

    cluster.stop("a");
    assertThat(post("log-0", first, ask).body()).contains("\"repeated\":1");
    String saved = "\"next\":2,\"until\":\"%s\"".formatted(Instant.ofEpochMilli(timeMs - 1000));
    assertThat(position("c").body()).contains(saved);
    for (HttpResponse<String> conflict :
        List.of(
            post("c", first, ask.replace("\"id\": 1", "\"id\": 2")),
            post("log-1", "a/events?writer=w&seq=3", ""))) {
      assertThat(conflict.statusCode()).isEqualTo(409);
      assertThat(conflict.body()).contains(saved);
    }
    cluster.start("a");

    post("b", "a/events?writer=w&seq=2&last=true", "");
    for (String node : List.of("b", "c")) {
      post(node, node + "/events?writer=w&seq=1&last=true&until=" + (timeMs - 1000), "");
    }
    Await.until("it is judged", () -> cluster.get("c", "/v1/verdicts").body().contains("broken"));
    assertThat(Json.parse(position("b").body()).get("ended").bool()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "writer=w&until=2200-01-31T14:00:00Z, ahead of the node's clock",
    "writer=w, Add seq=1",
    "writer=w&gap=true, Add seq=1",
    "writer=w&seq=0, Add seq=1",
    "writer=w&seq=1&until=soon, in the source's unit",
    "seq=1, writers: w"
  })
  void aBadQuerySaysWhatIsWrong(String query, String why) {
    HttpResponse<String> answer = post("b", "b/events?" + query, "");
    assertThat(answer.statusCode()).isEqualTo(400);
    assertThat(answer.body()).contains(why);
  }

  @Test
  void anUnknownWriterHasNoPosition() {
    assertThat(cluster.get("a", "/v1/nodes/a/writers/x").statusCode()).isEqualTo(404);
  }

  private HttpResponse<String> position(String process) {
    return served(() -> cluster.get(process, "/v1/nodes/a/writers/w"));
  }

  private HttpResponse<String> post(String process, String path, String body) {
    return served(
        () ->
            cluster.send(
                cluster
                    .request(process, "/v1/nodes/" + path, cluster.token)
                    .POST(HttpRequest.BodyPublishers.ofString(body))));
  }

  private static HttpResponse<String> served(Supplier<HttpResponse<String>> request) {
    List<HttpResponse<String>> answers = new ArrayList<>();
    Await.until(
        "it is served",
        () -> {
          answers.add(request.get());
          return answers.getLast().statusCode() != 503;
        });
    return answers.getLast();
  }
}
