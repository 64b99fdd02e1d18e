package obligo.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import obligo.engine.explain.Search;
import obligo.node.deployment.Deployment;
import obligo.node.deployment.Settings;
import obligo.node.inquiry.Explanation;
import obligo.node.inquiry.Findings;
import obligo.node.inquiry.Findings.Instance;
import obligo.node.inquiry.Inquiry;
import obligo.node.report.ReportJson;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Process c searches. Stubs stand for node a, and for a log that is too long to be read whole. */
@Timeout(120)
class FindLateVerdictTest {
  private static final Instance NEAR = new Instance("near", "met", null);

  @Test
  void anUnknownVerdictIsTakenFromItsExplanationAndStaysUnknownIfThatHasNoneOrIsRefused(
      @TempDir Path folder) throws IOException {
    List<Instance> expected =
        List.of(NEAR, unknown("busy"), unknown("open"), new Instance("late", "broken", "no reply"));
    List<HttpServer> stubs = new ArrayList<>();
    try (var cluster = new LocalServers(folder, Settings.DEFAULT)) {
      Deployment deployment = cluster.deployment();
      for (String name : List.of("a", deployment.seats(deployment.layout().hubOf(0)).getFirst())) {
        stubs.add(HttpServer.create(deployment.process(name).httpPort().resolve(), 0));
        stubs.getLast().createContext("/", FindLateVerdictTest::answer);
        stubs.getLast().start();
      }
      cluster.start("c");

      Await.until(
          "the late verdict is found",
          () -> {
            var answer = cluster.get("c", "/v1/instances?key=7&node=a");
            return answer.statusCode() == 200
                && ReportJson.read(answer.body(), Findings.class).events().stream()
                    .anyMatch(event -> event.instances().equals(expected));
          });
    } finally {
      stubs.forEach(stub -> stub.stop(0));
    }
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      Record answer = answerTo(exchange.getRequestURI().toString());
      byte[] body = (answer == null ? "{}" : ReportJson.write(answer)).getBytes(UTF_8);
      exchange.sendResponseHeaders(answer == null ? 429 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static @Nullable Record answerTo(String target) {
    return switch (target) {
      case Inquiry.Key.PATH -> new Search.Result(0, -1, List.of(new Search.Hit(5, 2, Map.of())));
      case Inquiry.Instances.PATH ->
          new Findings.Event(
              "a",
              5,
              2,
              Map.of(),
              List.of(NEAR, unknown("busy"), unknown("open"), unknown("late")));
      case "/v1/explain?rule=open&node=a&epoch=5&index=2" -> new Explained(5, 1, 0, null);
      case "/v1/explain?rule=late&node=a&epoch=5&index=2" ->
          new Explained(5, 1, 0, new Explanation.Logged("late", "broken", "no reply", null));
      default -> null;
    };
  }

  private static Instance unknown(String rule) {
    return new Instance(rule, "unknown", "not found");
  }

  /** The least that is read as an {@link Explanation}. */
  record Explained(
      long epoch, int version, long stepsLeftOut, Explanation.@Nullable Logged logged) {}
}
