package obligo.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import obligo.node.deployment.AddedNodes;
import obligo.node.deployment.Cluster;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.DeploymentFile;
import obligo.node.deployment.Placement;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import obligo.node.host.Jvm;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;
import obligo.node.security.Grant;
import obligo.node.security.Identity;
import obligo.node.security.Secrets;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** A whole cluster in this JVM, with real sockets and disks: nodes a, b and c, and three logs. */
final class LocalServers implements AutoCloseable {
  static final String RULES =
      """
      event ask(id: int)
      event reply(id: int)
      rule answered on q: ask at all expect eventually[0,2] reply(id == q.id) at b
      """;

  final Path file;
  final Secrets secrets;
  final String token;
  final HttpClient http;
  private final Map<String, Server> running = new ConcurrentHashMap<>();

  LocalServers(Path folder, Settings settings) throws IOException {
    this(folder, settings, RULES);
  }

  LocalServers(Path folder, Settings settings, String rules) throws IOException {
    this(folder, settings, rules, List.of("a", "b", "c"));
  }

  LocalServers(Path folder, Settings settings, String rules, List<String> nodes)
      throws IOException {
    Files.writeString(
        folder.resolve("topology.json"), "{\"nodes\": [\"" + String.join("\", \"", nodes) + "\"]}");
    Files.writeString(folder.resolve("rules.obl"), rules);
    file = folder.resolve("deployment.json");
    DeploymentFile.write(Placement.onThisMachine(".", nodes, Set.of(), settings), file);
    secrets = Secrets.of(deployment());
    secrets.certifyMissing(deployment().processes());
    token = secrets.tokens().issue(new Grant.Operator());
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(Identity.load(secrets, "a").httpsContext())
            .build();
  }

  /** A cluster that begins now, with sources that are written with single quotes. */
  static LocalServers withSources(Path folder, String sources) throws IOException {
    return withSources(folder, sources, "");
  }

  /** The same, with members before the sources. */
  static LocalServers withSources(Path folder, String sources, String before) throws IOException {
    Files.writeString(
        folder.resolve("sources.json"),
        ("{" + before + "'sources': [" + sources + "]}").replace('\'', '"'));
    var timetable = new Timetable(System.currentTimeMillis() / 100, 0, true);
    return new LocalServers(folder, Settings.DEFAULT.withTimetable(timetable));
  }

  Deployment deployment() {
    return DeploymentFile.read(file);
  }

  /** Before the start: has checkpoints taken often, and journals trimmed as soon as they may be. */
  LocalServers trimSoon() {
    var root = (ObjectNode) JsonMapper.shared().readTree(file);
    root.withObject("/settings").put("journal_retention_epochs", 8);
    root.withObject("/settings/tuning").put("checkpoint_epochs", 5).put("lag_epochs", 4);
    JsonMapper.shared().writeValue(file, root);
    return this;
  }

  /** Places a node's process and starts it, as {@code apply} does before it changes the rules. */
  void addProcessOf(String node) throws IOException {
    Deployment before = DeploymentFile.readAsWritten(file);
    Deployment after = AddedNodes.place(node, before.process("a").machine(), before);
    secrets.certify(List.of(after.process(node)));
    DeploymentFile.write(after, file);
    start(node);
  }

  /** Starts everything, and waits until the lead is where it should be. */
  LocalServers startAll() {
    deployment().processes().forEach(process -> start(process.name()));
    return awaitFirstSeats();
  }

  LocalServers awaitFirstSeats() {
    for (String process : running.keySet()) {
      Await.until(process + " serves", () -> get(process, "/healthz").statusCode() == 200);
    }
    Await.until("every first seat leads", this::firstSeatsLead);
    return this;
  }

  private boolean firstSeatsLead() {
    ClusterStatus status = status("a");
    return status.nodes().stream().allMatch(node -> node.name().equals(node.servedBy()))
        && status.partitions().stream()
            .allMatch(log -> ("log-" + log.partition()).equals(log.ledBy()));
  }

  void start(String process) {
    start(process, file);
  }

  /** Starts a process that does not see the others' deployment file. */
  void start(String process, Path ownFile) {
    running.put(process, Server.start(ownFile, process));
  }

  /** The same, with a clock of its own for the lease of its local journal. */
  void start(String process, Path ownFile, LongSupplier monotonicMs) {
    running.put(
        process,
        Server.start(
            ownFile,
            process,
            Cluster::of,
            monotonicMs,
            System::currentTimeMillis,
            Jvm.unmeasured()));
  }

  void startWithClockAhead(String process, LongSupplier leadMs) {
    LongSupplier ahead = () -> System.currentTimeMillis() + leadMs.getAsLong();
    running.put(
        process,
        Server.start(
            file,
            process,
            Cluster::of,
            () -> System.nanoTime() / 1_000_000,
            ahead,
            Jvm.unmeasured()));
  }

  Server server(String process) {
    return Objects.requireNonNull(running.get(process));
  }

  void stop(String process) {
    Objects.requireNonNull(running.remove(process)).close();
  }

  interface Change {
    void make(Path folder) throws IOException;
  }

  /** Changes the data folder of each of the log's processes. */
  void whileTheLogIsStopped(Change change) throws IOException {
    Deployment deployment = deployment();
    whileStopped(deployment.seats(deployment.layout().hub(0)), change);
  }

  void whileAllAreStopped(Change change) throws IOException {
    whileStopped(List.copyOf(running.keySet()), change);
  }

  private void whileStopped(List<String> processes, Change change) throws IOException {
    Deployment deployment = deployment();
    stopAtOnce(processes);
    for (String process : processes) {
      change.make(Path.of(deployment.process(process).data()));
    }
    processes.forEach(this::start);
  }

  static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  static Path spareOf(Path data) {
    return data.resolveSibling(data.getFileName() + ".copy");
  }

  static void swapWithItsCopy(Path data) throws IOException {
    Path aside = Files.move(data, data.resolveSibling(data.getFileName() + ".aside"));
    Files.move(spareOf(data), data);
    Files.move(aside, spareOf(data));
  }

  void awaitInStatus(String words) {
    Await.until("status says: " + words, () -> get("a", "/v1/status").body().contains(words));
  }

  ClusterStatus status(String process) {
    return ReportJson.read(get(process, "/v1/status").body(), ClusterStatus.class);
  }

  HttpRequest.Builder request(String process, String path, String bearer) {
    Deployment deployment = deployment();
    return HttpRequest.newBuilder(
            deployment.process(process).url(deployment.settings()).resolve(path))
        .header("Authorization", "Bearer " + bearer);
  }

  HttpResponse<String> get(String process, String path) {
    return send(request(process, path, token));
  }

  HttpResponse<String> post(String process, String batches) {
    return post(process, batches, token);
  }

  /** Posts batches that are written with single quotes. */
  HttpResponse<String> post(String process, String batches, String bearer) {
    var body = HttpRequest.BodyPublishers.ofString(batches.replace('\'', '"'));
    return send(request(process, "/v1/batches", bearer).POST(body));
  }

  /** Posts batches to a process, and then to the leader if it names one, as a ledger does. */
  HttpResponse<String> postFollowingARedirect(String process, String batches) {
    HttpResponse<String> answer = post(process, batches);
    if (answer.statusCode() != 307) {
      return answer;
    }
    URI leader = URI.create(answer.headers().firstValue("Location").orElseThrow());
    return send(HttpRequest.newBuilder(answer.request(), (_, _) -> true).uri(leader));
  }

  /** Posts batches to one process after another, until one gives an answer that is final. */
  HttpResponse<String> postToLeader(String batches) {
    List<HttpResponse<String>> answers = new ArrayList<>();
    Await.until(
        "a leader answers",
        () -> {
          running.keySet().stream()
              .map(process -> post(process, batches))
              .filter(answer -> !Set.of(307, 429, 503).contains(answer.statusCode()))
              .findFirst()
              .ifPresent(answers::add);
          return !answers.isEmpty();
        });
    return answers.getFirst();
  }

  HttpResponse<String> send(HttpRequest.Builder request) {
    try {
      return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void close() {
    http.shutdownNow();
    stopAtOnce(List.copyOf(running.keySet()));
  }

  /** Each mostly waits, so all close at once, however few the cores. */
  void stopAtOnce(List<String> processes) {
    try (var closers = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().factory())) {
      processes.stream()
          .map(process -> CompletableFuture.runAsync(() -> stop(process), closers))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }
}
