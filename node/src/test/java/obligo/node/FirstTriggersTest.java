package obligo.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import obligo.control.Proposal;
import obligo.engine.rules.Plans;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.Rulebook;
import obligo.node.host.ControlReplica;
import obligo.sources.batches.RecordCounts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * One change declares an event and adds a rule that it triggers. The records have times well ahead,
 * as they have at a source with a long lateness, so all are in the rule's time.
 */
@Timeout(180)
class FirstTriggersTest {
  private static final String POSTS =
      "{'from': 'http', 'at': 'a', 'time': '/ts', 'unit': 'ms', 'lateness': '1s', 'writers': ['w']}";
  private static final String TOPIC =
      "{'from': 'kafka', 'at': 'a', 'topic': 'a', 'properties': 'k.properties', 'time': '/ts', 'unit': 'ms', 'lateness': '1s'}";
  private static final long AHEAD_MS = 30_000;

  @SuppressWarnings("NullAway.Init") // Each test starts one with its own sources.
  private LocalServers cluster;

  private String rules = LocalServers.RULES;

  private void start(Path folder, String source) throws IOException {
    cluster = LocalServers.withSources(folder, source);
    cluster.startAll();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void noPostIsPassedOverOnceTheChangeIsCommitted(@TempDir Path folder) throws IOException {
    start(folder, POSTS);
    sendFromTheMomentOfEachCommit(type -> post("a", type));
  }

  @Test
  void norIsAMessageOfATopic(@TempDir Path folder) throws IOException {
    start(folder, TOPIC);
    var topic = new FakeTopic(cluster);
    topic.feed("a", List.of("a"));
    sendFromTheMomentOfEachCommit(
        type -> {
          topic.add(record(type));
          topic.feed("a", List.of("a"));
        });
  }

  /** The successors lead sources of their own, and so have a word from before the promise. */
  @Test
  void aPromiseBindsTheNextLeaderUntilTheChangeIsDecided(@TempDir Path folder) throws IOException {
    start(folder, POSTS.replace("'a'", "'all'"));
    Rulebook.Version base = controlLog().state().rulebook().version(1);
    var files = List.of(new RuleFile("rules.obl", rules + " event refund()"));
    var change = Amendment.of(base.ruleSet(), files, base.ruleSet().topology());
    post("b", "noise");
    post("c", "noise");
    Supplier<Proposal> preparation =
        () -> {
          promiseThreeTypes();
          cluster.stop("a");
          Await.until(
              "a successor waits for the control log",
              () -> {
                HttpResponse<String> answer = answerTo("b", "a", "refund");
                assertThat(answer.statusCode()).as(answer.body()).isEqualTo(503);
                return answer.body().contains("declared");
              });
          return Plans.propose(base, change);
        };

    assertThat(controlLog().amendAfter(preparation, /* needsAddedEvents= */ true))
        .containsInstanceOf(Proposal.Enacted.class);
    assertThat(answerTo("b", "a", "refund").body()).contains("\"saved\":1");
  }

  @Test
  void aChangeThatFailsEndsThePromise(@TempDir Path folder) throws IOException {
    start(folder, POSTS);
    post("a", "noise");
    promiseThreeTypes();
    assertThat(answerTo("a", "a", "refund").body()).contains("\"passed_over\":1");
  }

  private void promiseThreeTypes() {
    var request =
        cluster
            .request("a", "/v1/inquiries/passed-over", cluster.token)
            .POST(BodyPublishers.ofString("{\"node\": \"a\", \"types\": 3}"));
    Await.until("a has promised", () -> cluster.send(request).statusCode() == 200);
  }

  private void sendFromTheMomentOfEachCommit(Consumer<String> send) {
    for (int round = 1; round <= 3; round++) {
      int base = round;
      String type = "added" + round;
      RecordCounts before = counts();
      var answer = applyRuleOn(type, base);
      long noise = sendNoiseUntil(() -> controlLog().state().rulebook().version() > base, send);
      send.accept(type);

      assertThat(answer.join().statusCode()).as(answer.join().body()).isEqualTo(200);
      assertThat(counts().passedOver()).isEqualTo(before.passedOver() + noise);
      assertThat(counts().saved()).isEqualTo(before.saved() + 1);
    }
  }

  /** So the process has a recent word of the control log. Returns how many records it has sent. */
  private static long sendNoiseUntil(BooleanSupplier isDone, Consumer<String> send) {
    long sent = 0;
    for (long dueNanos = System.nanoTime(); !isDone.getAsBoolean(); Thread.onSpinWait()) {
      if (System.nanoTime() >= dueNanos) {
        send.accept("noise");
        sent++;
        dueNanos += 500_000_000;
      }
    }
    return sent;
  }

  private CompletableFuture<HttpResponse<String>> applyRuleOn(String type, int base) {
    rules += " event %s() rule on_%<s on e: %<s at a expect reply at a".formatted(type);
    return CompletableFuture.supplyAsync(
        () -> NewFieldsTest.post(cluster, base, rules, "'a', 'b', 'c'", /* isDryRun= */ false),
        Thread::startVirtualThread);
  }

  private ControlReplica controlLog() {
    return cluster.server("log-0").host().controlLog().orElseThrow();
  }

  private RecordCounts counts() {
    Await.until("a reports", () -> cluster.status("a").nodes().getFirst().source() != null);
    return requireNonNull(cluster.status("a").nodes().getFirst().source()).records();
  }

  private void post(String node, String type) {
    Await.until("it is taken", () -> answerTo(node, node, type).statusCode() == 200);
  }

  private HttpResponse<String> answerTo(String process, String node, String type) {
    return cluster.send(
        cluster
            .request(process, "/v1/nodes/" + node + "/events?writer=w", cluster.token)
            .POST(BodyPublishers.ofString(record(type).replace('\'', '"'))));
  }

  private static String record(String type) {
    return "{'type': '%s', 'ts': %d}".formatted(type, System.currentTimeMillis() + AHEAD_MS);
  }
}
