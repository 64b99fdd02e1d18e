package obligo.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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
import obligo.formats.Json;
import obligo.formats.VerdictJson;
import obligo.formats.VerdictQuery;
import obligo.language.WorkloadFolder;
import obligo.model.Verdict;
import obligo.node.deployment.Settings;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ProcessReport;
import obligo.node.report.ReportJson;
import obligo.sources.batches.RecordCounts;

/** Real processes that watch {@link Orders}, connected by {@code sources.json} alone. */
final class OrdersCluster implements AutoCloseable {
  private final LocalCluster cluster;
  private final Map<String, Process> running = new HashMap<>();
  private final List<Shipper> shippers = new ArrayList<>();
  private final Optional<Broker> broker;
  private final ExecutorService threads = Executors.newCachedThreadPool();

  OrdersCluster(Path folder, String timing) throws IOException, InterruptedException {
    this(folder, overHttp(timing), Optional.empty());
  }

  /** Each service writes to a topic, and all verdicts go to another. */
  static OrdersCluster overKafka(Path folder, String timing) throws Exception {
    var broker = new Broker(folder);
    try {
      for (String service : Orders.SERVICES) {
        broker.create(service, KafkaShipper.PARTITIONS);
      }
      Files.writeString(folder.resolve("kafka.properties"), broker.properties(Broker.PASSWORD));
      String members =
          "'from': 'kafka', 'properties': 'kafka.properties', 'time': '/ts', 'id': '/uid', "
              + timing;
      String sink = "{'to': 'kafka', 'topic': 'verdicts', 'properties': 'kafka.properties'}";
      String sources =
          Orders.SERVICES.stream()
              .map(name -> "{'at': '%1$s', 'topic': '%1$s', %2$s}".formatted(name, members))
              .collect(Collectors.joining(",", "{'sinks': [" + sink + "], 'sources': [", "]}"));
      return new OrdersCluster(folder, sources, Optional.of(broker));
    } catch (Exception | Error e) {
      broker.close();
      throw e;
    }
  }

  /** Over Kafka with {@code -Dposts.via=kafka}, and else over HTTP. */
  static OrdersCluster asAsked(Path folder, String timing) throws Exception {
    return System.getProperty("posts.via", "http").equals("kafka")
        ? overKafka(folder, timing)
        : new OrdersCluster(folder, timing);
  }

  /** The bank is sealed by its node's clock, and the others by their writers. */
  private static String overHttp(String timing) {
    String source =
        "{'from': 'http', 'at': '%s', 'time': '/ts', 'id': '/uid', 'writers': %s, " + timing + "}";
    return Orders.SERVICES.stream()
        .map(name -> source.formatted(name, name.equals("bank") ? "'any'" : "['w0', 'w1']"))
        .collect(Collectors.joining(",", "{'sources': [", "]}"));
  }

  private OrdersCluster(Path folder, String sources, Optional<Broker> broker)
      throws IOException, InterruptedException {
    this.broker = broker;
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
    connectShippers();
    List<Future<Long>> sending = new ArrayList<>();
    for (int each = 0; each < shippers.size(); each++) {
      sending.add(
          threads.submit(new ServiceInstance(orders, each / 2, each % 2, shippers.get(each))));
    }
    return sending;
  }

  private void connectShippers() {
    List<URI> urls =
        Stream.concat(Orders.SERVICES.stream(), Stream.of("log-0"))
            .map(name -> cluster.deployment().process(name).url(cluster.deployment().settings()))
            .toList();
    for (int each = 0; each < 2 * Orders.SERVICES.size(); each++) {
      shippers.add(
          broker.isPresent()
              ? new KafkaShipper(broker.get(), Orders.SERVICES.get(each / 2), each % 2)
              : new HttpShipper(each / 2, each % 2, urls, cluster.token()));
    }
  }

  /** One order is paid and shipped in time, but its payment is sent after its verdicts. */
  Orders sendAPaymentAfterItsVerdict() throws InterruptedException {
    connectShippers();
    Instant started = Instant.now();
    keepAliveUntil(() -> status().nodes().stream().allMatch(node -> hasSealedAll(node, started)));
    var orders = new Orders(1, System.currentTimeMillis(), 3000, 1, 1, 0);
    long order = 0;
    while (!orders.isMet("paid", order) || !orders.isMet("shipped", order)) {
      order++;
    }
    shippers.get(0).post(orders.line(0, order));
    shippers.get(4).post(orders.line(2, order));
    awaitAllVerdicts();
    shippers.get(2).post(orders.line(1, order));
    return orders;
  }

  long lateEvents() {
    return status().nodes().stream()
        .mapToLong(node -> Objects.requireNonNull(node.source()).records().late())
        .sum();
  }

  List<LoggedVerdict> logged(Verdict verdict) throws InterruptedException {
    List<LoggedVerdict> found = new ArrayList<>();
    try (var log = new Subscriber(cluster.connection().any(), VerdictQuery.ALL.withOnly(verdict))) {
      log.forEach(found::add);
    }
    return found;
  }

  Optional<Broker> broker() {
    return broker;
  }

  Process connector() {
    return cluster.processes().connector().orElseThrow();
  }

  void startConnector() throws IOException {
    cluster.processes().tendConnector();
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

  void killFor(List<String> victims, long ms) throws IOException, InterruptedException {
    System.out.println("killing " + victims + " for " + ms + " ms");
    victims.forEach(this::kill);
    Thread.sleep(ms);
    for (String victim : victims) {
      start(victim);
    }
  }

  static void pauseFor(String name, Process victim, long ms)
      throws IOException, InterruptedException {
    System.out.println("pausing " + name + " for " + ms + " ms");
    signal(victim, "-STOP");
    Thread.sleep(ms);
    signal(victim, "-CONT");
  }

  private static void signal(Process process, String signal)
      throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("kill", signal, String.valueOf(process.pid())).start().waitFor())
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
    printAnyGaps();
    var logged = new Judged(orders);
    try (var log = new Subscriber(cluster.connection().any(), VerdictQuery.ALL)) {
      log.forEach(
          it ->
              logged.check(
                  it.rule(), it.epoch(), it.index().orElseThrow(), VerdictJson.word(it.verdict())));
    }
    assertThat(logged.isComplete()).isTrue();
    if (broker.isPresent()) {
      keepAliveUntil(() -> inKafka(orders).isComplete());
    }
  }

  private void printAnyGaps() throws InterruptedException {
    logged(Verdict.UNDECIDED).stream()
        .collect(
            Collectors.groupingBy(
                it ->
                    it.rule()
                        + " is undecided ("
                        + it.reason().orElse("").replaceAll("\\d+", "N")
                        + ")",
                Collectors.summarizingLong(LoggedVerdict::epoch)))
        .forEach((why, epochs) -> System.out.println(why + " in the epochs " + epochs));
    for (Processes.Child child : cluster.children()) {
      try (Stream<String> lines = Files.lines(child.log())) {
        lines.filter(it -> it.contains("as a gap")).forEach(System.out::println);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private Judged inKafka(Orders orders) {
    var written = new Judged(orders);
    broker
        .orElseThrow()
        .read(
            "verdicts",
            line -> {
              Json it = Json.parse(line);
              written.check(
                  it.get("rule").text(),
                  it.get("epoch").integer(),
                  it.get("index").integer(),
                  it.get("verdict").text());
            });
    return written;
  }

  /** Verdicts that are right, and of which none came twice. */
  private record Judged(Orders orders, Map<String, BitSet> byRule) {
    Judged(Orders orders) {
      this(orders, Map.of("paid", new BitSet(), "shipped", new BitSet()));
    }

    void check(String rule, long epoch, long index, String verdict) {
      assertThat(verdict)
          .as("%s %d.%d", rule, epoch, index)
          .isEqualTo(orders.verdict(rule, epoch, index));
      BitSet seen = Objects.requireNonNull(byRule.get(rule));
      int order = (int) orders.order(epoch, index);
      assertThat(seen.get(order)).as("%s %d.%d again", rule, epoch, index).isFalse();
      seen.set(order);
    }

    boolean isComplete() {
      return byRule.values().stream().allMatch(seen -> seen.cardinality() == orders.events(1));
    }
  }

  /** The broken verdicts that the sorted events would not give, each with its explanation. */
  Map<LoggedVerdict, String> falseAlarms(Orders orders) throws InterruptedException {
    awaitAllVerdicts();
    var operator = new Operator(cluster.connection().any());
    return logged(Verdict.BROKEN).stream()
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
    // Events that are in Kafka may not have reached their nodes yet.
    Instant sent = broker.isPresent() ? Instant.now().plusSeconds(3) : Instant.EPOCH;
    keepAliveUntil(() -> status().nodes().stream().allMatch(node -> hasSealedAll(node, sent)));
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
      for (Shipper shipper : shippers) {
        shipper.post("");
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

  private static boolean hasSealedAll(ClusterStatus.Node node, Instant until) {
    return node.name().equals(node.servedBy())
        && node.source() != null
        && node.source().unsealedEvents() == 0
        && Instant.parse(node.source().sealedUntil()).isAfter(until);
  }

  @Override
  public void close() throws IOException {
    threads.shutdownNow();
    running.keySet().forEach(this::kill);
    cluster.close();
    shippers.forEach(Shipper::close);
    broker.ifPresent(Broker::close);
  }
}
