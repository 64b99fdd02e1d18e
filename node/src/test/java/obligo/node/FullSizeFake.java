package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import obligo.node.report.Activity.Percentiles;
import obligo.node.report.ClusterStatus;
import obligo.node.report.Counts;
import obligo.node.report.ReportJson;
import obligo.node.watch.Overview;
import obligo.node.watch.RuleCatalog;
import obligo.node.watch.RuleCounts;

/**
 * The console's files over made-up answers: 400 nodes, of which all but n7 wait on n7, 5,000 rules,
 * and a burst of broken verdicts whose evidence is markup and half a character.
 */
final class FullSizeFake implements AutoCloseable {
  static final int NODES = 400;
  static final int RULES = 5000;
  static final int BROKEN = 50_000;
  static final String MARKUP = "<img src=x onerror=alert(1)>";

  private static final String REFUSAL =
      "{\"title\":\"Gone\",\"status\":410,\"detail\":\"undone\"}\n";

  /** Whether the next read of the log ends as one does that outlives a restore. */
  final AtomicBoolean refuses = new AtomicBoolean();

  /** What the counts leave out. */
  volatile List<String> missing = List.of();

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  FullSizeFake() throws IOException {
    server.createContext("/", this::answer);
    server.start();
  }

  URI url() {
    return URI.create("http://localhost:" + server.getAddress().getPort() + "/");
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath().replaceFirst("^/$", "/console/index.html");
    String body =
        switch (path) {
          case "/v1/role" -> "{\"role\": \"reader\"}";
          case "/v1/overview" -> ReportJson.write(overview());
          case "/v1/catalog" ->
              ReportJson.write(new RuleCatalog(1, list(RULES, FullSizeFake::rule)));
          case "/v1/counts" -> ReportJson.write(counts());
          case "/v1/verdicts" ->
              refuses.getAndSet(false) ? verdict(0, BROKEN) + REFUSAL : verdicts();
          default -> file(path);
        };
    String type = path.substring(path.lastIndexOf('.') + 1).replace("js", "javascript");
    exchange
        .getResponseHeaders()
        .set("Content-Type", type.equals("svg") ? "image/svg+xml" : "text/" + type);
    exchange.sendResponseHeaders(200, 0);
    exchange.getResponseBody().write(body.getBytes(UTF_8));
    exchange.getResponseBody().flush();
    if (!path.equals("/v1/verdicts")) {
      exchange.close();
    }
  }

  private static String file(String path) throws IOException {
    try (var file = Server.class.getResourceAsStream(path.substring(1))) {
      return file == null ? "" : new String(file.readAllBytes(), UTF_8);
    }
  }

  private static Overview overview() {
    return new Overview(
        "replicated",
        100,
        9000,
        NODES + 24,
        List.of(),
        list(NODES, FullSizeFake::node),
        list(8, n -> new ClusterStatus.Partition(n, "log-" + n, 9000L, 500L, null, null)),
        list(NODES - 1, n -> new Overview.Wait("n" + (n < 7 ? n : n + 1), "n7", 1000)),
        List.of(),
        "c0_",
        list(300, FullSizeFake::sample));
  }

  private static Overview.Node node(int n) {
    long behind = n == 7 ? 300 : 1;
    return new Overview.Node(
        "n" + n,
        "site" + n % 4,
        "n" + n,
        false,
        n == 7,
        9000 - behind,
        behind,
        0,
        5000L,
        6e4 * Math.pow(n + 1, -0.7),
        n == 7 ? 1000 * (NODES - 1) : 0,
        n == 7,
        Map.of(),
        null);
  }

  private static Overview.Sample sample(int n) {
    return new Overview.Sample(
        3000L * n,
        2e6,
        4e4,
        9e6 + 1e5 * (n % 7),
        1e8,
        1e8,
        4.7e7,
        0,
        5e6,
        900,
        0,
        new Percentiles(350, 450));
  }

  private static RuleCatalog.Entry rule(int n) {
    return new RuleCatalog.Entry(
        "rule_" + n, "A hold is settled", Map.of("team", "t" + n % 50), n == 1);
  }

  private RuleCounts counts() {
    return new RuleCounts(
        1,
        IntStream.range(0, RULES)
            .boxed()
            .collect(toMap(n -> "rule_" + n, n -> new Counts(1_000_000, n, 0))),
        missing);
  }

  private static String verdicts() {
    return IntStream.range(0, BROKEN).mapToObj(n -> verdict(n % RULES, n)).collect(joining());
  }

  private static String verdict(int rule, int epoch) {
    return """
    {"rule":"rule_%d","node":"n1","epoch":%d,"index":0,"verdict":"broken","version":1,\
    "cursor":"c1_","reason":"no capture","trigger":{"type":"hold","id":%d,"memo":"%s","cut":"\\ud83d"}}
    """
        .formatted(rule, epoch, Long.MAX_VALUE, MARKUP);
  }

  private static <T> List<T> list(int size, IntFunction<T> each) {
    return IntStream.range(0, size).mapToObj(each).toList();
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
