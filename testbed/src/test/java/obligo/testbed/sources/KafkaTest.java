package obligo.testbed.sources;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import obligo.cli.Obligo;
import obligo.cli.cluster.DataFolder;
import obligo.cli.cluster.LocalCluster;
import obligo.client.Operator;
import obligo.formats.Cursor;
import obligo.formats.Json;
import obligo.formats.LogPosition;
import obligo.language.WorkloadFolder;
import obligo.node.deployment.Machine;
import obligo.node.deployment.Settings;
import obligo.node.deployment.Timetable;
import obligo.node.report.ClusterStatus;
import obligo.node.report.ReportJson;
import obligo.sources.SourceStatus;
import obligo.sources.settings.Sources;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * One story on one broker and one cluster, which was born an hour ago. Times are seconds since
 * then. Each ask has its time for an id, and needs a reply within a second.
 */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class KafkaTest {
  private static final String SOURCES =
      """
      {'sources': [
        {'from': 'kafka', 'at': 'a', 'topic': 'plain', 'properties': 'kafka.properties', 'time': '/ts', 'unit': 'ms', 'id': '/id', 'lateness': '1s'},
        {'from': 'kafka', 'at': 'pair', 'topic': 'shared', 'properties': 'wrong.properties', 'time': 'record', 'node': '/at', 'lateness': '500ms', 'idle': 'cut'}],
       'sinks': [{'to': 'kafka', 'topic': 'verdicts', 'properties': 'kafka.properties'}]}
      """;

  private final long bornMs = System.currentTimeMillis() / 1000 * 1000 - 3_600_000;
  private Broker broker;
  private Producer<String, String> producer;
  private LocalCluster cluster;
  private Operator operator;

  @BeforeAll
  void start(@TempDir Path folder) throws Exception {
    broker = new Broker(folder);
    Files.writeString(folder.resolve("kafka.properties"), broker.properties(Broker.PASSWORD));
    Files.writeString(folder.resolve("wrong.properties"), broker.properties("wrong"));
    Files.writeString(folder.resolve("sources.json"), SOURCES.replace('\'', '"'));
    Files.writeString(
        folder.resolve("topology.json"),
        "{\"nodes\": [\"a\", \"b\", \"c\"], \"groups\": {\"pair\": [\"b\", \"c\"]}}");
    Files.writeString(
        folder.resolve("rules.obl"),
        "event ask(id: int) event reply(id: int) rule r on q: ask at all expect eventually[0,1s] reply(id == q.id) at here");
    var settings = Settings.DEFAULT.withTimetable(new Timetable(bornMs / 100, 0, true));
    cluster =
        LocalCluster.start(WorkloadFolder.load(folder), folder.resolve("data"), settings, Set.of());
    operator = new Operator(cluster.connection().any());
    producer = broker.producer(Map.of("metadata.max.age.ms", 100));
  }

  @AfterAll
  void stop() throws IOException {
    try (var _ = broker) {
      producer.close(Duration.ZERO);
      cluster.close();
    }
  }

  @Test
  @Order(1)
  void anIdlePartitionIsWaitedForAndARepeatInAnotherIsDropped() throws Exception {
    // No source needs the sinks' token, and the sink begins once that is back.
    Path token = cluster.folder().path().resolve("secrets/kafka-sinks.token");
    Path aside = Files.move(token, token.resolveSibling("aside"));
    cluster.processes().connector().orElseThrow().destroyForcibly().waitFor();
    cluster.processes().tendConnector();
    awaitWaiting(0, "there is no topic plain");
    broker.create("plain", 2);
    write(0, event("ask", 1, -5), event("ask", 1, 1), event("ask", 2, 2), tick(5));
    awaitWaiting(0, "idle or behind");
    await(() -> source(0).records().saved() == 2);
    assertThat(verdicts()).isEmpty();

    write(1, event("ask", 1, 1), event("reply", 1, 1), tick(5));
    awaitVerdicts("a 1 met", "a 2 broken");
    assertThat(source(0).records().repeated()).isOne();
    Files.move(aside, token);
  }

  @Test
  @Order(2)
  void anAbortedTransactionCountsForNothingAndANewPartitionIsWaitedFor() throws Exception {
    try (var transactions = broker.producer(Map.of("transactional.id", "t"))) {
      transactions.initTransactions();
      transactions.beginTransaction();
      transactions.send(new ProducerRecord<>("plain", 0, null, event("reply", 10, 10))).get();
      transactions.abortTransaction();
    }
    broker.admin().createPartitions(Map.of("plain", NewPartitions.increaseTo(3))).all().get();
    await(() -> producer.partitionsFor("plain").size() == 3);
    write(0, event("ask", 10, 10), event("ask", 11, 11), tick(20));
    write(1, tick(20));
    await(() -> source(0).records().saved() == 5);
    write(2, event("reply", 11, 11), tick(20));
    awaitVerdicts("a 10 broken", "a 11 met");
  }

  @Test
  @Order(3)
  void aBadRecordHaltsItsPartitionUntilItIsSkipped() throws Exception {
    long torn = write(0, event("ask", 30, 30), "{\"type\": \"re");
    write(0, event("reply", 30, 30), event("ask", 31, 31));
    tickAll(40);
    awaitWaiting(0, "partition 0 has halted at offset " + torn + ": line 1: not JSON");
    assertThat(source(0).stalled()).isTrue();
    assertThat(skip(torn + 1, "irrelevant")).isEqualTo(2);
    assertThat(skip(torn, "irrelevant")).isZero();
    awaitVerdicts("a 30 met", "a 31 broken");

    long future = write(0, event("ask", 50, 50), event("reply", 50, 1_000_000));
    tickAll(60);
    awaitWaiting(0, "ahead of the node's clock");
    assertThat(skip(future, "gap")).isZero();
    tickAll(70);
    awaitVerdicts("a 50 undecided");
  }

  @Test
  @Order(4)
  void recordsThatRetentionTookWhileTheConnectorWasDownLeaveAGap() throws Exception {
    cluster.processes().connector().orElseThrow().destroyForcibly().waitFor();
    write(0, event("ask", 80, 80), event("ask", 100, 100));
    long lost = write(1, event("reply", 80, 80));
    var before = RecordsToDelete.beforeOffset(lost + 1);
    broker.admin().deleteRecords(Map.of(new TopicPartition("plain", 1), before)).all().get();
    write(1, tick(90));
    tickAll(110);
    cluster.processes().tendConnector();
    awaitVerdicts("a 80 undecided", "a 100 broken");
  }

  @Test
  @Order(5)
  void aTopicThatIsMadeAgainIsReadFromItsStartAfterAGap() throws Exception {
    write(0, event("ask", 111, 111));
    await(() -> source(0).unsealedEvents() == 1);
    broker.admin().deleteTopics(List.of("plain")).all().get();
    broker.create("plain", 1);
    producer.close();
    producer = broker.producer(Map.of());
    write(0, tick(120), event("ask", 130, 130), tick(140));
    awaitVerdicts("a 111 undecided", "a 130 broken");
  }

  @Test
  @Order(6)
  void aWrongPasswordIsNamedAndAnOpenTransactionIsNotTakenForIdle() throws Exception {
    broker.create("shared", 2);
    awaitWaiting(1, "Authentication failed");
    try (var transactions = broker.producer(Map.of("transactional.id", "t"))) {
      transactions.initTransactions();
      transactions.beginTransaction();
      transactions.send(stamped(1, "reply", "b")).get();
      producer.send(stamped(0, "ask", "b")).get();
      producer.send(stamped(0, "ask", "c")).get();
      Files.writeString(
          cluster.folder().path().resolve("workload/wrong.properties"),
          broker.properties(Broker.PASSWORD));
      awaitTheTimeForProducersToReturn(1);
      awaitWaiting(1, "idle or behind: 1.");
      transactions.commitTransaction();
    }
    awaitVerdicts("b 3 met", "c 3 broken");
  }

  @Test
  @Order(7)
  void theSinkHasEveryVerdictOnceAndStopsAtACursorThatIsRefused() throws Exception {
    assertThat(verdicts()).hasSize(13);
    assertThat(operator.get("/v1/verdicts?only=met").lines())
        .isNotEmpty()
        .allMatch(it -> it.contains("\"trigger\":{\"type\":\"ask\"") && !it.contains("reason"));
    awaitEachVerdictOnceInTheSink();

    cluster.processes().connector().orElseThrow().destroyForcibly().waitFor();
    Cursor last = Cursor.parse(lastCursor());
    Cursor beyond = last.with(0, new LogPosition(1000, last.position(0).history()));
    broker.admin().deleteTopics(List.of("verdicts.history")).all().get();
    producer.send(new ProducerRecord<>("verdicts.cursor", "cursor", beyond.toString())).get();
    cluster.processes().tendConnector();
    await(() -> operator.get("/v1/status").contains("its cursor is refused"));
    producer.send(new ProducerRecord<>("verdicts.cursor", "cursor", last.toString())).get();
  }

  @Test
  @Order(8)
  void aRestoredBackupReadsOnFromItsOffsetsWithNoGap(@TempDir Path folder) throws Exception {
    Path backups = folder.resolve("backups");
    write(0, event("ask", 150, 150));
    assertThat(run("backup %s --data %s".formatted(backups, cluster.folder().path()))).isZero();
    write(0, event("reply", 150, 150), event("ask", 151, 151));
    for (int id = 1000; id < 3500; id++) {
      var _ = producer.send(new ProducerRecord<>("plain", event("ask", id, 152)));
    }
    write(0, tick(160));
    awaitVerdicts("a 150 met", "a 151 broken");
    await(() -> verdicts().size() == 2515);
    List<String> all = verdicts();
    awaitEachVerdictOnceInTheSink();
    cluster.close();

    var data = new DataFolder(cluster.folder().path().resolveSibling("restored"));
    Path successor = cluster.folder().path().resolveSibling("successor");
    assertThat(run("restore %s --data %s".formatted(backups, successor))).isZero();
    assertThat(Sources.of(WorkloadFolder.load(successor.resolve(DataFolder.WORKLOAD))).sinks())
        .hasSize(1);
    assertThat(run("restore %s --data %s --free-ports".formatted(backups, data.path()))).isZero();
    WorkloadFolder workload = WorkloadFolder.load(data.path().resolve(DataFolder.WORKLOAD));
    assertThat(Sources.of(workload).sinks()).as("a trial's sinks").isEmpty();
    cluster = LocalCluster.start(workload, data.path(), data.settingsOrDefault(), Set.of());
    operator = new Operator(cluster.connection().any());

    awaitVerdicts("a 150 met", "a 151 broken");
    await(() -> verdicts().size() >= all.size());
    assertThat(verdicts()).containsExactlyInAnyOrderElementsOf(all);
  }

  /** The source is kept away at first, so that the connector restarts before the repeats come. */
  @Test
  @Order(9)
  void aSinkThatWasAheadOfTheBackupGoesOnAndWritesNothingTwice() throws Exception {
    cluster.close();
    Path workload =
        cluster.folder().path().resolveSibling("successor").resolve(DataFolder.WORKLOAD);
    Files.writeString(workload.resolve("wrong.properties"), broker.properties("wrong"));
    Files.writeString(
        workload.resolve("sources.json"),
        SOURCES.replaceFirst("kafka.properties", "wrong.properties").replace('\'', '"'));
    String undone = lastCursor();
    startAgain("successor");
    await(() -> !lastCursor().equals(undone));
    assertThat(verdicts()).doesNotContain("a 151 broken");

    cluster.processes().connector().orElseThrow().destroyForcibly().waitFor();
    Files.writeString(workload.resolve("wrong.properties"), broker.properties(Broker.PASSWORD));
    cluster.processes().tendConnector();
    write(0, event("ask", 170, 170), tick(180));
    awaitVerdicts("a 150 met", "a 151 broken", "a 170 broken");
    await(() -> verdicts().size() == 2516);
    awaitEachVerdictOnceInTheSink();
  }

  @Test
  @Order(10)
  void theOldClustersSinkLeavesTheTopicToItsSuccessor() throws Exception {
    cluster.close();
    // As on machines that the restore could not reach.
    Files.delete(cluster.folder().path().resolveSibling("data/secrets/tokens-successor"));
    startAgain("data");
    await(() -> operator.get("/v1/status").contains("has taken this one's topic over"));
  }

  @Test
  @Order(11)
  void aConnectorEndsWhenItsCommandIsKilled() throws Exception {
    Process command =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-cp",
                System.getProperty("java.class.path"),
                Obligo.class.getName(),
                "kafka",
                cluster.folder().path().resolve("deployment.json").toString(),
                Machine.LOCAL.name())
            .start();
    await(() -> command.children().anyMatch(it -> it.info().command().orElse("").endsWith("java")));
    ProcessHandle connector = command.children().findAny().orElseThrow();
    try {
      command.destroyForcibly().waitFor();
      await(() -> !connector.isAlive());
    } finally {
      connector.destroyForcibly();
    }
  }

  private void startAgain(String name) throws Exception {
    var data = new DataFolder(cluster.folder().path().resolveSibling(name));
    WorkloadFolder workload = WorkloadFolder.load(data.path().resolve(DataFolder.WORKLOAD));
    cluster = LocalCluster.start(workload, data.path(), data.settingsOrDefault(), Set.of());
    operator = new Operator(cluster.connection().any());
  }

  private String lastCursor() throws Exception {
    List<String> cursors = new ArrayList<>();
    broker.read("verdicts.cursor", cursors::add);
    return cursors.getLast();
  }

  private void awaitEachVerdictOnceInTheSink() throws Exception {
    List<String> written = new ArrayList<>();
    await(
        () -> {
          written.clear();
          broker.read("verdicts", line -> written.add(briefly(line)));
          return written.size() >= verdicts().size() && Set.copyOf(written).containsAll(verdicts());
        });
    assertThat(written).containsExactlyInAnyOrderElementsOf(verdicts());
  }

  private int skip(long offset, String as) {
    return run(
        "skip a --partition 0 --offset %d --as %s --data %s"
            .formatted(offset, as, cluster.folder().path()));
  }

  private static int run(String line) {
    return Obligo.commandLine().execute(line.split(" "));
  }

  private ProducerRecord<String, String> stamped(int partition, String type, String node) {
    String value = "{\"type\": \"%s\", \"id\": 3, \"at\": \"%s\"}".formatted(type, node);
    return new ProducerRecord<>("shared", partition, bornMs + 3000, null, value);
  }

  private String event(String type, int id, long second) {
    return "{\"type\": \"%s\", \"id\": %d, \"ts\": %d}".formatted(type, id, bornMs + 1000 * second);
  }

  private String tick(long second) {
    return event("tick", 0, second);
  }

  private void tickAll(long second) throws Exception {
    for (int partition = 0; partition < 3; partition++) {
      write(partition, tick(second));
    }
  }

  /** Gives the offset of the last. Their timestamps do not say that they come an hour late. */
  private long write(int partition, String... values) throws Exception {
    long offset = -1;
    for (String value : values) {
      offset =
          producer
              .send(new ProducerRecord<>("plain", partition, bornMs, null, value))
              .get()
              .offset();
    }
    return offset;
  }

  private List<String> verdicts() {
    return operator.get("/v1/verdicts").lines().map(this::briefly).toList();
  }

  private String briefly(String line) {
    Json it = Json.parse(line);
    long second = (Instant.parse(it.get("time").text()).toEpochMilli() - bornMs) / 1000;
    return it.get("node").text() + " " + second + " " + it.get("verdict").text();
  }

  private void awaitVerdicts(String... expected) throws Exception {
    for (String each : expected) {
      String instance = each.substring(0, each.lastIndexOf(' ') + 1);
      await(() -> verdicts().stream().anyMatch(it -> it.startsWith(instance)));
    }
    assertThat(verdicts()).containsOnlyOnce(expected);
  }

  private void awaitWaiting(int node, String words) throws Exception {
    await(() -> Objects.requireNonNullElse(source(node).waiting(), "").contains(words));
  }

  /** That is up to a minute, since the brokers may have been down while nobody could see them. */
  private void awaitTheTimeForProducersToReturn(int node) throws Exception {
    awaitWaiting(node, "to connect again");
    while (String.valueOf(source(node).waiting()).contains("to connect again")) {
      Thread.sleep(50);
    }
  }

  private SourceStatus source(int node) {
    return Stream.generate(() -> ReportJson.read(operator.get("/v1/status"), ClusterStatus.class))
        .flatMap(status -> Stream.ofNullable(status.nodes().get(node).source()))
        .findFirst()
        .orElseThrow();
  }

  private void await(Callable<Boolean> condition) throws Exception {
    for (int looks = 0; !condition.call(); looks++) {
      assertThat(looks).as(() -> operator.get("/v1/status") + verdicts()).isLessThan(900);
      Thread.sleep(50);
    }
  }
}
