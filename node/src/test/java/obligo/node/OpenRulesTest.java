package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.model.Epochs;
import obligo.node.deployment.Settings;
import obligo.node.inquiry.Findings;
import obligo.node.report.ReportJson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The log says by itself which instances are open, without their owner. */
@Timeout(120)
class OpenRulesTest {
  private static final String RULES =
      """
      event hold(id: int)
      event capture(id: int)
      rule captured on h: hold at a expect eventually[0,100000] capture(id == h.id) at b
      """;

  private long next;

  @Test
  void inThePendingSetAndOnTheShelf(@TempDir Path folder) throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, RULES).startAll()) {
      String holds =
          IntStream.range(0, 6_000)
              .mapToObj("{'type':'hold','id':%d}"::formatted)
              .collect(Collectors.joining(","));
      save(cluster, "{'node':'a','epoch':0,'events':[%s]}".formatted(holds));
      save(cluster, "{'node':'b','epoch':0,'events':[{'type':'capture','id':5000}]}");
      save(cluster, "{'node':'c','epoch':0}");
      next = 1;
      Await.until("one is met", () -> cluster.get("c", "/v1/verdicts").body().contains("met"));
      check(cluster);

      Path data = Path.of(cluster.deployment().process("log-0").data());
      Await.until(
          "they are shelved",
          () -> passTime(cluster) && Files.exists(data.resolve("partition-3/shelf")));
      check(cluster);
    }
  }

  /** An instance that the log neither has open nor has a verdict of would not be listed. */
  private static void check(LocalServers cluster) {
    for (int index : List.of(0, 4_999, 5_001, 5_999)) {
      assertThat(verdictsOf(cluster, 0, index)).containsExactly("captured null");
    }
    assertThat(verdictsOf(cluster, 0, 5_000)).containsExactly("captured met");
    assertThat(verdictsOf(cluster, 0, 6_000)).as("there is no such event").isEmpty();
    assertThat(verdictsOf(cluster, Epochs.MAX, 0))
        .as("undeclared")
        .containsExactly("captured null");
  }

  private static List<String> verdictsOf(LocalServers cluster, long epoch, int index) {
    String inquiry =
        "{'node':'a','hit':{'epoch':%d,'index':%d,'event':{'type':'hold','id':1},'least_delay':0,'most_delay':0}}"
            .formatted(epoch, index)
            .replace('\'', '"');
    var answer =
        cluster.send(
            cluster
                .request("c", "/v1/inquiries/instances", cluster.token)
                .POST(BodyPublishers.ofString(inquiry)));
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return ReportJson.read(answer.body(), Findings.Event.class).instances().stream()
        .map(it -> it.rule() + " " + it.verdict())
        .toList();
  }

  private boolean passTime(LocalServers cluster) {
    for (String node : List.of("a", "b", "c")) {
      save(cluster, "{'node':'%s','epoch':%d,'through':%d}".formatted(node, next, next + 100));
    }
    next += 101;
    return true;
  }

  private static void save(LocalServers cluster, String batch) {
    var answer = cluster.postToLeader(batch);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }
}
