package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class PassedOverTriggersTest {
  private static final String SOURCE =
      "{'from': 'http', 'at': 'a', 'time': '/ts', 'lateness': '200ms', 'writers': ['w'], 'retry': '500ms'}";

  @Test
  void aRuleDoesNotStartAmongEpochsWhoseTriggersWerePassedOver(@TempDir Path folder)
      throws IOException {
    try (var cluster = LocalServers.withSources(folder, SOURCE).startAll()) {
      Await.until("a takes it", () -> post(cluster, "refund"));
      cluster.awaitInStatus("\"passed_over\":1");

      assertThat(tryRuleOn("refund", cluster).body()).contains("would lack instances");
      assertThat(tryRuleOn("grant", cluster).statusCode()).isEqualTo(200);
      Await.until(
          "it is taken once that time is sealed",
          () -> post(cluster, "tick") && tryRuleOn("refund", cluster).statusCode() == 200);
    }
  }

  @Test
  void anEventIsSavedOnceItsDeclarationHasBeenAnswered(@TempDir Path folder) throws IOException {
    try (var cluster = LocalServers.withSources(folder, SOURCE).startAll()) {
      String rules = LocalServers.RULES;
      for (int base = 1; base <= 2; base++) {
        Await.until("a has just asked what is declared", () -> post(cluster, "tick"));
        rules += " event added%d()".formatted(base);
        var answer =
            NewFieldsTest.post(cluster, base, rules, "'a', 'b', 'c'", /* isDryRun= */ false);

        assertThat(answer.statusCode()).isEqualTo(200);
        assertThat(answerTo(cluster, "added" + base).body()).doesNotContain("\"passed_over\":1");
      }
    }
  }

  private static boolean post(LocalServers cluster, String type) {
    return answerTo(cluster, type).statusCode() == 200;
  }

  private static HttpResponse<String> answerTo(LocalServers cluster, String type) {
    String line = "{\"type\": \"%s\", \"ts\": \"%s\"}".formatted(type, Instant.now());
    var request = cluster.request("a", "/v1/nodes/a/events?writer=w", cluster.token);
    return cluster.send(request.POST(BodyPublishers.ofString(line)));
  }

  private static HttpResponse<String> tryRuleOn(String type, LocalServers cluster) {
    String rules =
        LocalServers.RULES
            + " event %s() rule added on e: %<s at a expect reply at a".formatted(type);
    return NewFieldsTest.post(cluster, 1, rules, "'a', 'b', 'c'", /* isDryRun= */ true);
  }
}
