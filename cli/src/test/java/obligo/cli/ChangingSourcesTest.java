package obligo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import obligo.cli.backup.BackupCommand;
import obligo.cli.backup.RestoreCommand;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.LocalCluster;
import obligo.cli.operate.RulesCommand;
import obligo.client.Operator;
import obligo.formats.Json;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import obligo.node.report.ReportJson;
import obligo.node.report.RuleVersions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/**
 * Follows the recipes of docs/changing-rules.md on real processes, whose writers stay busy. In each
 * round every shop makes some sales, and the bank pays all but each shop's first.
 */
@Timeout(600)
class ChangingSourcesTest {
  private static final int SALES_A_ROUND = Integer.getInteger("change.sales", 10);
  private static final String WHY = "audit <b>7</b>";
  private static final String RULES =
      """
      event sale(id: int)
      event paid(id: int)
      event opened(till: int)
      event shut(till: int)
      rule sale_paid on s: sale at shops expect once[0,1s] paid(id == s.id) at bank
      """;
  private static final String STATE =
      """
      state open(till) from opened to shut
      rule staffed on s: sale at shops expect open(till == 1) at here
      """;
  private static final String FIRST_SOURCES =
      """
      {"sources": [
        {"from": "http", "at": "bank", "time": "/ts", "writers": ["me"], "exact": true},
        {"from": "http", "at": "shops", "time": "/ts", "writers": ["me"], "exact": true}]}
      """;

  @TempDir Path folder;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<String> shops = new ArrayList<>(List.of("till"));
  private final Map<String, Integer> posts = new HashMap<>();

  /** Each acknowledged sale by its shop, epoch and index, and whether it is paid. */
  private final Map<Sale, Boolean> sales = new LinkedHashMap<>();

  private @Nullable Operator operator;
  private List<String> timeMembers = List.of("ts");
  private long epoch;
  private long lastId;

  private record Sale(String shop, long epoch, long index) {}

  @AfterEach
  void stop() {
    threads.shutdownNow();
  }

  @Test
  void sourcesChangeAndANodeAStateAndALongLookBackAreAddedThoughProcessesAreKilled()
      throws Exception {
    String rules = RULES + STATE + recipe("obl");
    write(RULES, FIRST_SOURCES, "till");
    Map<Sale, String> before;
    try (LocalCluster cluster = up("data")) {
      tradeUntil(() -> verdicts("sale_paid").containsValue("met"));

      write(RULES, FIRST_SOURCES.replace("\"exact\": true}]", "\"lateness\": \"1s\"}]"), "till");
      assertThat(apply()).contains("\"exact\" cannot change in the source of till");

      timeMembers = List.of("ts", "at");
      write(
          RULES,
          FIRST_SOURCES.replace("\"shops\", \"time\": \"/ts\"", "\"shops\", \"time\": \"/at\""),
          "till");
      Future<String> changing = threads.submit(() -> apply("--by", "Ana", "--why", WHY));
      kill(cluster, "till", "log-0");
      tradeUntilDone(changing);
      timeMembers = List.of("at");

      write(rules, recipe("json"), "till", "web");
      assertThat(apply()).contains("--start now");
      tradeUntilDone(threads.submit(() -> apply("--start", "now")));
      shops.add("web");
      long added = versions().getLast().start();
      tradeUntil(() -> epoch > added + 10);
      kill(cluster, "web");
      long killed = epoch;
      tradeUntil(() -> hasJudged("web", killed));

      trade("{'type': 'opened', 'till': 1, @}", "");
      long opened = epoch;
      trade("", "{'type': 'paid', 'id': 1, @}");
      long twice = epoch;
      tradeUntil(() -> hasJudged("web", twice) && verdicts("paid_once").containsValue("broken"));
      assertThat(verdicts("paid_once").entrySet())
          .allMatch(it -> it.getKey().epoch >= added)
          .filteredOn(it -> !it.getValue().equals("undecided"))
          .containsExactly(Map.entry(new Sale("bank", twice, 0), "broken"));
      assertThat(verdicts("staffed").entrySet())
          .filteredOn(it -> it.getKey().shop.equals("till") || it.getKey().epoch >= opened)
          .anyMatch(it -> it.getValue().equals("met"))
          .allMatch(it -> it.getValue().equals(it.getKey().epoch < opened ? "undecided" : "met"));

      before = awaitEveryVerdict();
      before.forEach(
          (sale, verdict) -> assertThat(verdict).as("%s", sale).isEqualTo(rightFor(sale)));

      assertThat(run(new BackupCommand(), folder + "/backups", "--data", folder + "/data"))
          .isEmpty();
      write(
          rules + "rule later on s: sale at shops expect s.id > 0",
          recipe("json").replace("\"exact\"", "\"max_ahead\": \"1s\", \"exact\""),
          "till",
          "web");
      assertThat(apply()).isEmpty();
      assertThat(versions().getLast().lateRules()).isEmpty();
      assertThat(
              run(
                  new RulesCommand(),
                  "show",
                  "--into",
                  folder + "/shown",
                  "--data",
                  folder + "/data"))
          .isEmpty();
      assertThat(folder.resolve("shown/sources.json"))
          .hasSameTextualContentAs(folder.resolve("rules/sources.json"));
    }
    try (var _ = up("data")) {
      trade("", "");
      assertThat(awaitEveryVerdict())
          .containsAllEntriesOf(before)
          .containsEntry(sales.keySet().stream().toList().getLast(), "met");
    }
    assertThat(
            run(
                new RestoreCommand(),
                folder + "/backups",
                "--data",
                folder + "/restored",
                "--free-ports"))
        .isEmpty();
    try (var _ = up("restored")) {
      for (String node : List.of("bank", "till", "web")) {
        posts.put(
            node,
            (int)
                    Json.parse(operator().get("/v1/nodes/" + node + "/writers/me"))
                        .get("next")
                        .integer()
                - 1);
      }
      long restored = epoch;
      tradeUntil(
          () ->
              verdicts("sale_paid").entrySet().stream()
                  .anyMatch(it -> it.getKey().shop.equals("web") && it.getKey().epoch > restored));
      assertThat(versions())
          .extracting(RuleVersions.Version::why)
          .containsExactly(null, WHY, null, null);
      assertThat(versions().get(1).by()).isEqualTo("Ana");
    }
  }

  /** The manual's only block in that language. */
  private static String recipe(String language) throws IOException {
    String manual = Files.readString(Path.of("../docs/changing-rules.md"));
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(manual)
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  private LocalCluster up(String name) throws IOException, InterruptedException {
    Path data = folder.resolve(name);
    var workload = WorkloadFolder.load(folder.resolve("rules"));
    var own = new DataFolder(data);
    Settings settings =
        own.holdsCluster()
            ? own.settingsOrDefault()
            : Settings.DEFAULT.withTimetable(new Timetable(0, 0, /* hasPast= */ true));
    LocalCluster cluster = LocalCluster.start(workload, data, settings, Set.of());
    operator = new Operator(cluster.connection().any());
    var _ =
        threads.submit(
            () -> {
              cluster.watch(/* restart= */ true);
              return 0;
            });
    return cluster;
  }

  private void write(String rules, String sources, String... ofShops) throws IOException {
    Path own = Files.createDirectories(folder.resolve("rules"));
    Files.writeString(own.resolve("rules.obl"), rules);
    Files.writeString(own.resolve("sources.json"), sources);
    Files.writeString(
        own.resolve("topology.json"),
        "{'nodes': ['bank', 'depot', '%1$s'], 'groups': {'shops': ['%1$s']}}"
            .formatted(String.join("', '", ofShops))
            .replace('\'', '"'));
  }

  private String apply(String... options) {
    List<String> words =
        new ArrayList<>(List.of("apply", folder + "/rules", "--data", folder + "/data"));
    words.addAll(List.of(options));
    return run(new RulesCommand(), words.toArray(String[]::new));
  }

  /** Gives its errors. */
  private static String run(Subcommand command, String... words) {
    var errors = new StringWriter();
    var _ = new CommandLine(command).setErr(new PrintWriter(errors)).execute(words);
    return errors.toString();
  }

  private static void kill(LocalCluster cluster, String... names) {
    cluster.children().stream()
        .filter(child -> List.of(names).contains(child.spec().name()))
        .forEach(child -> child.process().destroyForcibly());
  }

  private void tradeUntilDone(Future<String> change) throws Exception {
    tradeUntil(change::isDone);
    assertThat(change.get()).isEmpty();
  }

  private void tradeUntil(BooleanSupplier isDone) throws InterruptedException {
    while (!isDone.getAsBoolean()) {
      trade("", "");
    }
  }

  /** One round, in an epoch of its own. Each further record comes first, with its time for @. */
  private void trade(String atEachShop, String atTheBank) throws InterruptedException {
    Thread.sleep(100);
    epoch = System.currentTimeMillis() / 100;
    var payments = new StringBuilder(atTheBank);
    for (String shop : shops) {
      var lines = new StringBuilder(atEachShop);
      for (int each = 0; each < SALES_A_ROUND; each++) {
        lines.append("\n{'type': 'sale', 'id': %d, @}".formatted(lastId));
        payments.append(each == 0 ? "" : "\n{'type': 'paid', 'id': %d, @}".formatted(lastId));
        sales.put(new Sale(shop, epoch, each + (atEachShop.isEmpty() ? 0 : 1)), each > 0);
        lastId++;
      }
      post(shop, lines.toString(), timeMembers);
    }
    post("bank", payments.toString(), List.of("ts"));
  }

  private void post(String node, String lines, List<String> members) {
    Instant time = Instant.ofEpochMilli(100 * epoch);
    String times =
        String.join(", ", members.stream().map(it -> "'%s': '%s'".formatted(it, time)).toList());
    String path =
        "/v1/nodes/%s/events?writer=me&seq=%d&until=%s"
            .formatted(node, posts.merge(node, 1, Integer::sum), time.plusMillis(100));
    var _ = operator().post(path, lines.replace("@", times).replace('\'', '"'));
  }

  private String rightFor(Sale sale) {
    return Objects.requireNonNull(sales.get(sale))
        ? "met"
        : sale.epoch < firstEpoch() + 10 ? "undecided" : "broken";
  }

  private long firstEpoch() {
    return sales.keySet().iterator().next().epoch;
  }

  private boolean hasJudged(String shop, long after) {
    return verdicts("staffed").keySet().stream()
        .anyMatch(it -> it.shop.equals(shop) && it.epoch > after);
  }

  /** An added node's sales start instances from its version on. */
  private Map<Sale, String> awaitEveryVerdict() throws InterruptedException {
    long added = versions().get(2).start();
    sales.keySet().removeIf(sale -> sale.shop.equals("web") && sale.epoch < added);
    while (!verdicts("sale_paid").keySet().containsAll(sales.keySet())) {
      Thread.sleep(200);
    }
    Map<Sale, String> all = verdicts("sale_paid");
    assertThat(all.keySet()).hasSameSizeAs(sales.keySet());
    return all;
  }

  private Map<Sale, String> verdicts(String rule) {
    Map<Sale, String> all = new HashMap<>();
    for (Json line :
        operator().get("/v1/verdicts?rule=" + rule).lines().map(Json::parse).toList()) {
      var sale =
          new Sale(
              line.get("node").text(), line.get("epoch").integer(), line.get("index").integer());
      assertThat(all.put(sale, line.get("verdict").text()))
          .as("another verdict of %s", sale)
          .isNull();
    }
    return all;
  }

  private List<RuleVersions.Version> versions() {
    return ReportJson.read(operator().get("/v1/rules"), RuleVersions.class).versions();
  }

  private Operator operator() {
    return Objects.requireNonNull(operator);
  }
}
