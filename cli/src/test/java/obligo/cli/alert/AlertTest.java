package obligo.cli.alert;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import obligo.cli.Obligo;
import obligo.cli.cluster.LocalCluster;
import obligo.client.Operator;
import obligo.formats.Json;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Settings;
import obligo.node.security.Grant;
import obligo.node.security.Secrets;
import obligo.node.security.Tokens;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** {@code ./obligo alert} as a process, between a real cluster and the real Alertmanager. */
@Timeout(180)
class AlertTest {
  private static final String RULES =
      """
      event ask(id: int)
      event reply(id: int)
      rule answered "Every ask has its reply" label severity = "page" label on-call = "payments"
        on q: ask at a expect eventually[0,2] reply(id == q.id) at b
      rule soon on q: ask at a expect next reply(id == q.id) at b
      """;

  @TempDir Path folder;
  @AutoClose private RealAlertmanager alertmanager;
  @AutoClose private LocalCluster cluster;

  @BeforeEach
  void start() throws Exception {
    alertmanager = new RealAlertmanager(folder);
    Path workload = Files.createDirectory(folder.resolve("workload"));
    Files.writeString(workload.resolve("topology.json"), "{\"nodes\": [\"a\", \"b\"]}");
    Files.writeString(workload.resolve("rules.obl"), RULES);
    cluster =
        LocalCluster.start(
            WorkloadFolder.load(workload), folder.resolve("data"), Settings.DEFAULT, Set.of());
  }

  @Test
  void thousandsOfInstancesAreOneAlertForEachCauseThroughCrashesOfEitherSide() throws Exception {
    Process alerter = startAlerter();
    try {
      // What breaks while Alertmanager is away is kept, even if the alerter then crashes.
      ask(0, 9, 1000);
      send(1, "'epoch':0,'through':9");
      await("the cursor is saved", () -> saved() == 2000);
      alerter.destroyForcibly().waitFor();
      ask(10, 19, 500);
      send(1, "'epoch':10,'through':19");
      alertmanager.start();
      alerter = startAlerter();
      await(
          "each is counted once",
          () -> broken().equals(Map.of("answered", "1500", "soon", "1500")));
      theAlertCarriesItsRule();

      ask(20, 199, 2000);
      await("b is stalled", () -> stalled().equals(Map.of("b", "4000")));

      alertmanager.kill();
      alertmanager.start();
      await("all is sent again", () -> broken().size() == 2 && stalled().size() == 1);

      send(1, "'epoch':20,'through':199");
      await("the rest break", () -> broken().equals(Map.of("answered", "3500", "soon", "3500")));
      await("b is resolved", () -> stalled().isEmpty());

      alerter.destroyForcibly().waitFor();
      new Bookmark("c2-1.a_1.a_", List.of()).write(folder.resolve("cursor.json"));
      alerter = startAlerter();
      await("it counts from the start of the log", () -> saved() == 7000);
      assertThat(alertmanager.alerts("ObligoCursorRefused"))
          .singleElement()
          .satisfies(
              alert ->
                  assertThat(texts(alert, "annotations").get("description")).contains("history"));
    } finally {
      alerter.destroyForcibly().waitFor();
    }
  }

  @Test
  void itPagesAboutARevokedTokenAndGoesOnWithANewOne() throws Exception {
    alertmanager.start();
    assertThat(status()).contains("no_alerter");
    Process alerter = startAlerter("--quiet-seconds=1");
    try {
      await("the cluster knows of the alerter", () -> !status().contains("no_alerter"));

      tokens().revoke(new Grant.Reader());
      await("it pages", () -> !alertmanager.alerts("ObligoAlerterRefused").isEmpty());
      ask(0, 9, 1);
      send(1, "'epoch':0,'through':9");
      issueToken();

      await("it goes on", () -> broken().size() == 2);
      assertThat(alertmanager.alerts("ObligoRuleBroken"))
          .as("they outlast Alertmanager's usual group_wait")
          .hasSize(2)
          .allMatch(
              alert ->
                  Instant.parse(alert.get("endsAt").text()).isAfter(Instant.now().plusSeconds(30)));
    } finally {
      alerter.destroyForcibly().waitFor();
    }
  }

  private String status() {
    return new Operator(cluster.connection().any()).get("/v1/status");
  }

  private Tokens tokens() {
    return Secrets.of(cluster.deployment()).tokens();
  }

  private Path issueToken() throws IOException {
    return Files.writeString(folder.resolve("reader.token"), tokens().issue(new Grant.Reader()));
  }

  private void theAlertCarriesItsRule() {
    assertThat(alertmanager.alerts("ObligoRuleBroken"))
        .filteredOn(alert -> texts(alert, "labels").containsValue("answered"))
        .singleElement()
        .satisfies(
            alert -> {
              assertThat(texts(alert, "labels"))
                  .containsAllEntriesOf(
                      Map.of("severity", "page", "on_call", "payments", "cluster", "test"));
              assertThat(texts(alert, "annotations").get("summary")).contains("Every ask");
              assertThat(texts(alert, "annotations"))
                  .containsEntry("runbook", "docs/runbook.md#a-rule-is-broken");
              assertThat(texts(alert, "annotations").get("description"))
                  .contains("a, epoch 10, index ", "no reply", "type=ask id=");
              assertThat(alert.get("generatorURL").text())
                  .matches(
                      "http://.*/#/instance/rule%3D\\w+%26node%3Da%26epoch%3D10%26index%3D\\d+")
                  .isEqualTo(texts(alert, "annotations").get("link"));
            });
  }

  private Process startAlerter() throws IOException {
    return startAlerter("--quiet-seconds=300");
  }

  private Process startAlerter(String quiet) throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Obligo.class.getName(),
            "alert",
            "--url=" + cluster.connection().any().urls().getFirst(),
            "--token-file=" + issueToken(),
            quiet,
            "--alertmanager=" + alertmanager.url(),
            "--cursor-file=" + folder.resolve("cursor.json"),
            "--label=cluster=test",
            "--label=on_call=anybody",
            "--look-seconds=1")
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private void ask(int epoch, int through, int asks) {
    String events =
        IntStream.range(0, asks)
            .mapToObj(id -> "{'type':'ask','id':" + id + "}")
            .collect(joining(","));
    send(0, "'epoch':%d,'through':%d,'events':[%s]".formatted(epoch, through, events));
  }

  private void send(int node, String members) {
    String batch = "{'node':'%s',%s}".formatted(List.of("a", "b").get(node), members);
    new Operator(cluster.connection().replicasOf(node))
        .post("/v1/batches", batch.replace('\'', '"'));
  }

  private long saved() throws IOException {
    return Bookmark.read(folder.resolve("cursor.json")).stream()
        .flatMap(bookmark -> bookmark.episodes().stream())
        .mapToLong(Episode::broken)
        .sum();
  }

  private Map<String, String> broken() {
    return annotationsByLabel("ObligoRuleBroken", "rule", "broken");
  }

  private Map<String, String> stalled() {
    return annotationsByLabel("ObligoNodeStalled", "node", "waiting");
  }

  /** Throws if two alerts have the same value of that label. */
  private Map<String, String> annotationsByLabel(String name, String label, String annotation) {
    return alertmanager.alerts(name).stream()
        .collect(
            toMap(
                alert -> alert.get("labels").get(label).text(),
                alert -> alert.get("annotations").get(annotation).text()));
  }

  private static Map<String, String> texts(Json alert, String part) {
    return alert.get(part).members().entrySet().stream()
        .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().text()));
  }

  private void await(String what, Callable<Boolean> condition) throws Exception {
    for (long start = System.nanoTime(); !condition.call(); Thread.sleep(50)) {
      if (System.nanoTime() - start > 60e9) {
        throw new AssertionError("gave up waiting until " + what + ": " + broken() + stalled());
      }
    }
  }
}
