package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import obligo.client.Endpoints;
import obligo.client.Ledger;
import obligo.client.Unavailable;
import obligo.client.WallClockLedger;
import obligo.node.report.Trouble;
import obligo.sources.SourceStatus;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The tests share a cluster. Those that leave a clock wrong come last. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SealsAreNoGuessesTest {
  private static final int B = 1;

  private LocalServers cluster;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException {
    String sources =
        """
        {'from': 'http', 'at': 'a', 'time': '/ts', 'lateness': '200ms', 'writers': ['w'], 'retry': '500ms'},
        {'from': 'http', 'at': 'b', 'time': '/ts', 'lateness': '200ms', 'writers': 'any', 'retry': '500ms'}
        """;
    cluster = LocalServers.withSources(folder, sources).startAll();
  }

  @AfterAll
  void stop() {
    cluster.close();
  }

  @Test
  @Order(4)
  void aLeaderWhoseClockIsAnHourAheadSealsByItsPeersAndIsNamed() {
    cluster.stop("b");
    cluster.startWithClockAhead("b", Duration.ofHours(1)::toMillis);
    cluster.awaitFirstSeats();

    awaitSealed(B, Instant.now());
    assertThat(sealedUntil(B)).isBefore(Instant.now());
    assertThat(wrongClocks()).singleElement().matches(it -> it.subject().equals("b"));
  }

  @Test
  @Order(5)
  void aLedgersWrongClockIsNamedAndOneFarAheadEndsNoEpoch() {
    var timetable = new WallClockLedger.Timetable(Instant.EPOCH, Duration.ofMillis(100));
    var url = cluster.deployment().process("c").url(cluster.deployment().settings());
    try (var ledger = Ledger.open(Endpoints.of(List.of(url), cluster.token), "c")) {
      var before = ledger.position();
      var ahead = Clock.offset(Clock.systemUTC(), Duration.ofHours(1));
      assertThatThrownBy(() -> WallClockLedger.start(ledger, timetable, ahead))
          .isInstanceOf(Unavailable.class);
      assertThat(ledger.position()).isEqualTo(before);

      var behind = Clock.offset(Clock.systemUTC(), Duration.ofMillis(-500));
      try (var _ = WallClockLedger.start(ledger, timetable, behind)) {
        cluster.awaitInStatus("ms behind the nodes'");
      }
    }
  }

  @Test
  @Order(6)
  void aLeapOfEveryClockSealsNothingEarly() {
    var leadMs = new AtomicLong();
    List<String> all = List.of("a", "b", "c", "log-0", "log-1", "log-2");
    all.parallelStream().forEach(cluster::stop);
    all.forEach(process -> cluster.startWithClockAhead(process, leadMs::get));
    cluster.awaitFirstSeats();
    save("b/events", record("reply", Instant.now()));

    // A leap may be a suspended machine, so seals are first held for twice its length.
    leadMs.set(2_000);
    awaitSealed(B, Instant.now().plusSeconds(3));
    assertThat(sealedUntil(B)).isBefore(Instant.now());
    assertThat(save("b/events", record("reply", Instant.now()))).contains("\"late\":0");
  }

  @Test
  @Order(1)
  void emptyPostsThatWereDelayedSealNothingAfterTheyWereSent() {
    Instant time = Instant.now();
    for (int delivered = 0; delivered < 2; delivered++) {
      awaitSealed(B, Instant.now().plusSeconds(1));
      var _ = post("/v1/nodes/a/events?writer=w", "");
      var _ = post("/v1/nodes/a/events?writer=w&until=" + time, "");
    }
    awaitSealed(B, Instant.now().plusMillis(500));

    assertThat(save("a/events?writer=w", record("ask", time))).contains("\"late\":0");
  }

  @Test
  @Order(2)
  void theTimeSinceARestoredCopyIsAGap() throws IOException {
    cluster.whileAllAreStopped(data -> LocalServers.copy(data, LocalServers.spareOf(data)));
    cluster.awaitFirstSeats();
    Instant time = Instant.now();
    save("b/events", record("reply", time));
    cluster.whileAllAreStopped(LocalServers::swapWithItsCopy);
    cluster.awaitFirstSeats();

    save("a/events?writer=w", record("ask", time) + record("tick", Instant.now()));
    cluster.awaitInStatus("it cannot know all its writers");
    Await.until("b goes on", () -> post("/v1/nodes/b/skip", "{'as': 'gap'}").statusCode() == 200);
    awaitSealed(B, Instant.now());
    Await.until(
        "a verdict", () -> !cluster.get("c", "/v1/verdicts?since=" + time).body().isEmpty());
    assertThat(cluster.get("c", "/v1/verdicts?since=" + time).body()).contains("\"undecided\"");
  }

  @Test
  @Order(7)
  void wholeDisksThatArePutBackLeaveAGapIfTheLogKnowsBetter() throws IOException {
    cluster.whileAllAreStopped(data -> LocalServers.copy(data, Path.of(data + ".disk")));
    cluster.awaitFirstSeats();
    Instant time = Instant.now();
    save("b/events", record("reply", time));
    Await.until(
        "the log has that epoch",
        () ->
            Objects.requireNonNullElse(cluster.status("c").nodes().get(B).progressedThrough(), 0L)
                > time.toEpochMilli() / 100);
    cluster.whileAllAreStopped(
        data -> {
          if (!data.getFileName().toString().startsWith("log")) {
            Files.move(data, Path.of(data + ".lost"));
            Files.move(Path.of(data + ".disk"), data);
            // Without this file, a process cannot tell a copy from its original.
            Files.delete(data.resolve("origin"));
          }
        });

    String verdicts = "/v1/verdicts?rule=answered&since=" + time;
    save("a/events?writer=w", record("ask", time) + record("tick", Instant.now()));
    Await.until(
        "a verdict",
        () -> {
          for (String process : List.of("a", "b", "c")) {
            var accept = cluster.request(process, "/v1/accepted-loss", cluster.token);
            cluster.send(accept.POST(BodyPublishers.noBody()));
          }
          if (cluster.get("c", "/v1/status").body().contains("it cannot know all its writers")) {
            post("/v1/nodes/b/skip", "{'as': 'gap'}");
          }
          return cluster.get("c", verdicts).body().contains("\"verdict\"");
        });
    assertThat(cluster.get("c", verdicts).body()).contains("\"undecided\"");
    cluster.awaitInStatus("\"lost\":[{\"from_ms\":");
  }

  @Test
  @Order(3)
  void aRuleIsRefusedWhileItWouldLookBackToWhereItsEventWasPassedOver() {
    save("b/events", record("grant", Instant.now()));
    String declared = LocalServers.RULES + " event grant(id: int)";
    String rule = " rule granted on q: ask at a expect once[0,%d] grant(id == q.id) at b";
    assertThat(apply(1, declared + rule.formatted(5)).body()).contains("declaration first");

    assertThat(apply(1, declared).statusCode()).isEqualTo(200);
    Await.until(
        "a long look-back is refused",
        () -> apply(2, declared + rule.formatted(3000)).body().contains("still passed it over"));
    Await.until(
        "a short one is taken", () -> apply(2, declared + rule.formatted(5)).statusCode() == 200);
  }

  private List<Trouble> wrongClocks() {
    return cluster.status("c").troubles().stream()
        .filter(it -> it.has(Trouble.Cause.WRONG_CLOCK))
        .toList();
  }

  private void awaitSealed(int node, Instant time) {
    Await.until("it has sealed until " + time, () -> sealedUntil(node).isAfter(time));
  }

  private Instant sealedUntil(int node) {
    return Optional.ofNullable(cluster.status("c").nodes().get(node).source())
        .map(SourceStatus::sealedUntil)
        .map(Instant::parse)
        .orElse(Instant.EPOCH);
  }

  private static String record(String type, Instant time) {
    return "{'type': '%s', 'id': 1, 'ts': '%s'}\n".formatted(type, time);
  }

  private String save(String path, String lines) {
    String[] saved = {""};
    Await.until(
        "the post is saved",
        () -> {
          saved[0] = post("/v1/nodes/" + path, lines).body();
          return saved[0].contains("\"saved\"");
        });
    return saved[0];
  }

  private HttpResponse<String> apply(int base, String rules) {
    return post(
        "/v1/rules",
        "{'base':%d,'topology':{'nodes':['a','b','c']},'files':[{'name':'r.obl','text':'%s'}]}"
            .formatted(base, rules.replace('\n', ' ')));
  }

  private HttpResponse<String> post(String path, String json) {
    var body = BodyPublishers.ofString(json.replace('\'', '"'));
    return cluster.send(cluster.request("c", path, cluster.token).POST(body));
  }
}
