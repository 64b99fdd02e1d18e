package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import obligo.formats.Json;
import obligo.golden.KnownBug;
import obligo.node.deployment.Machine;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.Settings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DeafLeaderTest {
  private static final String PATH = "/v1/verdicts";
  private static final String RULES =
      "event ask(id: int) rule small on q: ask at all expect q.id < 0";

  @Test
  void verdictsAreReadThoughTheirLeadersHttpPortIsOutOfReach(@TempDir Path folder)
      throws IOException, InterruptedException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, RULES)) {
      logThreeBehindADeafLeader(cluster, folder);
      List<String> logged =
          cluster.get("log-0", PATH).body().lines().map(DeafLeaderTest::nameOf).toList();

      for (String reader : List.of("a", "log-1")) {
        var answer = cluster.get(reader, PATH);
        assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
        assertThat(answer.body().lines().map(DeafLeaderTest::nameOf))
            .containsExactlyInAnyOrderElementsOf(logged);
      }

      var follow = cluster.request("a", PATH + "?follow=true", cluster.token).build();
      try (var lines = cluster.http.send(follow, BodyHandlers.ofLines()).body()) {
        var verdicts =
            lines.filter(it -> it.contains("broken")).map(DeafLeaderTest::nameOf).iterator();
        List<String> read = new ArrayList<>();
        while (read.size() < 6) {
          read.add(verdicts.next());
          if (read.size() == 3) {
            ask(cluster, 1);
          }
        }
        assertThat(read).containsExactlyInAnyOrder("a 0", "b 0", "c 0", "a 1", "b 1", "c 1");
      }
    }
  }

  @Test
  @KnownBug(value = "deaf-inquiries", fails = "No answer came from partition 0")
  void failuresAreListedToo(@TempDir Path folder) throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, RULES)) {
      logThreeBehindADeafLeader(cluster, folder);

      assertThat(cluster.get("a", "/v1/failures").body()).doesNotContain("No answer");
    }
  }

  /** Every other process has a wrong HTTP port for log-0, which leads a partition. */
  private static void logThreeBehindADeafLeader(LocalServers cluster, Path folder)
      throws IOException {
    int port = cluster.deployment().process("log-0").ports().http();
    int closed = PortPlan.free().next(Machine.LOCAL).http();
    String misled = Files.readString(cluster.file).replaceFirst("\\b" + port + "\\b", "" + closed);
    Path theirs = Files.writeString(folder.resolve("of-others.json"), misled);
    cluster.start("log-0");
    List.of("log-1", "log-2", "a", "b", "c").forEach(each -> cluster.start(each, theirs));
    Await.until(
        "log-0 leads",
        () ->
            cluster.get("log-0", "/healthz").statusCode() == 200
                && "log-0".equals(cluster.status("log-0").partitions().getFirst().ledBy()));
    ask(cluster, 0);
    Await.until("all are logged", () -> cluster.get("log-0", PATH).body().lines().count() == 3);
  }

  private static void ask(LocalServers cluster, long epoch) {
    for (String node : List.of("a", "b", "c")) {
      var answer =
          cluster.postToLeader(
              "{'node':'%s','epoch':%d,'events':[{'type':'ask','id':1}]}".formatted(node, epoch));
      assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    }
  }

  private static String nameOf(String line) {
    Json verdict = Json.parse(line);
    return verdict.get("node").text() + " " + verdict.get("epoch").integer();
  }
}
