package obligo.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import obligo.testbed.conformance.SampledCluster;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Goes on from released clusters with both kinds of source and a sink, and from their brokers'
 * data. The records have fixed times, so the verdicts do not depend on the day of the test.
 */
@Timeout(400)
class StoredSourcesTest {
  private static final Instant START = Instant.parse("2026-01-01T00:00:00Z");

  @TempDir Path root;

  @Test
  @EnabledIfSystemProperty(named = SampledCluster.RELEASE, matches = ".+")
  void aReleaseReadsSourcesAndWritesASink() throws Exception {
    try (var broker = new Broker(root);
        var cluster = SampledCluster.ofRelease(root)) {
      keepForEver(broker);
      broker.create("bank", 1);
      cluster.write("topology.json", "{\"nodes\": [\"till\", \"bank\"]}");
      cluster.write("kafka.properties", broker.properties(Broker.PASSWORD));
      cluster.write(
          "rules.obl",
          """
          event sale(id: int)
          event paid(id: int)
          rule sale_paid on s: sale at till expect eventually[0,5m] paid(id == s.id) at bank
          """);
      cluster.write(
          "sources.json",
          """
          {"sources": [
             {"from": "http", "at": "till", "time": "/ts", "id": "/id", "lateness": "1s", "writers": ["w"]},
             {"from": "kafka", "at": "bank", "time": "/ts", "id": "/id", "lateness": "1s",
              "topic": "bank", "properties": "kafka.properties"}],
           "sinks": [{"to": "kafka", "topic": "verdicts", "properties": "kafka.properties"}]}
          """);
      cluster.place(
          "--first-epoch %s --machine m1,%2$s --machine m2,%2$s --machine m3,%2$s"
              .formatted(START, "east,127.0.0.1"));
      cluster.start("m1", "m2", "m3");
      for (int id = 1; id <= 4; id++) {
        post(cluster, record("sale", id, id));
      }
      post(cluster, record("heartbeat", 0, 90));
      // The last of these is saved, but its epoch is still open.
      produce(broker, record("paid", 1, 10), record("paid", 2, 90));
      awaitSink(broker, 1);
      cluster.killAfter(1);
      broker.kill();
      for (String folder : List.of("rules", "cluster/workload")) {
        Files.delete(root.resolve(folder).resolve("kafka.properties"));
      }
      cluster.save("sources");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "level-4/sources-old",
        "level-4/sources-new",
        "level-5/sources-old",
        "level-5/sources-new",
        "level-6/sources-old",
        "level-6/sources-new",
        "level-7/sources-old",
        "level-7/sources-new",
        "level-8/sources",
        "level-9/sources",
        "level-10/sources",
        "level-11/sources",
        "level-12/sources",
        "level-13/sources",
        "level-14/sources",
        "level-15/sources"
      })
  void sourcesAndASinkGoOnFromWhereAReleaseLeftThem(String sample, @TempDir Path kafka)
      throws Exception {
    try (var broker = new Broker(kafka);
        var cluster = SampledCluster.ofSample(sample, root)) {
      broker.kill();
      Files.move(kafka.resolve("broker/data"), kafka.resolve("unused"));
      Files.move(root.resolve("broker/data"), kafka.resolve("broker/data"));
      broker.start();
      Files.writeString(
          root.resolve("cluster/workload/kafka.properties"), broker.properties(Broker.PASSWORD));
      cluster.reopen();
      cluster.start("m1", "m2", "m3");
      // An id of the bank's is still known, since its epoch is open.
      if (sample.matches("level-[4-7]/.*")) {
        assertThatThrownBy(() -> tryANewField(cluster)).hasMessageContaining("still knows ids");
      } else {
        tryANewField(cluster);
      }
      produce(broker, record("paid", 3, 100), record("heartbeat", 0, 400));
      post(cluster, record("heartbeat", 0, 400));

      List<String> outcomes =
          List.of(
              "sale_paid 17672256010 0 met",
              "sale_paid 17672256020 0 met",
              "sale_paid 17672256030 0 met",
              "sale_paid 17672256040 0 broken");
      cluster.assertLogBecomes(outcomes);
      assertThat(awaitSink(broker, 4)).containsExactlyInAnyOrderElementsOf(outcomes);
    }
  }

  private static void tryANewField(SampledCluster cluster) throws Exception {
    cluster.post(
        "/v1/rules",
        """
        {"base": 1, "dry_run": true, "topology": {"nodes": ["till", "bank"]}, "files": [{"name": "rules.obl",
         "text": "event sale(id: int)\\nevent paid(id: int, fee: int?)\\nrule sale_paid on s: sale at till expect eventually[0,5m] paid(id == s.id) at bank"}]}
        """);
  }

  private static void keepForEver(Broker broker) throws Exception {
    var noLimit = new ConfigEntry("log.retention.ms", "-1");
    broker
        .admin()
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.BROKER, ""),
                List.of(new AlterConfigOp(noLimit, AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }

  private static List<String> awaitSink(Broker broker, int count) throws InterruptedException {
    for (; ; Thread.sleep(200)) {
      List<String> written = new ArrayList<>();
      broker.read("verdicts", line -> written.add(SampledCluster.outcome(line)));
      if (written.size() >= count) {
        return written;
      }
    }
  }

  private static void post(SampledCluster cluster, String record) throws Exception {
    cluster.post("/v1/nodes/till/events?writer=w", record);
  }

  private static void produce(Broker broker, String... records) throws Exception {
    try (var producer = broker.producer(Map.of())) {
      for (String record : records) {
        producer.send(new ProducerRecord<>("bank", record)).get();
      }
    }
  }

  private static String record(String type, int id, int second) {
    return "{\"type\": \"%s\", \"id\": %d, \"ts\": \"%s\"}"
        .formatted(type, id, START.plusSeconds(second));
  }
}
