package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.stream.Stream;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What operators are shown agrees with what was saved and logged. */
@Timeout(180)
class FiguresAgreeTest {
  @TempDir Path folder;

  @Test
  void aBatchThatIsSentAgainToASuccessorIsNotCountedAgain() throws IOException {
    String batch = "{'node':'a','epoch':N,'events':[{'type':'ask','id':1}]}";
    try (var cluster = new LocalServers(folder, Settings.DEFAULT).startAll().awaitFirstSeats()) {
      Await.until(
          "it is saved", () -> cluster.post("a", batch.replace("N", "0")).statusCode() == 200);
      cluster.stop("a");
      for (String epoch : new String[] {"0", "1"}) {
        assertThat(cluster.postToLeader(batch.replace("N", epoch)).statusCode()).isEqualTo(200);
      }

      assertThat(
              Stream.of("b", "c")
                  .flatMap(process -> cluster.get(process, "/metrics").body().lines())
                  .filter(line -> line.startsWith("obligo_events_total"))
                  .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
                  .sum())
          .isOne();
    }
  }

  @Test
  void theVerdictsOfABacklogCountAsJustLogged() throws IOException {
    Instant began = Instant.now().minusSeconds(7200);
    Files.writeString(
        folder.resolve("sources.json"),
        "{'sources': [{'from': 'http', 'at': 'all', 'time': '/ts', 'lateness': '1s', 'retry': '1s', 'writers': ['w']}]}"
            .replace('\'', '"'));
    var timetable = new Timetable(began.toEpochMilli() / 100, 0, false);
    String rules = "event ask() event reply() rule r on q: ask at a expect reply at here";
    try (var cluster =
        new LocalServers(folder, Settings.DEFAULT.withTimetable(timetable), rules)
            .startAll()
            .awaitFirstSeats()) {
      String backlog =
          "{'type': 'ask', 'ts': '%s'} {'type': 'tick', 'ts': '%s'}"
              .formatted(began.plusSeconds(60), Instant.now())
              .replace('\'', '"');
      var post =
          cluster
              .request("a", "/v1/nodes/a/events?writer=w", cluster.token)
              .header("Idempotency-Key", "1")
              .POST(BodyPublishers.ofString(backlog));
      Await.until("it is saved", () -> cluster.send(post).statusCode() == 200);
      Await.until("it is judged", () -> cluster.get("a", "/v1/verdicts").body().contains("broken"));

      String lastHour = "/v1/failures?since=" + began.plusSeconds(3600);
      Await.until(
          "it is listed", () -> cluster.get("a", lastHour + "&by=log").body().contains("no reply"));
      assertThat(cluster.get("a", lastHour).body()).doesNotContain("no reply");
    }
  }
}
