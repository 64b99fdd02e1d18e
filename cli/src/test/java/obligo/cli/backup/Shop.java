package obligo.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import obligo.cli.cluster.Connection;
import obligo.cli.cluster.DataFolder;
import obligo.client.Operator;
import obligo.client.Subscriber;
import obligo.formats.Json;
import obligo.formats.VerdictQuery;
import obligo.language.WorkloadFolder;
import obligo.node.Server;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Placement;
import obligo.node.deployment.PortPlan;
import obligo.node.deployment.ProcessSpec;
import obligo.node.deployment.Settings;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A cluster in this JVM whose journals are soon trimmed, with a trace whose verdicts are plain to
 * see. A third of the orders are filled 350 epochs later, a third after a month, and the rest
 * never.
 */
final class Shop implements AutoCloseable {
  static final int ORDERS = 1_200;
  private static final int FILLED_AFTER = 350;
  private static final long MONTH = 25_920_000;
  private static final int LONGEST_BATCH = 100_000;
  private static final List<String> NODES = List.of("till", "bank", "idle");
  private static final String RULES =
      """
      event order(id: int)
      event reply(id: int)
      event fill(id: int)
      rule prompt on o: order at till expect eventually[0,2] reply(id == o.id) at bank
      rule filled on o: order at till expect eventually[0,30d] fill(id == o.id) at bank
      """;

  final DataFolder data;
  final Connection connection;
  private final Operator operator;
  private final Map<String, Server> servers = new ConcurrentHashMap<>();

  Shop(Path folder) throws IOException {
    this(folder, _ -> true);
  }

  Shop(Path folder, Predicate<ProcessSpec> runs) throws IOException {
    data = new DataFolder(folder);
    connection = Connection.to(data);
    operator = new Operator(connection.any().withPatience(Duration.ofMinutes(1)));
    connection.deployment().processes().stream()
        .filter(runs)
        .forEach(process -> start(process.name()));
  }

  static Shop create(Path folder, Settings settings) throws IOException {
    return create(folder, settings, List.of(Machine.LOCAL));
  }

  static Shop create(Path folder, Settings settings, List<Machine> machines) throws IOException {
    Path rules = Files.createDirectories(folder.resolve("rules"));
    Files.writeString(
        rules.resolve("topology.json"), "{\"nodes\": [\"till\", \"bank\", \"idle\"]}");
    Files.writeString(rules.resolve("rules.obl"), RULES);
    var data = new DataFolder(folder);
    Deployment deployment =
        data.create(
            WorkloadFolder.load(rules),
            Placement.plan(
                DataFolder.WORKLOAD,
                Placement.spread(NODES, Set.of(), machines),
                machines,
                settings,
                PortPlan.free()));
    data.writeToken(data.operatorToken(deployment));
    var root = (ObjectNode) JsonMapper.shared().readTree(data.deploymentFile());
    root.withObject("/settings").put("journal_retention_epochs", 8);
    root.withObject("/settings/tuning").put("checkpoint_epochs", 5).put("lag_epochs", 8);
    root.withObject("/settings/limits").put("max_lead_epochs", 2 * MONTH);
    JsonMapper.shared().writeValue(data.deploymentFile(), root);
    return new Shop(folder);
  }

  void start(String process) {
    servers.put(process, Server.start(data.deploymentFile(), process));
  }

  void stop(String process) {
    List.of(servers.get(process)).forEach(Server::close);
    servers.remove(process);
  }

  long position(String node) {
    return Json.parse(operator.get("/v1/nodes/" + node + "/position")).get("epoch").integer();
  }

  /** Sends each node's epochs from its position up to that one, for as long as it is to go on. */
  void sendBefore(long end, int epochsAtOnce, BooleanSupplier goesOn) {
    sendBefore(NODES, end, epochsAtOnce, goesOn);
  }

  void sendBefore(List<String> nodes, long end, int epochsAtOnce, BooleanSupplier goesOn) {
    long[] next = nodes.stream().mapToLong(this::position).toArray();
    for (long from = LongStream.of(next).min().orElseThrow();
        from < end && goesOn.getAsBoolean();
        from += epochsAtOnce) {
      long upTo = Math.min(end, from + epochsAtOnce);
      for (int node = 0; node < nodes.size(); node++) {
        String name = nodes.get(node);
        post(LongStream.range(next[node], upTo).mapToObj(epoch -> batch(name, epoch)).toList());
        next[node] = Math.max(next[node], upTo);
      }
    }
  }

  /** Sends all that is left, with the month, and waits for the last verdict. */
  void finish() throws InterruptedException {
    long quiet = ORDERS + FILLED_AFTER;
    sendBefore(quiet, 50, () -> true);
    for (String node : NODES) {
      List<String> month = new ArrayList<>(silence(node, quiet, MONTH));
      month.add(batch(node, MONTH));
      month.addAll(silence(node, MONTH + 1, MONTH + quiet));
      post(month);
    }
    connection.awaitSettled(() -> {});
  }

  /** After {@link #finish}, sends unanswered orders at least once. Gives the log's length then. */
  int logUntil(BooleanSupplier isEnough) throws InterruptedException {
    long epoch = position("till");
    do {
      int expected = logLength() + 20_000;
      List<String> batches = new ArrayList<>();
      List<String> orders =
          LongStream.range(0, 20_000).mapToObj(id -> event("order", id << 40)).toList();
      batches.add("{'node':'till','epoch':%d,'events':%s}".formatted(epoch, orders));
      batches.addAll(silence("till", epoch + 1, epoch + 3));
      post(batches);
      post(silence("bank", epoch, epoch + 3));
      post(silence("idle", epoch, epoch + 3));
      epoch += 3;
      while (logLength() < expected) {
        Thread.sleep(50);
      }
    } while (!isEnough.getAsBoolean());
    return logLength();
  }

  private int logLength() {
    int[] count = {0};
    try (var reader = new Subscriber(connection.any(), VerdictQuery.ALL, _ -> {})) {
      reader.run((_, _, _, _, _, _) -> count[0]++);
    }
    return count[0];
  }

  /** Gives the log once it has all that the epochs before that one decide. */
  List<Json> awaitVerdictsBefore(int end) throws InterruptedException {
    int decided = (end - 2) + Math.ceilDiv(end - FILLED_AFTER, 3);
    List<Json> logged = verdicts("");
    for (; logged.size() < decided; logged = verdicts("")) {
      Thread.sleep(50);
    }
    return logged;
  }

  List<Json> verdicts(String query) {
    return operator.get("/v1/verdicts?" + query).lines().map(Json::parse).toList();
  }

  static String outcome(Json verdict) {
    return "%s %d %s"
        .formatted(
            verdict.get("rule").text(),
            verdict.get("epoch").integer(),
            verdict.get("verdict").text());
  }

  static List<String> expected() {
    List<String> all = new ArrayList<>();
    for (int id = 0; id < ORDERS; id++) {
      all.add("prompt " + id + (id % 2 == 0 ? " met" : " broken"));
      all.add("filled " + id + (id % 3 < 2 ? " met" : " broken"));
    }
    return all;
  }

  private void post(List<String> batches) {
    if (!batches.isEmpty()) {
      operator.post("/v1/batches", String.join("\n", batches).replace('\'', '"'));
    }
  }

  private static List<String> silence(String node, long from, long end) {
    return LongStream.iterate(from, epoch -> epoch < end, epoch -> epoch + LONGEST_BATCH)
        .mapToObj(
            epoch ->
                "{'node':'%s','epoch':%d,'through':%d}"
                    .formatted(node, epoch, Math.min(end, epoch + LONGEST_BATCH) - 1))
        .toList();
  }

  private static String batch(String node, long epoch) {
    List<String> events = new ArrayList<>();
    if (node.equals("till") && epoch < ORDERS) {
      events.add(event("order", epoch));
    } else if (node.equals("bank") && epoch == MONTH) {
      LongStream.range(0, ORDERS)
          .filter(id -> id % 3 == 1)
          .forEach(id -> events.add(event("fill", id)));
    } else if (node.equals("bank")) {
      events.add(event("reply", epoch % 2 == 1 ? epoch - 1 : -1));
      events.add(event("fill", (epoch - FILLED_AFTER) % 3 == 0 ? epoch - FILLED_AFTER : -1));
    }
    return "{'node':'%s','epoch':%d,'events':%s}".formatted(node, epoch, events);
  }

  private static String event(String type, long id) {
    return "{'type':'%s','id':%d}".formatted(type, id);
  }

  @Override
  public void close() {
    servers.values().parallelStream().forEach(Server::close);
  }
}
