package obligo.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.LocalCluster;
import obligo.cli.operate.RulesCommand;
import obligo.client.Endpoints;
import obligo.client.Ledger;
import obligo.client.LoggedVerdict;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.formats.VerdictQuery;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.node.deployment.Settings;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;
import obligo.node.report.RuleVersions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Real processes, whose ledgers and subscriber stay open and busy while the cluster changes. */
@Timeout(600)
class LiveChangeTest {
  private static final int ASKS_AN_EPOCH = Integer.getInteger("change.asks", 20);
  private static final String RULES =
      """
      event ask(id: int, of: node)
      event reply(id: int)
      event opened(desk: int)
      event shut(desk: int)
      rule answered on q: ask at all expect eventually[0,1] reply(id == q.id) at q.of
      """;
  private static final String WITH_A_STATE =
      RULES.replace("reply(id: int)", "reply(note: text?, id: int)")
          + """
          state open(desk) from opened to shut
          rule staffed on q: ask at all expect open(desk == 1) at q.of
          """;

  private static final String WITH_A_FIELD_READ =
      WITH_A_STATE + "rule noted on q: ask at a expect reply(id == q.id, note == \"even\") at q.of";

  @TempDir Path folder;
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<String, Ledger> ledgers = new ConcurrentHashMap<>();
  private final List<Ask> asks = new ArrayList<>();
  private final Set<String> followed = ConcurrentHashMap.newKeySet();
  private String asked = "b";
  private long epoch;

  private record Ask(String node, long epoch, int index) {}

  @AfterEach
  void stop() {
    ledgers.values().forEach(Ledger::abort);
    threads.shutdownNow();
  }

  @Test
  void aNodeAFieldAndAStateAreAddedAndANodeIsRetiredThoughProcessesAreKilled() throws Exception {
    write(RULES, "a", "b", "c");
    List<String> expected;
    try (LocalCluster cluster = up();
        var subscriber = new Subscriber(any(), VerdictQuery.ALL.following())) {
      var _ = threads.submit(() -> subscriber.forEach(it -> followed.add(gist(it))));
      for (String node : List.of("a", "b", "c")) {
        ledgers.put(node, Ledger.open(any(), node));
      }
      tradeUntil(() -> !followed.isEmpty());

      write(WITH_A_STATE, "new", "a", "b", "c");
      Future<Integer> adding = threads.submit(this::apply);
      tradeUntil(() -> adding.isDone() || cluster.children().size() == 7);
      kill(cluster, "new", "log-0");
      long joined = tradeUntilStartOf(adding);
      ledgers.put("new", Ledger.open(any(), "new"));
      ledgers.get("new").endThrough(epoch - 1, Batch.End.SEAL).join();
      asked = "new";

      tradeUntil(() -> epoch > joined + 20);
      write(WITH_A_FIELD_READ, "new", "a", "c");
      long retired = tradeUntilStartOf(threads.submit(this::apply));
      tradeUntil(() -> epoch > retired + 5);
      for (Ledger ledger : ledgers.values()) {
        ledger.endThrough(epoch + 1, Batch.End.SEAL).join();
      }

      expected = expected(joined, retired);
      while (!get("/v1/status", ClusterStatus.class).settled()) {
        Thread.sleep(100);
      }
      assertThat(logged()).isEqualTo(expected);
      while (!followed.containsAll(expected)) {
        Thread.sleep(100);
      }
    }
    try (var _ = up()) {
      assertThat(logged()).isEqualTo(expected);
      try (Ledger again = Ledger.open(any(), "new")) {
        assertThat(again.position().epoch()).isEqualTo(epoch + 2);
      }
    }
  }

  private LocalCluster up() throws IOException, InterruptedException {
    LocalCluster cluster =
        LocalCluster.start(
            WorkloadFolder.load(folder.resolve("rules")),
            folder.resolve("data"),
            Settings.DEFAULT,
            Set.of());
    var _ =
        threads.submit(
            () -> {
              cluster.watch(/* restart= */ true);
              return 0;
            });
    return cluster;
  }

  private void write(String rules, String... nodes) throws IOException {
    Path own = Files.createDirectories(folder.resolve("rules"));
    Files.writeString(own.resolve("rules.obl"), rules);
    Files.writeString(
        own.resolve("topology.json"), "{\"nodes\": [\"" + String.join("\", \"", nodes) + "\"]}");
  }

  private int apply() {
    return new CommandLine(new RulesCommand())
        .execute("apply", folder + "/rules", "--data", folder + "/data");
  }

  private static void kill(LocalCluster cluster, String... names) {
    cluster.children().stream()
        .filter(child -> List.of(names).contains(child.spec().name()))
        .forEach(child -> child.process().destroyForcibly());
  }

  private long tradeUntilStartOf(Future<Integer> change) throws Exception {
    tradeUntil(change::isDone);
    assertThat(change.get()).isZero();
    long start = get("/v1/rules", RuleVersions.class).versions().getLast().start();
    tradeUntil(() -> epoch >= start - 5);
    return start;
  }

  /** Every node asks one, which opens its desk and answers all but the first question. */
  private void tradeUntil(BooleanSupplier isDone) throws InterruptedException {
    for (; !isDone.getAsBoolean(); epoch++) {
      ledgers.forEach(this::trade);
      Thread.sleep(100);
    }
  }

  private void trade(String node, Ledger ledger) {
    List<Event> events = new ArrayList<>();
    long firstId = epoch * ASKS_AN_EPOCH;
    for (int index = 0; index < ASKS_AN_EPOCH; index++) {
      events.add(ledger.event("ask").set("id", firstId + index).set("of", asked).build());
      asks.add(new Ask(node, epoch, index));
    }
    if (node.equals(asked)) {
      events.add(ledger.event("opened").set("desk", 1).build());
      for (int index = 1; index < ASKS_AN_EPOCH; index++) {
        var reply = ledger.event("reply").set("id", firstId + index);
        events.add(
            (node.equals("new") && index % 2 == 0 ? reply.set("note", "even") : reply).build());
      }
    }
    var _ = ledger.seal(events);
  }

  private List<String> expected(long joined, long retired) {
    List<String> all = new ArrayList<>();
    for (Ask ask : asks) {
      if ((ask.node.equals("new") && ask.epoch < joined)
          || (ask.node.equals("b") && ask.epoch >= retired)) {
        continue;
      }
      all.add(
          gist(
              "answered",
              ask.node,
              ask.epoch,
              ask.index,
              ask.index == 0 ? Verdict.BROKEN : Verdict.MET));
      if (ask.epoch >= retired && ask.node.equals("a")) {
        boolean isNoted = ask.index > 0 && ask.index % 2 == 0;
        all.add(gist("noted", "a", ask.epoch, ask.index, isNoted ? Verdict.MET : Verdict.BROKEN));
      }
      if (ask.epoch >= joined) {
        all.add(gist("staffed", ask.node, ask.epoch, ask.index, Verdict.MET));
      }
    }
    return all.stream().sorted().toList();
  }

  private List<String> logged() throws IOException {
    List<String> all = new ArrayList<>();
    try (var log = new Subscriber(any(), VerdictQuery.ALL)) {
      log.forEach(it -> all.add(gist(it)));
    }
    return all.stream().sorted().toList();
  }

  private static String gist(LoggedVerdict it) {
    return gist(
        it.rule(), it.node().orElseThrow(), it.epoch(), it.index().orElseThrow(), it.verdict());
  }

  private static String gist(String rule, String node, long epoch, int index, Verdict verdict) {
    return rule + " " + node + " " + epoch + " " + index + " " + verdict;
  }

  private <T extends Record> T get(String path, Class<T> type) throws IOException {
    return ReportJson.read(new Operator(any()).get(path), type);
  }

  private Endpoints any() throws IOException {
    return Connection.to(new DataFolder(folder.resolve("data"))).any();
  }
}
