package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.engine.explain.InstanceHistory;
import obligo.formats.Json;
import obligo.node.deployment.Settings;
import obligo.node.inquiry.Explanation;
import obligo.node.inquiry.Findings;
import obligo.node.report.ReportJson;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds of hours, which only the state stores of a and b know once the journals are trimmed. */
@Timeout(150)
class LastingInstancesTest {
  private static final String RULES =
      """
      event hold(id: int)
      event capture(id: int)
      rule captured on h: hold at a expect eventually[0,100000] capture(id == h.id) at b
      """;
  private static final List<String> NODES = List.of("a", "b", "c");
  private static final int HOLDS = 100;

  @TempDir Path folder;
  private long next;

  @Test
  void theyOutliveTheirJournalsAFailoverAndTheLossOfEveryDiskInTurn() throws IOException {
    Settings settings = Settings.DEFAULT;
    try (var cluster = new LocalServers(folder, settings, RULES).startAll()) {
      send(cluster, events("hold", 0, HOLDS), "");
      for (String process : NODES) {
        for (String journal : List.of("journal-0", "journal-1")) {
          Path snapshot = dataOf(cluster, process).resolve(journal).resolve("snapshot");
          Await.until(
              snapshot + " is written", () -> passTime(cluster, 500) && Files.exists(snapshot));
        }
      }

      for (int i = 0; i < NODES.size(); i++) {
        String process = NODES.get(i);
        cluster.stop(process);
        send(cluster, "", events("capture", 20 * i, 20 * i + 20));
        int captured = 20 * i + 20;
        Await.until("those are met", () -> verdicts(cluster).size() >= captured);
        Path data = dataOf(cluster, process);
        Files.move(data, LocalServers.spareOf(data));
        cluster.start(process);
        Await.until(
            process + " serves", () -> cluster.get(process, "/healthz").statusCode() == 200);
      }
      passTime(cluster, 100_000);

      Await.until("all have verdicts", () -> verdicts(cluster).size() >= HOLDS);
      assertThat(verdicts(cluster))
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, HOLDS)
                  .mapToObj(id -> id + (id < 60 ? " met" : " broken"))
                  .toList());
      assertThat(dataOf(cluster, "c").resolve("journal-2/state")).doesNotExist();
    }
  }

  @Test
  void oneThatOnlyTheStoreHasIsExplainedAndFound() throws IOException {
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, RULES).startAll()) {
      send(cluster, events("capture", 0, 3) + "," + events("hold", 0, HOLDS), "");
      send(cluster, "", events("capture", 10, 20));
      Await.until(
          "the journal has dropped the holds",
          () ->
              passTime(cluster, 500)
                  && !explain(cluster, 3).notes().isEmpty()
                  && cluster
                      .get("c", "/v1/instances?node=a&key=77")
                      .body()
                      .contains("retention has passed"));

      for (int id : List.of(0, 20, 77, HOLDS - 1)) {
        Await.until(
            "a has heard all",
            () ->
                explain(cluster, id + 3).steps().stream()
                    .anyMatch(step -> step.epoch() == next - 1));
        Explanation told = explain(cluster, id + 3);
        assertThat(told.outcome()).isEqualTo("open");
        assertThat(told.trigger()).containsEntry("id", id);
        assertThat(told.obligations())
            .containsExactly(
                new InstanceHistory.Obligation(
                    "b",
                    "capture(id == " + id + ")",
                    0,
                    100_000L,
                    next - 1,
                    null,
                    List.of(),
                    List.of()));
        assertThat(told.steps().getLast().residual())
            .isEqualTo("eventually[" + next + ",100000] capture(id == h.id) at b");
        assertThat(told.notes()).singleElement().asString().contains("state store of a");
      }
      assertThat(explain(cluster, 15 + 3).logged()).extracting("verdict").isEqualTo("met");
      assertThat(explain(cluster, 1).outcome()).as("no hold has this index").isEqualTo("unknown");

      assertThat(find(cluster, "77"))
          .singleElement()
          .returns(80, Findings.Event::index)
          .returns(
              List.of(new Findings.Instance("captured", null, null)), Findings.Event::instances);
      assertThat(find(cluster, "77&from=1")).isEmpty();
      assertThat(find(cluster, "15&node=a")).as("it is met").isEmpty();
    }
  }

  private static List<Findings.Event> find(LocalServers cluster, String query) {
    var answer = cluster.get("c", "/v1/instances?key=" + query);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return ReportJson.read(answer.body(), Findings.class).events();
  }

  private static Explanation explain(LocalServers cluster, int index) {
    var answer = cluster.get("c", "/v1/explain?rule=captured&node=a&epoch=0&index=" + index);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return ReportJson.read(answer.body(), Explanation.class);
  }

  @Test
  void theLogKeepsThemOnDiskThroughTheLossOfEveryDiskInTurn() throws IOException {
    int holds = 6_000;
    try (var cluster = new LocalServers(folder, Settings.DEFAULT, RULES).startAll()) {
      send(cluster, events("hold", 0, holds), "");
      for (int seat = 0; seat < 3; seat++) {
        String process = "log-" + seat;
        Path data = dataOf(cluster, process);
        Await.until(
            process + " has a shelf",
            () -> passTime(cluster, 100) && Files.exists(data.resolve("partition-3/shelf")));
        cluster.stop(process);
        send(cluster, "", events("capture", 1_000 * seat, 1_000 * seat + 1_000));
        Files.move(data, LocalServers.spareOf(data));
        cluster.start(process);
        Await.until(
            process + " serves", () -> cluster.get(process, "/healthz").statusCode() == 200);
      }
      passTime(cluster, 100_000);

      Await.until("all have verdicts", () -> verdicts(cluster).size() >= holds);
      assertThat(verdicts(cluster).stream().sorted())
          .isEqualTo(
              IntStream.range(0, holds)
                  .mapToObj(id -> id + (id < 3_000 ? " met" : " broken"))
                  .sorted()
                  .toList());
    }
  }

  private static Path dataOf(LocalServers cluster, String process) {
    return Path.of(cluster.deployment().process(process).data());
  }

  private static String events(String type, int from, int end) {
    return IntStream.range(from, end)
        .mapToObj(id -> "{'type':'%s','id':%d}".formatted(type, id))
        .collect(Collectors.joining(","));
  }

  private void send(LocalServers cluster, String atA, String atB) {
    save(cluster, "{'node':'a','epoch':%d,'events':[%s]}".formatted(next, atA));
    save(cluster, "{'node':'b','epoch':%d,'events':[%s]}".formatted(next, atB));
    save(cluster, "{'node':'c','epoch':%d}".formatted(next++));
  }

  private boolean passTime(LocalServers cluster, long epochs) {
    for (String node : NODES) {
      save(cluster, "{'node':'%s','epoch':%d,'through':%d}".formatted(node, next, next + epochs));
    }
    next += epochs + 1;
    return true;
  }

  private static void save(LocalServers cluster, String batch) {
    var answer = cluster.postToLeader(batch);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
  }

  private static List<String> verdicts(LocalServers cluster) {
    return cluster
        .get("log-0", "/v1/verdicts")
        .body()
        .lines()
        .map(Json::parse)
        .map(it -> it.get("index").integer() + " " + it.get("verdict").text())
        .toList();
  }
}
