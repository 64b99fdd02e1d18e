package obligo.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.cli.cluster.LocalCluster;
import obligo.cli.cluster.Processes;
import obligo.client.LoggedVerdict;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.formats.VerdictJson;
import obligo.formats.VerdictQuery;
import obligo.language.WorkloadFolder;
import obligo.model.Verdict;
import obligo.node.deployment.Settings;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;
import obligo.sources.RecordCounts;

/** Real processes that watch {@link Orders}, connected by {@code sources.json} alone. */
final class OrdersCluster implements AutoCloseable {
  private final LocalCluster cluster;
  private final Map<String, Process> running = new HashMap<>();
  private final List<ServiceInstance> instances = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();

  /** The bank is sealed by its node's clock, and the others by their writers. */
  OrdersCluster(Path folder, String timing) throws IOException, InterruptedException {
    String source =
        "{'from': 'http', 'at': '%s', 'time': '/ts', 'id': '/uid', 'writers': %s, " + timing + "}";
    String sources =
        Orders.SERVICES.stream()
            .map(name -> source.formatted(name, name.equals("bank") ? "'any'" : "['w0', 'w1']"))
            .collect(Collectors.joining(",", "{'sources': [", "]}"));
    Files.writeString(folder.resolve("sources.json"), sources.replace('\'', '"'));
    Files.writeString(
        folder.resolve("topology.json"), "{\"nodes\": [\"shop\", \"bank\", \"depot\"]}");
    Files.writeString(folder.resolve("rules.obl"), Orders.RULES);
    cluster =
        LocalCluster.start(
            WorkloadFolder.load(folder), folder.resolve("data"), Settings.DEFAULT, Set.of());
    cluster.children().forEach(child -> running.put(child.spec().name(), child.process()));
  }

  /** Each future gives what its {@link ServiceInstance#call} does. */
  List<Future<Long>> send(Orders orders) {
    List<URI> urls =
        Stream.concat(Orders.SERVICES.stream(), Stream.of("log-0"))
            .map(name -> cluster.deployment().process(name).url(cluster.deployment().settings()))
            .toList();
    for (int each = 0; each < 2 * Orders.SERVICES.size(); each++) {
      instances.add(new ServiceInstance(orders, each / 2, each % 2, urls, cluster.token()));
    }
    return instances.stream().map(threads::submit).toList();
  }

  Process process(String name) {
    return Objects.requireNonNull(running.get(name));
  }

  void kill(String name) {
    process(name).destroyForcibly().onExit().join();
  }

  void start(String name) throws IOException {
    Processes.Child child =
        cluster.children().stream()
            .filter(it -> it.spec().name().equals(name))
            .findAny()
            .orElseThrow();
    running.put(
        name,
        new ProcessBuilder(child.command())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(child.log().toFile()))
            .start());
  }

  void signal(String name, String signal) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("kill", signal, String.valueOf(process(name).pid()))
                .start()
                .waitFor())
        .isZero();
  }

  ClusterStatus status() {
    return ReportJson.read(
        new Operator(cluster.connection().any()).get("/v1/status"), ClusterStatus.class);
  }

  /**
   * Once all is sent: every event was saved once and in time, and every instance has its verdict.
   */
  void assertEveryVerdictIsRight(Orders orders) throws InterruptedException {
    awaitAllVerdicts();
    for (ClusterStatus.Node node : status().nodes()) {
      RecordCounts records = Objects.requireNonNull(node.source()).records();
      System.out.println(node.name() + ": " + records);
      assertThat(records.saved()).isEqualTo(orders.events(Orders.SERVICES.indexOf(node.name())));
      assertThat(records.late()).isZero();
    }
    Map<String, BitSet> judged = Map.of("paid", new BitSet(), "shipped", new BitSet());
    try (var log = new Subscriber(cluster.connection().any(), VerdictQuery.ALL)) {
      log.forEach(
          it -> {
            assertThat(VerdictJson.word(it.verdict()))
                .as("%s", it)
                .isEqualTo(orders.verdict(it.rule(), it.epoch(), it.index().orElseThrow()));
            BitSet seen = Objects.requireNonNull(judged.get(it.rule()));
            int order = (int) orders.order(it.epoch(), it.index().orElseThrow());
            assertThat(seen.get(order)).as("%s again", it).isFalse();
            seen.set(order);
          });
    }
    assertThat(judged.values()).allMatch(seen -> seen.cardinality() == orders.events(1));
  }

  /** The broken verdicts that the sorted events would not give, each with its explanation. */
  Map<LoggedVerdict, String> falseAlarms(Orders orders) throws InterruptedException {
    awaitAllVerdicts();
    List<LoggedVerdict> broken = new ArrayList<>();
    try (var log =
        new Subscriber(cluster.connection().any(), VerdictQuery.ALL.withOnly(Verdict.BROKEN))) {
      log.forEach(broken::add);
    }
    var operator = new Operator(cluster.connection().any());
    return broken.stream()
        .filter(
            it -> orders.isMet(it.rule(), (Long) Objects.requireNonNull(it.trigger().get("order"))))
        .collect(
            Collectors.toMap(
                it -> it,
                it ->
                    operator.get(
                        "/v1/explain?node=shop&rule=%s&epoch=%d&index=%d"
                            .formatted(it.rule(), it.epoch(), it.index().orElseThrow()))));
  }

  private void awaitAllVerdicts() throws InterruptedException {
    keepAliveUntil(() -> status().nodes().stream().allMatch(OrdersCluster::hasSealedAll));
    long sealed = shop().savedThrough() + 1;
    keepAliveUntil(() -> shop().progressedThrough() >= sealed && shop().openInstances() == 0);
    // Records reach the log in order. A cluster whose epochs go on ending is never "settled".
    long decided = shop().progressedThrough() + 1;
    keepAliveUntil(() -> shop().loggedThrough() >= decided);
  }

  private void keepAliveUntil(BooleanSupplier condition) throws InterruptedException {
    for (int round = 1; !condition.getAsBoolean(); round++) {
      if (round % 300 == 0) {
        System.out.println("still waiting: " + status());
      }
      for (ServiceInstance instance : instances) {
        instance.post("");
      }
      Thread.sleep(100);
    }
  }

  private ProcessReport.Lead shop() {
    var shop = new Operator(cluster.connection().only(cluster.deployment().process("shop")));
    return Stream.generate(() -> ReportJson.read(shop.get("/v1/process"), ProcessReport.class))
        .flatMap(report -> Stream.ofNullable(report.replicas().getFirst().lead()))
        .findFirst()
        .orElseThrow();
  }

  private static boolean hasSealedAll(ClusterStatus.Node node) {
    return node.name().equals(node.servedBy())
        && node.source() != null
        && node.source().unsealedEvents() == 0;
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    running.keySet().forEach(this::kill);
    cluster.close();
  }
}
