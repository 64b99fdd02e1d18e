package obligo.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import obligo.formats.Cursor;
import obligo.formats.Json;
import obligo.golden.KnownBug;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Schema;
import obligo.model.Topology;
import obligo.sources.settings.Topic;
import obligo.storage.state.ScratchMap;
import obligo.testbed.sources.Broker;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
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
  private static final String RIGHTS =
      """
      authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
      super.users=User:ANONYMOUS
      allow.everyone.if.no.acl.found=true
      """;

  private static final int MARKER_BYTES = 78;

  private enum Start {
    PLAIN,
    WITHOUT_NAMES,
    WITHOUT_A_CURSOR,
    AFTER_A_RESTORE
  }

  private Path folder;
  private Broker broker;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    this.folder = folder;
    broker = new Broker(folder, RIGHTS);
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
    run(topic, Start.PLAIN, broken(0, "x"));
    dropAll(topic);
    run(topic, Start.AFTER_A_RESTORE, broken(0, "x"), broken(1, "y"));
    assertThat(triggersIn(topic)).containsExactly("y");
  }

  @Test
  void verdictsWhoseNamesWereNotKeptAreReadFromTheTopicOrElseStopTheSink() throws Exception {
    WrittenTopic topic = create("unnamed");
    run(topic, Start.PLAIN);
    run(topic, Start.WITHOUT_NAMES, broken(0, "x"));
    run(topic, Start.AFTER_A_RESTORE, broken(0, "x"), broken(1, "y"));
    assertThat(triggersIn(topic)).containsExactly("x", "y");

    dropAll(topic);
    assertThatThrownBy(() -> run(topic, Start.AFTER_A_RESTORE))
        .hasMessageContaining("the topic no longer has all that it got since the backup");
  }

  @Test
  void aVerdictStandsForOnlyOneMovedEventThoughTheSinkRestarts() throws Exception {
    WrittenTopic topic = create("moved");
    run(topic, Start.PLAIN, broken(2, "x"));
    run(topic, Start.AFTER_A_RESTORE, broken(0, "x"));
    assertThat(triggersIn(topic)).containsExactly("x");
    run(topic, Start.PLAIN, broken(1, "x"));
    assertThat(triggersIn(topic)).containsExactly("x", "x");
  }

  @Test
  void aVerdictWhoseEventMayHaveBeenMetAtAnotherIndexSaysSo() throws Exception {
    WrittenTopic topic = create("marked");
    run(topic, Start.PLAIN, "'version':1,'index':1,'verdict':'met'");
    assertThat(topic.lastMessages()).singleElement().matches(it -> !mayRepeat(it));
    run(topic, Start.AFTER_A_RESTORE, broken(0, "x"));
    assertThat(topic.lastMessages()).singleElement().matches(SinkHistoryTest::mayRepeat);
  }

  private static boolean mayRepeat(ConsumerRecord<byte[], byte[]> message) {
    return message.headers().lastHeader(SinkHistory.MAY_REPEAT) != null;
  }

  @Test
  void aRuleThatARestoreHasUndoneGivesAMetInstanceNoSecondVerdict() throws Exception {
    WrittenTopic topic = create("undone");
    run(topic, Start.PLAIN, "'version':2,'index':0,'verdict':'met'");
    dropAll(topic);
    run(topic, Start.AFTER_A_RESTORE, broken(0, "x"), broken(1, "y"));
    assertThat(triggersIn(topic)).containsExactly("y");
  }

  @Test
  void aSinkThatBeginsAgainLeavesNothingOutForAnEarlierRestore() throws Exception {
    WrittenTopic topic = create("anew");
    run(topic, Start.PLAIN, broken(0, "x"), broken(1, "y"));
    run(topic, Start.AFTER_A_RESTORE, broken(0, "x"), broken(1, "y"));
    dropAll(topic);
    run(topic, Start.WITHOUT_A_CURSOR, broken(0, "x"));
    run(topic, Start.PLAIN, broken(1, "y"));
    assertThat(triggersIn(topic)).containsExactly("x", "y");
  }

  @Test
  void aCursorOutlastsTheMessagesOfItsTopicButNotItsDeletion() throws Exception {
    WrittenTopic topic = create("emptied");
    assertThat(goOn(topic, Cursor.notBegun(2))).isEmpty();
    assertThat(goOn(topic, Cursor.notBegun(3))).contains(Cursor.notBegun(2));

    awaitTheMarkersOf("obligo-emptied");
    broker.kill();
    for (String lost : List.of("emptied.cursor-0", "emptied.history-0")) {
      Files.move(folder.resolve("broker/data").resolve(lost), folder.resolve(lost));
    }
    broker.start();
    assertThat(goOn(topic, Cursor.notBegun(4))).contains(Cursor.notBegun(3));
    assertThat(goOn(topic, Cursor.notBegun(5))).contains(Cursor.notBegun(4));

    broker.admin().deleteTopics(List.of("emptied.cursor")).all().get();
    while (broker.admin().listTopics().names().get().contains("emptied.cursor")) {
      Thread.sleep(20);
    }
    assertThat(goOn(topic, Cursor.notBegun(6))).isEmpty();
  }

  /** The broker's kill is made to leave out the marker that ends the transaction. */
  @Test
  @KnownBug(value = "hanging-transaction", fails = "hanging cannot be read to its end")
  void aSinkGoesOnThoughKafkaHasLeftItsLastTransactionHanging() throws Exception {
    WrittenTopic topic = create("hanging");
    var _ = goOn(topic, Cursor.notBegun(2));
    awaitTheMarkersOf("obligo-hanging");

    broker.kill();
    Path segment = folder.resolve("broker/data/hanging-0/%020d.log".formatted(0));
    try (var file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.truncate(file.size() - MARKER_BYTES);
    }
    broker.start();

    assertThatCode(() -> goOn(topic, Cursor.notBegun(3))).doesNotThrowAnyException();
    assertThat(triggersIn(topic)).containsExactly("x", "x");
  }

  @Test
  void aRunningSinkCommitsNoCursorToATopicThatWasMadeAgainForIt() throws Exception {
    WrittenTopic topic = create("again");
    var _ = goOn(topic, Cursor.notBegun(2));
    try (var producer = topic.clients().producer(List.of())) {
      var cursors = new CursorTopic(new SinkTopics(topic));
      producer.initTransactions();
      broker.admin().deleteTopics(List.of("again.cursor")).all().get();
      broker.create("again.cursor", 1);
      producer.beginTransaction();
      assertThatThrownBy(() -> cursors.send(cursors.stamp(Cursor.notBegun(3)), producer))
          .hasMessageContaining("again.cursor has been deleted");
    }
    assertThat(goOn(topic, Cursor.notBegun(4))).isEmpty();
  }

  @Test
  void aSinkKnowsItsNewTopicsThoughItMayNotSeeTheirSettings() throws Exception {
    var its = new ResourcePattern(ResourceType.TOPIC, "bare", PatternType.PREFIXED);
    var rights =
        Stream.of(AclOperation.CREATE, AclOperation.READ, AclOperation.WRITE)
            .map(it -> new AccessControlEntry("User:obligo", "*", it, AclPermissionType.ALLOW))
            .map(it -> new AclBinding(its, it));
    broker.admin().createAcls(rights.toList()).all().get();
    var clients = new Clients(new Topic("bare", "k.properties"), folder);
    try (var admin = clients.admin()) {
      var topics = new SinkTopics(new WrittenTopic(clients, admin, "bare"));
      SinkTopics.Made made = topics.compacted("bare.cursor");
      assertThat(made.isNew()).isTrue();
      assertThat(topics.compacted("bare.cursor").id()).isEqualTo(made.id());
      assertThat(NamesTopic.among(topics)).isPresent();
    }
  }

  private static String broken(int index, String id) {
    return "'version':1,'index':%d,'verdict':'broken','trigger':{'id':'%s'}".formatted(index, id);
  }

  private WrittenTopic create(String name) throws Exception {
    var topic =
        new WrittenTopic(
            new Clients(new Topic(name, "k.properties"), folder), broker.admin(), name);
    var topics = new SinkTopics(topic);
    assertThat(NamesTopic.among(topics)).isPresent();
    var _ = topics.compacted(SinkHistory.nameFor(name));
    return topic;
  }

  /** The backup is from before the topic's first verdict. */
  private void run(WrittenTopic topic, Start start, String... verdicts) throws Exception {
    try (var scratch = new ScratchMap(folder.resolve("scratch"));
        var producer = topic.clients().producer(List.of())) {
      producer.initTransactions();
      SinkHistory history = history(topic, start, producer, scratch);
      if (start == Start.WITHOUT_A_CURSOR) {
        history.beginAgain();
      }
      Cursor ofTheBackup = Cursor.notBegun(1);
      var stamp = new CursorStamp(1, "id", Cursor.notBegun(topic.ends().getFirst() == 0 ? 1 : 2));
      history.mark(stamp);
      if (start == Start.AFTER_A_RESTORE) {
        assertThat(history.rewind(ofTheBackup::equals)).contains(ofTheBackup);
      }
      producer.beginTransaction();
      Stream.of(verdicts).map(SinkHistoryTest::line).forEach(history::write);
      history.commit(stamp);
    }
  }

  /** Returns the cursor that it found. It writes a verdict, and then the given cursor. */
  private Optional<Cursor> goOn(WrittenTopic topic, Cursor after) throws Exception {
    try (var scratch = new ScratchMap(folder.resolve("scratch"));
        var producer = topic.clients().producer(List.of())) {
      var cursors = new CursorTopic(new SinkTopics(topic));
      producer.initTransactions();
      SinkHistory history = history(topic, Start.PLAIN, producer, scratch);
      Optional<Cursor> found = cursors.read(history);
      history.mark(cursors.stamp(found.orElse(Cursor.notBegun(1))));
      producer.beginTransaction();
      history.write(line(broken(0, "x")));
      CursorStamp stamp = cursors.stamp(after);
      cursors.send(stamp, producer);
      history.commit(stamp);
      return found;
    }
  }

  /** A commit returns before Kafka has marked its end, and a kill can then leave it hanging. */
  private void awaitTheMarkersOf(String transaction) throws Exception {
    while (broker
            .admin()
            .describeTransactions(List.of(transaction))
            .description(transaction)
            .get()
            .state()
        != TransactionState.COMPLETE_COMMIT) {
      Thread.sleep(20);
    }
  }

  private static byte[] line(String members) {
    return "{'rule':'r','node':'t','epoch':4,%s}"
        .formatted(members)
        .replace('\'', '"')
        .getBytes(UTF_8);
  }

  private static SinkHistory history(
      WrittenTopic topic, Start start, Producer<byte[], byte[]> producer, ScratchMap scratch)
      throws InterruptedException {
    Schema events = rules(1).schema();
    Set<String> nodes = Set.of("t");
    return new SinkHistory(
        topic,
        start == Start.WITHOUT_NAMES ? Optional.empty() : NamesTopic.among(new SinkTopics(topic)),
        new SinkHistory.Origin("lineage", "first", 1, nodes, nodes, List.of(), events),
        new Instances(
            scratch,
            new ResealedEpochs(nodes, nodes, () -> ""),
            new RuleBases(SinkHistoryTest::rules, () -> 1),
            events),
        producer);
  }

  /** Each version has a wider window. */
  private static RuleSet rules(int version) {
    return Rules.compile(
        "event ask(id: text) rule r on x: ask at t expect eventually[0, %ds] ask at t"
            .formatted(version),
        new Topology(List.of("t"), Map.of()));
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
