package obligo.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import obligo.formats.Json;
import obligo.node.deployment.AppliedRules;
import obligo.sources.SourceStatus;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ChangedSourcesTest {
  private static final String SOURCE =
      "{'from': 'http', 'at': 'a', 'time': '/ts', 'id': ['/id'], 'lateness': '0s', 'retry': '200ms', 'writers': ['w']}";
  private static final String RESTATING = SOURCE.replace("'/ts'", "'/at', 'states': 'reset'");
  private static final String WITH_A_STATE =
      LocalServers.RULES + "state open(id) from ask to reply";
  private static final List<String> LOG = List.of("log-0", "log-1", "log-2");

  @TempDir Path folder;

  @Test
  void aChangeLeavesAGapAndNoLeaderEverGoesBackToTheOldSettings() throws IOException {
    try (var cluster = LocalServers.withSources(folder, SOURCE).startAll()) {
      Await.until("a saves", () -> ask(cluster, "ts", 1).statusCode() == 200);
      Instant open = Instant.now();

      assertThat(apply(cluster, 1, LocalServers.RULES, RESTATING).body())
          .contains("\"members\":[\"states\",\"time\"],\"gap\":true");
      Await.until("a has gone over", () -> isAt(cluster, 2));
      assertThat(ask(cluster, "ts", 2).statusCode()).isEqualTo(400);
      assertThat(ask(cluster, "at", 1).body()).contains("\"repeated\":1");
      Await.until(
          "the open epochs are a gap",
          () -> ask(cluster, "at", 1).statusCode() == 200 && hasLost(cluster, open));
      assertThat(apply(cluster, 2, WITH_A_STATE, RESTATING).body())
          .contains("the source of a restates");

      Path copy = Path.of(cluster.deployment().process("a").data(), AppliedRules.FILE);
      Await.until("a keeps a copy", () -> Files.exists(copy));
      cluster.stopAtOnce(LOG);
      cluster.stop("a");
      start(cluster);
      Await.until("a saves without the log", () -> ask(cluster, "at", 3).statusCode() == 200);

      cluster.stop("a");
      Files.delete(copy);
      start(cluster);
      Await.until("a waits", () -> ask(cluster, "ts", 4).body().contains("has yet to hear how"));
      assertThat(ask(cluster, "at", 4).statusCode()).isEqualTo(503);

      LOG.forEach(cluster::start);
      Await.until("a has heard", () -> ask(cluster, "at", 4).body().contains("\"saved\":1"));
    }
  }

  /** It would note a history that no other process has, and they would take that for a restore. */
  @Test
  void aChangedSourceWaitsUntilItsProcessHasSeenTheControlLog() throws IOException {
    try (var cluster = LocalServers.withSources(folder, SOURCE).startAll()) {
      assertThat(apply(cluster, 1, LocalServers.RULES, RESTATING).statusCode()).isEqualTo(200);
      Await.until("a saves", () -> ask(cluster, "at", 1).statusCode() == 200);
      Path data = Path.of(cluster.deployment().process("a").data());
      Await.until("a keeps a copy", () -> Files.exists(data.resolve(AppliedRules.FILE)));
      cluster.stopAtOnce(LOG);
      cluster.stop("a");
      Files.delete(data.resolve("control-position"));
      start(cluster);

      Await.until(
          "a says why it waits",
          () -> {
            HttpResponse<String> answer = ask(cluster, "at", 2);
            assertThat(answer.statusCode()).isEqualTo(503);
            return answer.body().contains("has yet to hear how");
          });
      assertThat(ask(cluster, "ts", 2).statusCode()).isEqualTo(503);

      LOG.forEach(cluster::start);
      Await.until("a has heard", () -> ask(cluster, "at", 2).body().contains("\"saved\":1"));
    }
  }

  @Test
  void aRuleMayNotLookBackToBeforeItsEventWasMapped() throws IOException {
    String mapped = SOURCE.replace("'/ts'", "'/ts', 'events': [{'type': 'ask'}%s]");
    String both = mapped.formatted(", {'type': 'reply'}");
    String rule = LocalServers.RULES + "rule r on q: ask at a expect %s reply at %s";
    try (var cluster = LocalServers.withSources(folder, mapped.formatted("")).startAll()) {
      assertThat(apply(cluster, 1, rule.formatted("once[0,1m]", "a"), both).body())
          .contains("had no entry for it");
      assertThat(apply(cluster, 1, rule.formatted("once[0,1m]", "b"), both).statusCode())
          .isEqualTo(200);
      assertThat(apply(cluster, 2, rule.formatted("once[0,1m]", "a"), both).body())
          .contains("had no entry for it");
      Await.until(
          "a rule that looks ahead is taken",
          () ->
              apply(cluster, 2, rule.formatted("eventually[0,1h]", "a"), both).statusCode() == 200);
    }
  }

  @Test
  void aRuleWaitsForTheNodeThatHasNotHeardOfItsEventsEntry() throws IOException {
    String mapped = SOURCE.replace("'/ts'", "'/ts', 'events': [{'type': 'ask'}%s]");
    String both = mapped.formatted(", {'type': 'reply'}");
    String reading = LocalServers.RULES + "rule r on q: ask at b expect reply at a";
    String triggered = LocalServers.RULES + "rule r on q: reply at a expect ask at b";
    List<String> nodes = List.of("a", "b", "c");
    try (var cluster = LocalServers.withSources(folder, mapped.formatted("")).startAll()) {
      for (String rules : List.of(reading, triggered)) {
        assertThat(apply(cluster, 1, rules, both).body()).contains("Apply the source first");
      }
      cluster.stopAtOnce(nodes);
      assertThat(apply(cluster, 1, LocalServers.RULES, both).body()).contains("a does not answer");

      nodes.forEach(cluster::start);
      ChangePromisesTest.duringAChangeThatFails(
          cluster,
          () -> {
            Await.until(
                "the source is changed",
                () -> apply(cluster, 1, LocalServers.RULES, both).statusCode() == 200);
            assertThat(isAt(cluster, 2)).as("a has gone over").isFalse();
            cluster.stopAtOnce(nodes);
          });
      assertThat(apply(cluster, 2, reading, both).body())
          .contains("not said that it has gone over");

      nodes.forEach(cluster::start);
      Await.until("a has gone over", () -> isAt(cluster, 2));
      Await.until("the rule is taken", () -> apply(cluster, 2, reading, both).statusCode() == 200);
    }
  }

  private static void start(LocalServers cluster) {
    cluster.start("a");
    Await.until("a leads", () -> cluster.get("a", "/v1/nodes/a/position").statusCode() == 200);
  }

  private static boolean isAt(LocalServers cluster, int version) {
    SourceStatus source = cluster.status("a").nodes().getFirst().source();
    return source != null && source.settingsVersion() == version;
  }

  private static boolean hasLost(LocalServers cluster, Instant time) {
    SourceStatus source = cluster.status("a").nodes().getFirst().source();
    return source != null
        && source.lost().stream().anyMatch(it -> it.untilMs() >= time.toEpochMilli());
  }

  static HttpResponse<String> apply(LocalServers cluster, int base, String rules, String source) {
    String body =
        Json.write(
            out -> {
              out.writeStartObject().writeNumberProperty("base", base);
              out.writeName("topology").writeRawValue("{\"nodes\": [\"a\", \"b\", \"c\"]}");
              out.writeStringProperty(
                  "sources", "{\"sources\": [" + source.replace('\'', '"') + "]}");
              out.writeArrayPropertyStart("files").writeStartObject();
              out.writeStringProperty("name", "rules.obl").writeStringProperty("text", rules);
              out.writeEndObject().writeEndArray().writeEndObject();
            });
    return cluster.send(
        cluster.request("log-0", "/v1/rules", cluster.token).POST(BodyPublishers.ofString(body)));
  }

  private static HttpResponse<String> ask(LocalServers cluster, String timeMember, int id) {
    String record =
        "{'type': 'ask', 'id': %d, '%s': '%s'}".formatted(id, timeMember, Instant.now());
    return post(cluster, "/v1/nodes/a/events?writer=w", record.replace('\'', '"'));
  }

  private static HttpResponse<String> post(LocalServers cluster, String path, String body) {
    return cluster.send(
        cluster.request("a", path, cluster.token).POST(BodyPublishers.ofString(body)));
  }
}
