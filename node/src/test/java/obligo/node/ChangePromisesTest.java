package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import obligo.formats.Json;
import obligo.node.deployment.Settings;
import obligo.node.host.ControlReplica;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What journals hold back between their promise to a change of the rules and its outcome. */
@Timeout(180)
class ChangePromisesTest {
  private static final String SOURCE =
      "{'from': 'http', 'at': 'a', 'time': '/ts', 'lateness': '1s', 'retry': '200ms', 'writers': ['w'], %s}";
  private static final String RESTATING = "'states': 'reset'";
  private static final List<String> LOG = List.of("log-0", "log-1", "log-2");

  @TempDir Path folder;

  @SuppressWarnings("NullAway.Init") // Each test starts one with its own sources.
  private LocalServers cluster;

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void noLeaderSavesALedgersRestatementUntilTheChangeIsDecided() throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT).startAll();
    String restatement = "{'node':'a','epoch':10,'restate':true}";
    assertThat(cluster.postToLeader("{'node':'a','epoch':0,'through':8}").statusCode())
        .isEqualTo(200);

    duringAChangeThatFails(
        cluster,
        () -> {
          assertThat(promise(false)).isEqualTo(9);
          assertThat(cluster.postToLeader("{'node':'a','epoch':9}").statusCode()).isEqualTo(200);
          awaitRefusal("must wait", () -> cluster.post("a", restatement));
          cluster.stop("a");
          Await.until(
              "a successor refuses it",
              () ->
                  List.of("b", "c").stream()
                      .anyMatch(it -> refuses("must wait", cluster.post(it, restatement))));
        });

    assertThat(cluster.postToLeader(restatement).statusCode()).isEqualTo(200);
  }

  @Test
  void norDoesASource() throws IOException {
    start(SOURCE.formatted(RESTATING));
    Instant ahead = Instant.now().plusSeconds(30);
    Await.until("a saves", () -> post("'type': 'reset'", ahead).statusCode() == 200);

    duringAChangeThatFails(
        cluster,
        () -> {
          assertThat(promise(false)).isEqualTo(ahead.toEpochMilli() / 100 + 1);
          awaitRefusal("must wait", () -> post("'type': 'reset'"));
          assertThat(post("'type': 'ask', 'id': 1").body()).contains("\"saved\":1");
        });

    Await.until("it is saved", () -> post("'type': 'reset'").statusCode() == 200);
  }

  @Test
  void aRestatementWaitsInItsTopic() throws IOException {
    start(
        "{'from': 'kafka', 'at': 'a', 'topic': 'a', 'properties': 'k.properties', 'time': '/ts', 'lateness': '1s', %s}"
            .formatted(RESTATING));
    var topic = new FakeTopic(cluster);
    topic.add("{'type': 'ask', 'id': 1, 'ts': '%s'}".formatted(Instant.now()));
    feedUntilItHasRead(topic, 1);

    duringAChangeThatFails(
        cluster,
        () -> {
          var _ = promise(false);
          topic.add("{'type': 'reset', 'ts': '%s'}".formatted(Instant.now()));
          topic.feed("a", List.of("a"));
          assertThat(messagesRead()).isEqualTo(1);
        });

    feedUntilItHasRead(topic, 2);
  }

  @Test
  void aRefusedRestatementThatIsSentAgainDoesNotTurnANewStateOff() throws IOException {
    cluster = new LocalServers(folder, Settings.DEFAULT, "event ask()").startAll();
    String restatement = "{'node':'a','epoch':3000,'restate':true}";
    NewStatesTest.save(cluster, "{'node':'a','epoch':0,'through':2999}");

    duringAChangeThatFails(
        cluster,
        () -> {
          assertThat(promise(false)).isEqualTo(3000);
          awaitRefusal("must wait", () -> cluster.post("a", restatement));
          assertThat(NewStatesTest.apply(cluster)).isLessThan(3000);
        });
    NewStatesTest.save(cluster, restatement);

    NewStatesTest.save(cluster, "{'node':'b','epoch':0,'through':3001}");
    NewStatesTest.save(cluster, "{'node':'c','epoch':0,'through':3001}");
    NewStatesTest.save(cluster, "{'node':'a','epoch':3001,'events':[{'type':'ask'}]}");
    Await.until("it is judged", () -> !NewStatesTest.verdicts(cluster).isEmpty());
    assertThat(NewStatesTest.verdicts(cluster))
        .as("the verdict on the new state")
        .containsExactly("a undecided");
  }

  @Test
  void noRecordIsReadByTheOldSettingsOnceTheChangeIsCommitted() throws IOException {
    String source = SOURCE.formatted("'events': [{'type': 'ask', 'when': {'/form': %d}}]");
    start(source.formatted(0));
    for (int round = 1; round <= 3; round++) {
      int base = round;
      Await.until("a saves", () -> post("'id': 1, 'form': " + (base - 1)).statusCode() == 200);
      var change =
          CompletableFuture.runAsync(
              () ->
                  Await.until(
                      "it is made",
                      () ->
                          ChangedSourcesTest.apply(
                                      cluster, base, LocalServers.RULES, source.formatted(base))
                                  .statusCode()
                              == 200),
              Thread::startVirtualThread);
      while (controlLog(cluster).state().rulebook().version() == base && !change.isDone()) {
        Thread.onSpinWait();
      }

      Await.until(
          "the new form is taken",
          () -> {
            HttpResponse<String> answer = post("'id': 1, 'form': " + base);
            assertThat(answer.body()).doesNotContain("\"passed_over\":1");
            return answer.body().contains("\"saved\":1");
          });
      change.join();
    }
  }

  /** A cluster that is restored from a backup of that moment starts in the same way. */
  @Test
  void aPromiseOutlastsARestartAndEndsOnceTheControlLogIsBack() throws IOException {
    start(SOURCE.formatted(RESTATING));
    Await.until("a saves", () -> post("'type': 'ask', 'id': 1").statusCode() == 200);

    duringAChangeThatFails(
        cluster,
        () -> {
          var _ = promise(true);
          awaitRefusal("is being changed", () -> post("'type': 'ask', 'id': 2"));
          cluster.stopAtOnce(LOG);
        });
    cluster.stop("a");
    cluster.start("a");
    Await.until("a leads", () -> cluster.get("a", "/v1/nodes/a/position").statusCode() == 200);
    awaitRefusal("is being changed", () -> post("'type': 'ask', 'id': 2"));

    cluster.stopAtOnce(List.of("a", "b", "c"));
    cluster.startAll();
    Await.until("a saves again", () -> post("'type': 'ask', 'id': 2").statusCode() == 200);
    Await.until("the promise has ended", () -> post("'type': 'reset'").statusCode() == 200);
  }

  private void start(String source) throws IOException {
    cluster = LocalServers.withSources(folder, source);
    cluster.startAll();
  }

  /** No journal can end a promise meanwhile, not even one to another change that is made. */
  static void duringAChangeThatFails(LocalServers cluster, Runnable preparation) {
    assertThatThrownBy(
            () ->
                controlLog(cluster)
                    .amendAfter(
                        () -> {
                          preparation.run();
                          throw new CancellationException();
                        },
                        /* needsAddedEvents= */ false))
        .isInstanceOf(CancellationException.class);
  }

  private long promise(boolean changesItsSource) {
    String question = "{\"node\": \"a\", \"changes_its_source\": %s}".formatted(changesItsSource);
    var request =
        cluster
            .request("a", "/v1/inquiries/promise", cluster.token)
            .POST(BodyPublishers.ofString(question));
    HttpResponse<String> answer = cluster.send(request);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return Json.parse(answer.body()).get("first_unbegun").integer();
  }

  private static void awaitRefusal(String words, Supplier<HttpResponse<String>> request) {
    Await.until("it says: " + words, () -> refuses(words, request.get()));
  }

  private static boolean refuses(String words, HttpResponse<String> answer) {
    assertThat(answer.statusCode()).as(answer.body()).isIn(307, 503);
    return answer.body().contains(words);
  }

  private void feedUntilItHasRead(FakeTopic topic, long messages) {
    Await.until(
        "the topic is read",
        () -> {
          topic.feed("a", List.of("a"));
          return messagesRead() == messages;
        });
  }

  private long messagesRead() {
    var source = cluster.server("a").host().journal(0).orElseThrow().source().orElseThrow();
    return source.change((_, _) -> {}).stream()
        .flatMap(position -> position.partitions().stream())
        .mapToLong(partition -> partition.offset())
        .sum();
  }

  private static ControlReplica controlLog(LocalServers cluster) {
    return cluster.server("log-0").host().controlLog().orElseThrow();
  }

  private HttpResponse<String> post(String members) {
    return post(members, Instant.now());
  }

  private HttpResponse<String> post(String members, Instant time) {
    String record = "{%s, 'ts': '%s'}".formatted(members, time).replace('\'', '"');
    return cluster.send(
        cluster
            .request("a", "/v1/nodes/a/events?writer=w", cluster.token)
            .POST(BodyPublishers.ofString(record)));
  }
}
