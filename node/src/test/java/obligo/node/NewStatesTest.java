package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import obligo.formats.Json;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class NewStatesTest {
  private static final String EVENTS = "event ask() event up() event down()";
  private static final String WITH_A_STATE =
      EVENTS + " state lit() from up to down rule bright on q: ask at all expect lit at here";
  private static final String RESTATE =
      "{'node':'%s','epoch':%d,'through':%d,'restate':true,'events':[{'type':'up'}]}";

  @Test
  void aRestatementCountsIfItFollowsTheChangeAndNotOtherwise(@TempDir Path folder)
      throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, EVENTS).startAll()) {
      save(cluster, RESTATE.formatted("a", 0, 9));
      Await.until(
          "all nodes answer",
          () -> cluster.status("c").nodes().stream().allMatch(it -> it.position() != null));
      save(cluster, RESTATE.formatted("b", 0, 9));
      long start = apply(cluster);
      save(cluster, RESTATE.formatted("a", 10, start - 1));
      save(cluster, "{'node':'b','epoch':10,'through':%d}".formatted(start - 1));
      assertThat(apply(cluster)).as("the same change, sent again").isEqualTo(start);
      cluster.whileAllAreStopped(_ -> {});

      for (String node : List.of("a", "b")) {
        save(cluster, "{'node':'%s','epoch':%d,'events':[{'type':'ask'}]}".formatted(node, start));
      }

      Await.until("both are judged", () -> verdicts(cluster).size() == 2);
      assertThat(verdicts(cluster)).containsExactlyInAnyOrder("a met", "b undecided");
    }
  }

  private static long apply(LocalServers cluster) {
    var answer =
        NewFieldsTest.post(cluster, 1, WITH_A_STATE, "'a', 'b', 'c'", /* isDryRun= */ false);
    return Json.parse(answer.body()).get("start").integer();
  }

  private static void save(LocalServers cluster, String batch) {
    assertThat(cluster.postToLeader(batch).statusCode()).isEqualTo(200);
  }

  private static List<String> verdicts(LocalServers cluster) {
    return cluster
        .get("c", "/v1/verdicts?rule=bright")
        .body()
        .lines()
        .map(Json::parse)
        .map(it -> it.get("node").text() + " " + it.get("verdict").text())
        .toList();
  }
}
