package obligo.testbed;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import obligo.cli.Obligo;
import obligo.formats.Json;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Legal input that used to fill a heap or stall a node, on real processes with 128 MiB each. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SmallHeapTest {
  private static final String KEPT_RULES =
      """
      event req(k: int, n: int)
      event ack(k: int, n: int)
      event hold(k: int, n: int)
      event loan(k: int, n: int)
      event ping(k: int, n: int)
      event grant(k: int, n: int)
      event revoke(k: int, n: int)
      state granted(k) from grant to revoke
      event pledge(k: int, n: int)
      event debt(k: int, n: int)
      rule owed on d: debt at b expect always[0,400] not ack(k == d.k) at here
      rule canary on p: ping at a expect not ping(k == p.k) at b
      rule answered on h: hold at b expect eventually[0,30] ack(k == h.k) at silent
      rule lasting on l: loan at a expect always[0,400] not ack(k == l.k) at here
      """;
  private static final String HOT_RULE =
      "rule hot on r: req at a expect always[0,50] not ack(k == r.k, n > r.n) at b\n";
  private static final String RULE_TO_ABANDON =
      "rule redeemed on p: pledge at a expect eventually[0,590] ack(k == p.k) at b\n";

  @TempDir static Path temp;
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private static final Map<String, URI> URLS = new HashMap<>();
  private static final Map<String, Long> NEXT_EPOCHS = new HashMap<>();
  private static Process up;
  private static List<ProcessHandle> processes;
  private static String token;

  @BeforeAll
  @Timeout(180)
  static void start() throws Exception {
    Path rules = Files.createDirectories(temp.resolve("rules"));
    Files.writeString(rules.resolve("topology.json"), "{\"nodes\": [\"a\", \"b\", \"silent\"]}");
    Files.writeString(rules.resolve("rules.obl"), KEPT_RULES + HOT_RULE + RULE_TO_ABANDON);
    Path data = temp.resolve("data");
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Obligo.class.getName(),
            "up",
            rules.toString(),
            "--data=" + data,
            "--journal=local");
    command.environment().put("OBLIGO_PROCESS_OPTS", "-Xms32m -Xmx128m");
    up = command.redirectErrorStream(true).redirectOutput(temp.resolve("up.log").toFile()).start();
    await(() -> Files.exists(data.resolve("processes.json")) || !up.isAlive());
    token = Files.readString(data.resolve("token")).strip();
    for (Json process : Json.parse(Files.readString(data.resolve("processes.json"))).elements()) {
      URLS.put(process.get("name").text(), URI.create(process.get("url").text()));
    }
    processes = up.children().toList();
  }

  @AfterEach
  void noProcessHasDied() {
    assertThat(processes).hasSize(URLS.size()).allMatch(ProcessHandle::isAlive);
  }

  @AfterAll
  static void stop() throws InterruptedException {
    up.destroy();
    up.waitFor();
  }

  /** It comes last, since its instances stay open in the cluster that these tests share. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aSilentLedgerFillsNoHeapAndCausesNoRefusal() throws Exception {
    long total = 0;
    for (; total < 800_000; total += 10_000) {
      long first = total;
      assertThat(save("b", 20, events("hold", 500, i -> -first - i - 2, 0)).body())
          .doesNotContain("room");
    }
    long sent = total;
    await(() -> Long.valueOf(sent).equals(status().nodes().get(1).openInstances()));
    assertThat(status().nodes().get(2).waiting()).containsKey("answered");
  }

  @Test
  void aFullNodeNamesTheLimitAndMakesRoomWhenEmptyEpochsAreSealed() throws Exception {
    HttpResponse<String> answer;
    do {
      long epoch = NEXT_EPOCHS.getOrDefault("a", 0L);
      answer = save("a", 1, events("loan", 1_000, i -> 2 + 1_000 * epoch + i, 0));
    } while (answer.statusCode() == 200);
    assertThat(answer.body())
        .contains("no room for open instances", "MiB, a quarter of the heap", "-Xmx");
    await(
        () ->
            status()
                .troubles()
                .toString()
                .matches(".*no room for open instances.*rule lasting has the most.*"));

    assertThat(save("a", 401, "").statusCode()).isEqualTo(200);
    awaitRoom("a", "loan");
  }

  @Test
  void aFullNodeSaysHowToAbandonARuleAndThatMakesRoom() throws Exception {
    bringLedgersLevel();
    HttpResponse<String> answer;
    do {
      long epoch = NEXT_EPOCHS.getOrDefault("a", 0L);
      // A node refuses nothing while its instances wait for a late ledger, so b must keep up.
      assertThat(save("b", 1, "").statusCode()).isEqualTo(200);
      answer = save("a", 1, events("pledge", 1_000, i -> -2 - 1_000 * epoch - i, 0));
    } while (answer.statusCode() == 200);
    assertThat(answer.body()).contains("rules apply FOLDER --abandon RULE");

    assertThat(apply("--abandon=redeemed")).as("a rule that stays in force").isEqualTo(2);
    takeOut(RULE_TO_ABANDON);
    assertThat(apply("--abandon=redeemed")).isZero();

    awaitRoom("a", "loan");
    assertThat(get("/v1/rules")).contains("\"abandoned\":[\"redeemed\"]");
    assertThat(save("a", 401, "").statusCode()).isEqualTo(200);
  }

  @Test
  void keysOfAStateAreRefusedBeforeTheyFillTheHeapAndCanStillBeTurnedOff() throws Exception {
    HttpResponse<String> answer;
    do {
      long epoch = NEXT_EPOCHS.getOrDefault("b", 0L);
      answer = save("b", 1, events("grant", 10_000, i -> 10_000 * epoch + i, 0));
    } while (answer.statusCode() == 200);

    assertThat(answer.body()).contains("no room for more keys of its states", "restate", "-Xmx");
    assertThat(save("b", 1, events("revoke", 1, _ -> 0, 0)).statusCode()).isEqualTo(200);
  }

  @Test
  void aNodeSurvivesWithItsStatesAndItsOpenInstancesFullAtOnce() throws Exception {
    for (String type : List.of("grant", "debt")) {
      HttpResponse<String> answer;
      do {
        long epoch = NEXT_EPOCHS.getOrDefault("b", 0L);
        int count = type.equals("grant") ? 10_000 : 1_000;
        answer = save("b", 1, events(type, count, i -> 10_000 * epoch + i + 2, 0));
      } while (answer.statusCode() == 200);
      assertThat(answer.body())
          .contains(type.equals("grant") ? "keys of its states" : "no room for open instances");
    }

    assertThat(save("b", 401, "").statusCode()).isEqualTo(200);
    awaitRoom("b", "debt");
  }

  @Test
  void aHotKeyIsLateAloneAndIsNamedAndRemovingItsRuleEndsItsInstances() throws Exception {
    bringLedgersLevel();
    // Ten thousand million comparisons, which would take minutes.
    for (int epoch = 0; epoch < 50; epoch++) {
      assertThat(save("b", 1, events("ack", 10_000, _ -> 1, 0)).statusCode()).isEqualTo(200);
    }
    save("b", 20, "");
    for (int epoch = 0; epoch < 10; epoch++) {
      long first = 1 + 2_000L * epoch;
      save("a", 1, events("req", 2_000, _ -> 1, first));
    }
    save("a", 1, events("ping", 1, _ -> 7, 0));

    await(() -> get("/v1/verdicts?rule=canary").contains("\"met\""));
    await(() -> status().costly().stream().anyMatch(each -> each.rule().equals("hot")));
    takeOut(HOT_RULE);
    assertThat(apply("--abandon=hot")).isZero();
    await(() -> get("/v1/verdicts?rule=hot").lines().count() == 20_000);
    assertThat(get("/v1/verdicts?rule=hot&only=undecided")).contains("an operator abandoned");
    assertThat(status().costly()).isEmpty();
  }

  /**
   * A ledger that insists may be let in with no room, so an event that triggers nothing moves the
   * position before each try. That ends no epoch, which would let more deadlines pass.
   */
  private static void awaitRoom(String node, String type) throws Exception {
    long epoch = NEXT_EPOCHS.getOrDefault(node, 0L);
    String part = "{\"node\":\"%s\",\"epoch\":%d,\"offset\":%d,\"end\":\"%s\",\"events\":[%s]}";
    for (int offset = 0; ; offset++) {
      String harmless = part.formatted(node, epoch, offset, "more", events("ack", 1, _ -> 0, 0));
      assertThat(post(node, harmless).statusCode()).isEqualTo(200);
      String last = part.formatted(node, epoch, offset + 1, "seal", events(type, 1, _ -> -1, 0));
      if (post(node, last).statusCode() == 200) {
        NEXT_EPOCHS.put(node, epoch + 1);
        return;
      }
      Thread.sleep(100);
    }
  }

  private static void bringLedgersLevel() throws Exception {
    long start = NEXT_EPOCHS.values().stream().mapToLong(Long::longValue).max().orElse(0) + 1;
    for (String node : List.of("a", "b")) {
      save(node, start - NEXT_EPOCHS.getOrDefault(node, 0L), "");
    }
  }

  private static void takeOut(String rule) throws IOException {
    Path file = temp.resolve("rules/rules.obl");
    Files.writeString(file, Files.readString(file).replace(rule, ""));
  }

  private static int apply(String option) {
    return Obligo.commandLine()
        .execute(
            "rules",
            "apply",
            temp.resolve("rules").toString(),
            option,
            "--data=" + temp.resolve("data"));
  }

  private static String events(String type, int count, LongFunction<Object> key, long firstN) {
    return LongStream.range(0, count)
        .mapToObj(
            i ->
                "{\"type\":\""
                    + type
                    + "\",\"k\":"
                    + key.apply(i)
                    + ",\"n\":"
                    + (firstN == 0 ? 0 : firstN + i)
                    + "}")
        .collect(joining(","));
  }

  /** Sends the same events in so many epochs, until they are saved or there is no room for them. */
  private static HttpResponse<String> save(String node, long epochs, String events)
      throws Exception {
    long first = NEXT_EPOCHS.getOrDefault(node, 0L);
    String body =
        LongStream.range(first, first + epochs)
            .mapToObj(
                epoch ->
                    "{\"node\":\""
                        + node
                        + "\",\"epoch\":"
                        + epoch
                        + ",\"events\":["
                        + events
                        + "]}")
            .collect(joining("\n"));
    HttpResponse<String> answer = post(node, body);
    if (answer.statusCode() == 200) {
      NEXT_EPOCHS.put(node, first + epochs);
    }
    return answer;
  }

  private static HttpResponse<String> post(String node, String body) throws Exception {
    while (true) {
      var answer =
          send(request(node, "/v1/batches").POST(HttpRequest.BodyPublishers.ofString(body)));
      if (answer.statusCode() == 200 || answer.body().contains("no room for ")) {
        return answer;
      }
      assertThat(answer.statusCode()).as(answer.body()).isIn(429, 503);
      Thread.sleep(50);
    }
  }

  private static ClusterStatus status() throws IOException, InterruptedException {
    return ReportJson.read(get("/v1/status"), ClusterStatus.class);
  }

  private static String get(String path) throws IOException, InterruptedException {
    return send(request("silent", path)).body();
  }

  private static HttpRequest.Builder request(String node, String path) {
    return HttpRequest.newBuilder(Objects.requireNonNull(URLS.get(node)).resolve(path))
        .header("Authorization", "Bearer " + token);
  }

  private static HttpResponse<String> send(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    return HTTP.send(
        request.version(HttpClient.Version.HTTP_1_1).build(), HttpResponse.BodyHandlers.ofString());
  }

  private static void await(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(100);
    }
  }
}
