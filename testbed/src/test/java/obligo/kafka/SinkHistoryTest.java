package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.formats.Cursor;
import obligo.golden.KnownBug;
import obligo.model.Schema;
import obligo.sources.Topic;
import obligo.storage.state.ScratchMap;
import obligo.testbed.sources.Broker;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class SinkHistoryTest {
  @Test
  @KnownBug(value = "restore", fails = "the topic no longer has all that it got since the backup")
  void aSinkGoesOnThoughItsTopicHasDroppedVerdictsFromAfterTheBackup(@TempDir Path folder)
      throws Exception {
    try (var broker = new Broker(folder);
        var scratch = new ScratchMap(folder.resolve("scratch"))) {
      Files.writeString(
          folder.resolve("k.properties"),
          broker.properties(Broker.PASSWORD) + "max.block.ms=100000\n");
      broker.create("out", 1);
      broker.create(SinkHistory.nameFor("out"), 1);
      var clients = new Clients(new Topic("out", "k.properties"), folder);
      try (var sink = clients.producer(List.of());
          var plain = broker.producer(Map.of())) {
        sink.initTransactions();
        var events = new Schema(List.of());
        var history =
            new SinkHistory(
                new WrittenTopic(clients, broker.admin(), "out"),
                new SinkHistory.Origin("lineage", "first", 1, Set.of(), List.of(), events),
                new Instances(scratch, new ResealedEpochs(Set.of(), () -> ""), events),
                sink);
        history.mark(Cursor.notBegun(1));
        plain.send(new ProducerRecord<>("out", "a verdict")).get();
        broker
            .admin()
            .deleteRecords(Map.of(new TopicPartition("out", 0), RecordsToDelete.beforeOffset(1)))
            .all()
            .get();

        assertThatCode(() -> history.rewind(_ -> true)).doesNotThrowAnyException();
      }
    }
  }
}
