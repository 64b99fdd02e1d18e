package obligo.node;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import obligo.formats.Json;
import obligo.node.deployment.Settings;
import obligo.node.inquiry.Failures;
import obligo.node.report.ReportJson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The evidence of each even epoch fills a chunk. Each odd one has an event that meets all rules.
 */
@Timeout(120)
class IndexedLogTest {
  private static final int RULES = 100;
  private static final int BREAKING = 1600;

  @Test
  void aReadThatPassesOverChunksMissesNothingAndItsCursorsAreGood(@TempDir Path folder)
      throws IOException {
    String rules =
        IntStream.range(0, RULES)
            .mapToObj("rule r%d on q: ask at a expect reply at a\n"::formatted)
            .collect(joining("", "event ask(note: text) event reply(id: int)\n", ""));
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, rules).startAll()) {
      for (int epoch = 0; epoch < 4; epoch++) {
        String events = epoch % 2 == 0 ? asks(BREAKING) : asks(1) + ",{'type':'reply','id':1}";
        String batch = "{'node':'a','epoch':%d,'events':[%s]}".formatted(epoch, events);
        Await.until("it is saved", () -> cluster.post("a", batch).statusCode() == 200);
      }
      Await.until("all is logged", () -> read(cluster, "only=met").size() == 2 * RULES);
      // A monitor may log an earlier epoch's verdicts after a later one's.
      Await.until("so are the broken", () -> cluster.status("c").settled());

      var failures = ReportJson.read(cluster.get("c", "/v1/failures").body(), Failures.class);
      assertThat(failures.newest()).hasSize(50).allMatch(it -> it.epoch() == 2);
      assertThat(read(cluster, "only=undecided")).isEmpty();
      List<Json> met = read(cluster, "only=met");
      for (int seen : List.of(1, RULES, RULES + 1, 2 * RULES)) {
        assertThat(read(cluster, "only=met&after=" + met.get(seen - 1).get("cursor").text()))
            .hasSize(2 * RULES - seen);
      }
    }
  }

  private static String asks(int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> "{'type':'ask','note':'%0240d'}".formatted(n))
        .collect(joining(","));
  }

  private static List<Json> read(LocalServers cluster, String query) {
    return cluster.get("c", "/v1/verdicts?" + query).body().lines().map(Json::parse).toList();
  }
}
