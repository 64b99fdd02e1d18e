package obligo.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import obligo.formats.Cursor;
import obligo.formats.Json;
import obligo.language.Rules;
import obligo.model.Schema;
import obligo.model.Topology;
import obligo.sources.Topic;
import obligo.storage.state.ScratchMap;
import obligo.testbed.sources.Broker;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each run of a sink begins with nothing but what a real broker holds. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class SinkHistoryTest {
  private enum Start {
    PLAIN,
    WITHOUT_NAMES,
    AFTER_A_RESTORE
  }

  private Path folder;
  private Broker broker;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    this.folder = folder;
    broker = new Broker(folder);
    Files.writeString(
        folder.resolve("k.properties"),
        broker.properties(Broker.PASSWORD) + "max.block.ms=100000\n");
  }

  @AfterAll
  void stop() {
    broker.close();
  }

  @Test
  void aSinkGoesOnThoughItsTopicHasDroppedVerdictsFromAfterTheBackup() throws Exception {
    WrittenTopic topic = create("dropped");
    run(topic, Start.PLAIN, "0 x");
    dropAll(topic);
    run(topic, Start.AFTER_A_RESTORE, "0 x", "1 y");
    assertThat(triggersIn(topic)).containsExactly("y");
  }

  @Test
  void verdictsWhoseNamesWereNotKeptAreReadFromTheTopicOrElseStopTheSink() throws Exception {
    WrittenTopic topic = create("unnamed");
    run(topic, Start.PLAIN);
    run(topic, Start.WITHOUT_NAMES, "0 x");
    run(topic, Start.AFTER_A_RESTORE, "0 x", "1 y");
    assertThat(triggersIn(topic)).containsExactly("x", "y");

    dropAll(topic);
    assertThatThrownBy(() -> run(topic, Start.AFTER_A_RESTORE))
        .hasMessageContaining("the topic no longer has all that it got since the backup");
  }

  @Test
  void aVerdictStandsForOnlyOneMovedEventThoughTheSinkRestarts() throws Exception {
    WrittenTopic topic = create("moved");
    run(topic, Start.PLAIN, "2 x");
    run(topic, Start.AFTER_A_RESTORE, "0 x");
    assertThat(triggersIn(topic)).containsExactly("x");
    run(topic, Start.PLAIN, "1 x");
    assertThat(triggersIn(topic)).containsExactly("x", "x");
  }

  private WrittenTopic create(String name) throws Exception {
    var topic =
        new WrittenTopic(
            new Clients(new Topic(name, "k.properties"), folder), broker.admin(), name);
    assertThat(NamesTopic.beside(topic)).isPresent();
    broker.create(name, 1);
    broker.create(SinkHistory.nameFor(name), 1);
    return topic;
  }

  /** The backup is from before the topic's first verdict. Each has an index and an id. */
  private void run(WrittenTopic topic, Start start, String... verdicts) throws Exception {
    try (var scratch = new ScratchMap(folder.resolve("scratch"));
        var producer = topic.clients().producer(List.of())) {
      producer.initTransactions();
      var rules = Rules.compile("event ask(id: text)", new Topology(List.of("t"), Map.of()));
      Schema events = rules.schema();
      Set<String> nodes = Set.of("t");
      var history =
          new SinkHistory(
              topic,
              start == Start.WITHOUT_NAMES ? Optional.empty() : NamesTopic.beside(topic),
              new SinkHistory.Origin("lineage", "first", 1, nodes, nodes, List.of(), events),
              new Instances(
                  scratch,
                  new ResealedEpochs(nodes, nodes, () -> ""),
                  new RuleBases(_ -> rules, () -> 1),
                  events),
              producer);
      Cursor ofTheBackup = Cursor.notBegun(1);
      history.mark(topic.ends().getFirst() == 0 ? ofTheBackup : Cursor.notBegun(2));
      if (start == Start.AFTER_A_RESTORE) {
        assertThat(history.rewind(ofTheBackup::equals)).contains(ofTheBackup);
      }
      producer.beginTransaction();
      for (String each : verdicts) {
        history.write(
            "{'rule':'r','node':'t','version':1,'epoch':4,'index':%s,'verdict':'broken','trigger':{'id':'%s'}}"
                .formatted((Object[]) each.split(" ", -1))
                .replace('\'', '"')
                .getBytes(UTF_8));
      }
      history.commit();
    }
  }

  private void dropAll(WrittenTopic topic) throws Exception {
    var all = Map.of(new TopicPartition(topic.name(), 0), RecordsToDelete.beforeOffset(-1));
    broker.admin().deleteRecords(all).all().get();
  }

  private static List<String> triggersIn(WrittenTopic topic) throws InterruptedException {
    List<String> ids = new ArrayList<>();
    topic.read(
        0,
        topic.firsts().getFirst(),
        topic.ends().getFirst(),
        it -> ids.add(Json.parse(new String(it.value(), UTF_8)).get("trigger").get("id").text()));
    return ids;
  }
}
