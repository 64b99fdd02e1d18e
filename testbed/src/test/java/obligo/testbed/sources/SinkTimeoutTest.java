package obligo.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.cli.cluster.LocalCluster;
import obligo.formats.Json;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * A broker aborts a transaction that stays open for too long. Kafka 4.4 then answers its commit
 * with an {@code InvalidTxnStateException}, which is the end of that producer.
 */
@Timeout(300)
class SinkTimeoutTest {
  private static final String SOURCES =
      """
      {'sources': [{'from': 'kafka', 'at': 'a', 'topic': 'asks', 'properties': 'source.properties', 'time': '/ts', 'unit': 'ms', 'id': '/id', 'lateness': '1s'}],
       'sinks': [{'to': 'kafka', 'topic': 'verdicts', 'properties': 'sink.properties'}]}
      """;

  private final long bornMs = System.currentTimeMillis() / 1000 * 1000 - 3_600_000;

  @TempDir Path folder;

  @Test
  void verdictsWhoseTransactionTimedOutAreWrittenAgainAndComeOnce() throws Exception {
    Path release = folder.resolve("release");
    try (var broker =
            new Broker(
                folder, "transaction.abort.timed.out.transaction.cleanup.interval.ms=200\n");
        var cluster = start(broker, release)) {
      Process connector = cluster.processes().connector().orElseThrow();
      ask(broker, 1, 2, 10);
      while (broker.admin().listTransactions().all().get().stream()
          .noneMatch(it -> it.state() == TransactionState.COMPLETE_ABORT)) {
        Thread.sleep(50);
      }
      Files.createFile(release);
      ask(broker, 20);

      List<String> written = new ArrayList<>();
      while (!written.contains("10")) {
        assertThat(connector.isAlive()).as("the connector runs on").isTrue();
        Thread.sleep(50);
        written.clear();
        broker.read("verdicts", it -> written.add(Json.parse(it).get("trigger").get("id").text()));
      }
      assertThat(written).containsExactlyInAnyOrder("1", "2", "10");
    }
  }

  private LocalCluster start(Broker broker, Path release) throws Exception {
    broker.create("asks", 1);
    String access = broker.properties(Broker.PASSWORD);
    Files.writeString(folder.resolve("source.properties"), access);
    Files.writeString(
        folder.resolve("sink.properties"),
        "%stransaction.timeout.ms=5000%ninterceptor.classes=%s%n%s=%s%n"
            .formatted(access, LateCommits.class.getName(), LateCommits.UNTIL, release));
    Files.writeString(folder.resolve("sources.json"), SOURCES.replace('\'', '"'));
    Files.writeString(folder.resolve("topology.json"), "{\"nodes\": [\"a\"]}");
    Files.writeString(
        folder.resolve("rules.obl"),
        "event ask(id: text) event reply(id: text) rule r on q: ask at a expect reply(id == q.id) at here");
    var settings = Settings.DEFAULT.withTimetable(new Timetable(bornMs / 100, 0, true));
    return LocalCluster.start(
        WorkloadFolder.load(folder), folder.resolve("data"), settings, Set.of());
  }

  /** Each has its second for an id, and ends the epochs of those that are long before it. */
  private void ask(Broker broker, int... seconds) throws Exception {
    try (var producer = broker.producer(Map.of())) {
      for (int second : seconds) {
        String event =
            "{\"type\": \"ask\", \"id\": \"%d\", \"ts\": %d}"
                .formatted(second, bornMs + 1000L * second);
        producer.send(new ProducerRecord<>("asks", 0, bornMs, null, event)).get();
      }
    }
  }
}
