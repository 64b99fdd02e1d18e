package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import obligo.formats.Json;
import obligo.golden.KnownBug;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A sale comes late, after one of its rules was removed and the other was made milder, and a third
 * was added.
 */
@Timeout(120)
class LateAfterAChangeTest {
  private static final String EVENTS = "event sale(n: int) ";
  private static final String KEPT =
      " rule endless on s: sale at a expect eventually sale(n == 1) at a"
          + " rule counted on s: sale at a expect count[0,0](sale(n == s.n) at a) >= 1";
  private static final String FIRST =
      EVENTS
          + "rule gone on s: sale at a expect s.n < 10 rule limit on s: sale at a expect s.n < 20"
          + KEPT;
  private static final String SECOND =
      EVENTS
          + "rule limit on s: sale at a expect s.n < 900 rule added on s: sale at a expect s.n < 5"
          + KEPT;
  private static final String SOURCES =
      "{'sources': [{'from': 'http', 'at': 'a', 'time': '/ts', 'lateness': '100ms', 'retry': '500ms', 'writers': ['w']}]}";

  @TempDir Path folder;

  @Test
  void everyReaderIsToldThatItBrokeBoth() throws IOException {
    Files.writeString(folder.resolve("sources.json"), SOURCES.replace('\'', '"'));
    var timetable = new Timetable(System.currentTimeMillis() / 100, 0, true);
    try (var cluster =
        new LocalServers(folder, Settings.DEFAULT.withTimetable(timetable), FIRST).startAll()) {
      String change =
          "{'base':1,'topology':{'nodes':['a','b','c']},'files':[{'name':'r.obl','text':'%s'}]}"
              .formatted(SECOND);
      long start = Json.parse(post(cluster, "/v1/rules", change)).get("start").integer();
      Await.until(
          "the change has started",
          () -> {
            tick(cluster);
            Long judged = cluster.status("c").nodes().getFirst().progressedThrough();
            return judged != null && judged > start;
          });

      String sale =
          "{'type': 'sale', 'n': 500, 'ts': '%s'}"
              .formatted(Instant.ofEpochMilli(100 * (start - 1)));
      assertThat(post(cluster, "/v1/nodes/a/events?writer=w", sale)).contains("\"late\":1");
      Await.until("it is judged", () -> tick(cluster) && verdicts(cluster, "").size() == 3);

      assertThat(verdicts(cluster, ""))
          .map(it -> it.get("rule").text() + " " + it.get("verdict").text())
          .containsExactlyInAnyOrder("gone broken", "limit broken", "counted met");
      assertThat(cluster.get("c", "/v1/counts").body()).contains("gone");
      assertThat(cluster.get("c", "/v1/failures?by=log&rule=gone").body())
          .contains("as it was then");
      assertThat(cluster.get("c", "/v1/instances?key=500").body())
          .contains("gone", "limit", "{\"rule\":\"endless\",\"verdict\":null")
          .doesNotContain("added");
      long epoch = verdicts(cluster, "?rule=gone").getFirst().get("epoch").integer();
      String explain = "/v1/explain?node=a&index=0&rule=%s&epoch=%d";
      for (String rule : List.of("gone", "limit")) {
        assertThat(cluster.get("c", explain.formatted(rule, epoch)).body())
            .contains("\"outcome\":\"broken\"", "\"version\":1", "as it was then");
      }
      assertThat(cluster.get("c", explain.formatted("counted", epoch)).body())
          .contains("in their own epochs", "The trigger was late")
          .doesNotContain("broken");
      assertThat(cluster.get("c", explain.formatted("gone", epoch - 1)).statusCode())
          .isEqualTo(404);
    }
  }

  @Test
  @KnownBug(value = "K51", fails = "the story")
  void theStoryOfALateEventCountsItInItsOwnEpoch() throws IOException {
    Files.writeString(folder.resolve("sources.json"), SOURCES.replace('\'', '"'));
    var timetable = new Timetable(System.currentTimeMillis() / 100, 0, true);
    try (var cluster =
        new LocalServers(folder, Settings.DEFAULT.withTimetable(timetable), EVENTS + KEPT)
            .startAll()) {
      Await.until("it saves", () -> tick(cluster));
      long own = System.currentTimeMillis() / 100 + 10;
      Await.until(
          "its epoch is sealed",
          () -> {
            tick(cluster);
            Long judged = cluster.status("c").nodes().getFirst().progressedThrough();
            return judged != null && judged > own;
          });
      String sale =
          "{'type': 'sale', 'n': 500, 'ts': '%s'}".formatted(Instant.ofEpochMilli(100 * own));
      assertThat(post(cluster, "/v1/nodes/a/events?writer=w", sale)).contains("\"late\":1");
      Await.until("it is judged", () -> tick(cluster) && !verdicts(cluster, "").isEmpty());
      Json verdict = verdicts(cluster, "").getFirst();
      assertThat(verdict.get("verdict").text()).isEqualTo("met");

      String explain = "/v1/explain?node=a&index=0&rule=counted&epoch=";
      assertThat(cluster.get("c", explain + verdict.get("epoch").integer()).body())
          .as("the story")
          .contains("\"outcome\":\"met\"");
    }
  }

  private static boolean tick(LocalServers cluster) {
    return post(cluster, "/v1/nodes/a/events?writer=w&until=" + Instant.now(), "")
        .contains("saved");
  }

  private static String post(LocalServers cluster, String path, String body) {
    var text = BodyPublishers.ofString(body.replace('\'', '"'));
    return cluster.send(cluster.request("a", path, cluster.token).POST(text)).body();
  }

  private static List<Json> verdicts(LocalServers cluster, String query) {
    return cluster.get("c", "/v1/verdicts" + query).body().lines().map(Json::parse).toList();
  }
}
