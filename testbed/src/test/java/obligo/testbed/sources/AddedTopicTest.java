package obligo.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import obligo.cli.cluster.LocalCluster;
import obligo.cli.operate.RulesCommand;
import obligo.client.Operator;
import obligo.formats.Json;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Settings;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;
import obligo.node.report.RuleVersions;
import obligo.sources.SourceStatus;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** A cluster that has never read Kafka gains a node with a topic, whose records then change. */
@Timeout(300)
class AddedTopicTest {
  private static final String BY_ARRIVAL = "{'from': 'http', 'at': 'old', 'time': 'arrival'}";
  private static final String OF_A_TOPIC =
      ", {'from': 'kafka', 'at': 'web', 'topic': 'asks', 'properties': 'kafka.properties', 'time': '/ts', 'unit': 'ms', 'lateness': '0s', 'ticks': false,"
          + " 'events': [{'type': 'ask', 'when': {'/type': 'ask'}, 'fields': {'id': '/%s'}}]}";

  @TempDir Path folder;

  @Test
  void itIsReadFromThenOnAndANewMappingFreesItsHaltedPartition() throws Exception {
    write("'a', 'b', 'c'", "");
    var watching = Executors.newSingleThreadExecutor();
    try (var broker = new Broker(folder);
        var cluster =
            LocalCluster.start(
                WorkloadFolder.load(folder), folder.resolve("data"), Settings.DEFAULT, Set.of());
        Producer<String, String> producer = broker.producer(Map.of())) {
      var _ =
          watching.submit(
              () -> {
                cluster.watch(/* restart= */ true);
                return 0;
              });
      var operator = new Operator(cluster.connection().any());
      broker.create("asks", 1);
      Files.writeString(folder.resolve("kafka.properties"), broker.properties(Broker.PASSWORD));
      send(producer, "'type': 'ask', 'id': 9");

      write("'a', 'b', 'c', 'web'", OF_A_TOPIC.formatted("id"));
      assertThat(apply()).isZero();
      long startMs =
          100
              * ReportJson.read(operator.get("/v1/rules"), RuleVersions.class)
                  .versions()
                  .getLast()
                  .start();
      tickUntil(producer, () -> System.currentTimeMillis() > startMs);
      send(producer, "'type': 'ask', 'id': 1");
      tickUntil(producer, () -> !verdicts(operator).isEmpty());

      send(producer, "'type': 'ask', 'number': -2");
      tickUntil(producer, () -> operator.get("/v1/status").contains("has halted"));
      write("'a', 'b', 'c', 'web'", OF_A_TOPIC.formatted("number"));
      assertThat(apply()).isZero();
      cluster.children().getLast().process().destroyForcibly();
      send(producer, "'type': 'ask', 'number': 3");
      tickUntil(producer, () -> verdicts(operator).size() >= 3);

      assertThat(verdicts(operator)).containsExactly("met", "broken", "met");
      tickUntil(producer, () -> hasReadByTheNewMapping(operator));
    } finally {
      watching.shutdownNow();
    }
  }

  private static boolean hasReadByTheNewMapping(Operator operator) {
    SourceStatus source =
        ReportJson.read(operator.get("/v1/status"), ClusterStatus.class).nodes().getLast().source();
    return source != null && source.settingsVersion() == 3;
  }

  private void write(String nodes, String furtherSource) throws IOException {
    Files.writeString(
        folder.resolve("rules.obl"),
        "event ask(id: int) rule positive on q: ask at all expect q.id > 0");
    Files.writeString(
        folder.resolve("topology.json"),
        ("{'nodes': [" + nodes + "], 'groups': {'old': ['a', 'b', 'c']}}").replace('\'', '"'));
    Files.writeString(
        folder.resolve("sources.json"),
        ("{'sources': [" + BY_ARRIVAL + furtherSource + "]}").replace('\'', '"'));
  }

  private int apply() {
    return new CommandLine(new RulesCommand())
        .execute("apply", folder.toString(), "--data", folder + "/data");
  }

  private static void send(Producer<String, String> producer, String members) throws Exception {
    String record = "{%s, 'ts': %d}".formatted(members, System.currentTimeMillis());
    producer.send(new ProducerRecord<>("asks", record.replace('\'', '"'))).get();
  }

  private static void tickUntil(Producer<String, String> producer, BooleanSupplier isSo)
      throws Exception {
    while (!isSo.getAsBoolean()) {
      Thread.sleep(200);
      send(producer, "'type': 'tick'");
    }
  }

  private static List<String> verdicts(Operator operator) {
    return operator
        .get("/v1/verdicts")
        .lines()
        .map(line -> Json.parse(line).get("verdict").text())
        .toList();
  }
}
