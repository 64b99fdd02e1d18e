package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DisputedClocksTest {
  /** Two of four clocks tie as one of two does, and no restart has to wait for a dead process. */
  @Test
  void aGoodRecordIsNotRefusedForGoodWhileHalfOfTheClocksAreSlow(@TempDir Path folder)
      throws IOException {
    String source = "{'from': 'http', 'at': 'a', 'time': '/ts', 'writers': ['w'], 'exact': true}";
    Files.writeString(
        folder.resolve("sources.json"), ("{'sources': [" + source + "]}").replace('\'', '"'));
    var settings =
        Settings.DEFAULT.withTimetable(new Timetable(System.currentTimeMillis() / 100, 0, true));
    try (var cluster =
        new LocalServers(folder, settings, "event ask()", List.of("a", "b", "c", "d"))) {
      var leadMs = new AtomicLong();
      List.of("a", "b").forEach(process -> cluster.startWithClockAhead(process, leadMs::get));
      List.of("c", "d", "log-0", "log-1", "log-2").forEach(cluster::start);
      cluster.awaitFirstSeats();
      String path = "/v1/nodes/a/events?writer=w&seq=1&until=" + Instant.now();
      Supplier<HttpResponse<String>> post =
          () ->
              cluster.send(cluster.request("a", path, cluster.token).POST(BodyPublishers.noBody()));

      leadMs.set(Duration.ofMinutes(-10).toMillis());
      Await.until(
          "it asks for the post again",
          () -> {
            HttpResponse<String> answer = post.get();
            assertThat(answer.statusCode()).as(answer.body()).isNotEqualTo(400);
            return answer.body().contains("clocks disagree");
          });
      cluster.awaitInStatus("ms behind half of the clocks");

      leadMs.set(0);
      Await.until("the post is saved", () -> post.get().statusCode() == 200);
    }
  }

  @Test
  void noRecordIsDatedByItsArrivalWhileHalfOfTheClocksAreSlow(@TempDir Path folder)
      throws IOException {
    Files.writeString(
        folder.resolve("sources.json"),
        "{'sources': [{'from': 'http', 'at': 'a', 'time': 'arrival'}]}".replace('\'', '"'));
    var settings =
        Settings.DEFAULT.withTimetable(new Timetable(System.currentTimeMillis() / 100, 0, true));
    try (var cluster =
        new LocalServers(folder, settings, "event ask()", List.of("a", "b", "c", "d"))) {
      var leadMs = new AtomicLong();
      List.of("a", "b").forEach(process -> cluster.startWithClockAhead(process, leadMs::get));
      List.of("c", "d", "log-0", "log-1", "log-2").forEach(cluster::start);
      cluster.awaitFirstSeats();
      Supplier<HttpResponse<String>> post =
          () ->
              cluster.send(
                  cluster
                      .request("a", "/v1/nodes/a/events", cluster.token)
                      .POST(BodyPublishers.ofString("{\"type\": \"ask\"}")));
      Await.until("a post is saved", () -> post.get().statusCode() == 200);

      leadMs.set(Duration.ofSeconds(-10).toMillis());
      Await.until("posts are refused", () -> post.get().body().contains("clocks disagree"));

      leadMs.set(0);
      Await.until("the post is saved", () -> post.get().statusCode() == 200);
    }
  }
}
