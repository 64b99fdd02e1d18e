package obligo.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import obligo.formats.Folders;
import obligo.golden.KnownBug;
import obligo.language.Rules;
import obligo.model.Topology;
import obligo.sources.settings.Source;
import obligo.sources.settings.Sources;
import obligo.sources.settings.Topic;
import obligo.sources.topics.OffsetsAtBirth;
import obligo.sources.topics.ReadMessages;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPosition.Partition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Part;
import obligo.testbed.sources.Broker;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What the reader of a real broker's topic tells its node. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TopicReadingTest {
  private static final long HOUR_MS = 3_600_000;

  private final long bornMs = System.currentTimeMillis();
  private Path folder;
  private Broker broker;

  @BeforeAll
  void start(@TempDir Path folder) throws IOException, InterruptedException {
    this.folder = folder;
    broker = new Broker(folder, "log.cleaner.backoff.ms=200\n");
    Files.writeString(folder.resolve("k.properties"), broker.properties(Broker.PASSWORD));
  }

  @AfterAll
  void stop() {
    broker.close();
  }

  @Test
  void aNewClusterBeginsByTheTimesInTheMessagesThoughTheirTimestampsAreOld() throws Exception {
    broker.create("stamps", 1);
    write("stamps", bornMs - HOUR_MS, 1, "no JSON");
    write("stamps", bornMs - HOUR_MS, 2999, at(bornMs - HOUR_MS));
    write("stamps", bornMs - HOUR_MS, 2500, at(bornMs));
    write("stamps", bornMs - HOUR_MS, 10, at(bornMs - HOUR_MS));
    assertThat(firstPart("stamps", TopicPost.NO_OFFSET, TopicPost.NO_LEADER_EPOCH))
        .isEqualTo(Part.leap(0, TopicPost.NO_OFFSET, 3000, false));
  }

  @Test
  void messagesThatWereDeletedInAClustersFirstMinutesAreALoss() throws Exception {
    broker.create("young", 1);
    write("young", bornMs, 10, at(bornMs));
    deleteBefore("young", 5);
    assertThat(firstPart("young", TopicPost.NO_OFFSET, TopicPost.NO_LEADER_EPOCH))
        .isEqualTo(Part.leap(0, TopicPost.NO_OFFSET, 5, true));
  }

  @Test
  void messagesThatWereDeletedBeforeTheClusterBeganAreNoLoss() throws Exception {
    broker.create("emptied", 1);
    write("emptied", bornMs - HOUR_MS, 2, at(bornMs - HOUR_MS));
    deleteBefore("emptied", 1);
    BirthSurvey.write(List.of(source("emptied")), folder);
    long beginningMs = System.currentTimeMillis();
    deleteBefore("emptied", 2);
    assertThat(beginsWithALoss("emptied", beginningMs)).isFalse();
    long askedMs = OffsetsAtBirth.in(folder).askedMs();
    try (TopicReading reading = reading("emptied", askedMs - 50)) {
      TopicPost post = awaitPost(reading, TopicPost.NO_OFFSET, 0, it -> !it.parts().isEmpty());
      assertThat(post.parts().getFirst().followsLoss()).isFalse();
      assertThat(post.keptFromMs()).isEqualTo(askedMs);
    }
    assertThat(beginsWithALoss("emptied", bornMs - 2 * HOUR_MS)).isTrue();

    write("emptied", beginningMs, 1, at(beginningMs));
    deleteBefore("emptied", 3);
    assertThat(beginsWithALoss("emptied", beginningMs)).isTrue();
  }

  @Test
  @KnownBug(value = "unsurveyed-topic", fails = "begins with a loss")
  void norAreTheyIfTheBrokersDidNotAnswerWhenItWasMade() throws Exception {
    assertThat(beginsWithALossUnsurveyed("old", bornMs - HOUR_MS))
        .as("it begins with a loss")
        .isFalse();
  }

  /** The brokers say just the same of this topic as of the one above. */
  @Test
  void butTheDeletedMessageMayThenHaveBeenTheClusters() throws Exception {
    assertThat(beginsWithALossUnsurveyed("recent", bornMs + 1)).isTrue();
  }

  private boolean beginsWithALossUnsurveyed(String topic, long writtenMs) throws Exception {
    broker.create(topic, 1);
    write(topic, writtenMs, 1, at(writtenMs));
    deleteBefore(topic, 1);
    return beginsWithALoss(topic, bornMs);
  }

  private boolean beginsWithALoss(String topic, long beginningMs) throws InterruptedException {
    try (TopicReading reading = reading(topic, beginningMs)) {
      return firstPart(reading, position(TopicPost.NO_OFFSET, TopicPost.NO_LEADER_EPOCH))
          .followsLoss();
    }
  }

  private void deleteBefore(String topic, long offset) throws Exception {
    var drop = Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(offset));
    broker.admin().deleteRecords(drop).all().get();
  }

  @Test
  void aTopicThatIsCompactedWhileItIsReadIsReported() throws Exception {
    broker.create("later", 1);
    write("later", bornMs, 1, at(bornMs));
    try (TopicReading reading = reading("later")) {
      assertThat(awaitPost(reading, 0, 0, it -> !it.parts().isEmpty()).topic().isCompacted())
          .isFalse();
      set("later", "cleanup.policy", "compact");
      assertThat(awaitPost(reading, 0, 0, it -> it.parts().isEmpty()).topic().isCompacted())
          .isTrue();
    }
  }

  private void set(String topic, String name, String value) throws Exception {
    var change = new AlterConfigOp(new ConfigEntry(name, value), AlterConfigOp.OpType.SET);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    broker.admin().incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
  }

  /** Offset 0 is a batch of its own, and offset 2 lies within one. */
  @Test
  void recordsThatWereCompactedWhileNobodyReadAreReported() throws Exception {
    var settings = Map.of("segment.ms", "1", "min.cleanable.dirty.ratio", "0");
    broker
        .admin()
        .createTopics(List.of(new NewTopic("unseen", 1, (short) 1).configs(settings)))
        .all()
        .get();
    long timeMs = bornMs - 1000;
    try (var producer = broker.producer(Map.of("linger.ms", 10_000))) {
      for (String keys : List.of("a", "bcd", "ac", "e")) {
        timeMs += 100;
        for (String key : keys.split("", keys.length())) {
          var _ = producer.send(new ProducerRecord<>("unseen", 0, timeMs, key, at(bornMs)));
        }
        producer.flush();
      }
    }
    assertThat(firstPart("unseen", 0, TopicPost.NO_LEADER_EPOCH).wasCompacted()).isFalse();
    set("unseen", "cleanup.policy", "compact");
    try (var consumer = clients("unseen").consumer()) {
      for (List<Long> left = new ArrayList<>(List.of(0L));
          left.contains(0L) || left.contains(2L); ) {
        left.clear();
        new OffsetRange(new TopicPartition("unseen", 0), 0, 7)
            .read(consumer, it -> left.add(it.offset()));
      }
    }
    set("unseen", "cleanup.policy", "delete");

    assertThat(firstPart("unseen", 0, TopicPost.NO_LEADER_EPOCH).wasCompacted()).isTrue();
    assertThat(firstPart("unseen", 1, TopicPost.NO_LEADER_EPOCH).wasCompacted()).isTrue();
    assertThat(firstPart("unseen", 3, TopicPost.NO_LEADER_EPOCH).wasCompacted()).isFalse();
    assertThat(beginsWithALoss("unseen", bornMs)).isTrue();
  }

  @Test
  void theHolesThatTransactionsLeaveAreNoCompaction() throws Exception {
    broker.create("holes", 1);
    try (var producer = broker.producer(Map.of("transactional.id", "holes"))) {
      producer.initTransactions();
      for (int size : List.of(10, 100_000, 20)) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("holes", "x".repeat(size))).get();
        if (size > 20) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
    try (TopicReading reading = reading("holes")) {
      Part part =
          awaitPost(reading, 0, 0, it -> it.parts().stream().anyMatch(its -> its.next() == 6))
              .parts()
              .getFirst();
      assertThat(part.messages()).map(TopicPost.Message::offset).containsExactly(0L, 4L);
      assertThat(part.wasCompacted()).isFalse();
    }
  }

  /** The broker loses what it had not synced, as in a power cut. */
  @Test
  void aNewReaderNoticesThatTheTailWhichWasReadHasBeenReplaced() throws Exception {
    broker.create("tail", 1);
    write("tail", bornMs, 10, at(bornMs));
    Path segment = folder.resolve("broker/data/tail-0/00000000000000000000.log");
    long syncedBytes = Files.size(segment);
    write("tail", bornMs, 1, at(bornMs));
    Part read = firstPart("tail", 10, TopicPost.NO_LEADER_EPOCH);

    broker.kill();
    try (var file = FileChannel.open(segment, StandardOpenOption.WRITE)) {
      file.truncate(syncedBytes);
    }
    broker.start();
    write("tail", bornMs, 20, at(bornMs));
    assertThat(firstPart("tail", read.next(), read.leaderEpoch()))
        .isEqualTo(Part.leap(0, 11, 10, true));
  }

  /** The topic "shorter" does not reach its saved offset again. */
  @Test
  @Timeout(300)
  void aReaderGoesBackToTheNewMessagesOfABrokerThatWasPutBackFromACopy() throws Exception {
    for (String topic : List.of("copied", "shorter", "older", "shorter-older")) {
      broker.create(topic, 1);
      write(topic, bornMs, 10, at(bornMs));
    }
    Path data = folder.resolve("broker/data");
    broker.kill();
    Folders.copy(data, folder.resolve("copy"));
    broker.start();
    write("copied", bornMs, 1, at(bornMs));
    write("shorter", bornMs, 5, at(bornMs));
    write("older", bornMs, 5, at(bornMs));
    write("shorter-older", bornMs, 5, at(bornMs));
    Partition older = after(firstPart("older", 14, TopicPost.NO_LEADER_EPOCH));
    Partition shorter = after(firstPart("shorter", 14, TopicPost.NO_LEADER_EPOCH));
    try (TopicReading running = reading("copied")) {
      Partition saved = after(firstPart(running, position(10, TopicPost.NO_LEADER_EPOCH)));

      broker.kill();
      Files.move(data, folder.resolve("discarded"));
      Files.move(folder.resolve("copy"), data);
      broker.start();
      write("copied", bornMs + 1000, 20, at(bornMs + 1000));
      write("shorter", bornMs + 1000, 2, at(bornMs + 1000));
      assertThat(firstPart(running, saved)).isEqualTo(Part.leap(0, 11, 10, true));
      var _ = firstPart(running, position(20, TopicPost.NO_LEADER_EPOCH));
      assertThat(firstPart(running, saved))
          .as("after the node has only looked ahead")
          .isEqualTo(Part.leap(0, 11, 10, true));
      assertThat(firstPart("copied", saved)).isEqualTo(Part.leap(0, 11, 10, true));
      assertThat(firstPart("shorter", shorter)).isEqualTo(Part.leap(0, 15, 10, true));
      write("older", bornMs - 1000, 20, at(bornMs - 1000));
      write("shorter-older", bornMs - 1000, 2, at(bornMs - 1000));
      assertThat(firstPart("older", older)).isEqualTo(Part.leap(0, 15, 10, true));
      assertThat(firstPart("shorter-older", older)).isEqualTo(Part.leap(0, 15, 10, true));
    }
  }

  @Test
  void abortedMessagesAndMarkersAreNeitherALossNorUnread() throws Exception {
    broker.create("aborted", 1);
    write("aborted", bornMs, 1, at(bornMs));
    Partition first = after(firstPart("aborted", 0, TopicPost.NO_LEADER_EPOCH));
    try (var producer = broker.producer(Map.of("transactional.id", "aborting"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("aborted", at(bornMs))).get();
      producer.abortTransaction();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("aborted", 0, bornMs, null, at(bornMs))).get();
      producer.commitTransaction();
    }
    Part second = firstPart("aborted", new Partition(3, 0, first.read(), false, 0));
    assertThat(second.messages()).map(TopicPost.Message::offset).containsExactly(3L);

    var another = new ReadMessages(3, 0, 0, bornMs);
    assertThat(firstPart("aborted", new Partition(4, 0, another, false, 0)))
        .isEqualTo(Part.leap(0, 4, 4, true));
  }

  @Test
  void aPartitionWhoseMessagesHaveYetToComeShowsThatByItsEnd() throws Exception {
    broker.create("uneven", 3);
    write("uneven", bornMs, 1, at(bornMs));
    try (var producer = broker.producer(Map.of("transactional.id", "open"));
        TopicReading reading = reading("uneven")) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("uneven", 1, bornMs, null, at(bornMs))).get();
      List<Partition> saved = Collections.nCopies(3, position(0, 0));
      TopicPost post = TopicPost.saying("");
      while (post.parts().isEmpty()) {
        post = reading.next(new TopicPosition(1, post.topic().id(), saved), "");
      }
      assertThat(post.parts()).map(Part::partition).containsExactly(0);
      assertThat(post.ends()).containsExactly(1L, 1L, 0L);
      producer.abortTransaction();
    }
  }

  @Test
  void aMessageThatTheNodeWouldRefuseIsPostedWithoutItsValue() throws Exception {
    broker.create("large", 1);
    write("large", bornMs, 1, "x".repeat(17 << 20));
    assertThat(firstPart("large", 0, 0).messages())
        .singleElement()
        .matches(it -> it.isTooLarge() && it.value() == null);
  }

  @Test
  void aCompressedBacklogIsNotUnpackedAllAtOnce() throws Exception {
    broker.create("packed", 1);
    write("packed", bornMs, 1000, "x".repeat(100_000));
    try (TopicReading reading = reading("packed")) {
      var _ = awaitPost(reading, 0, 0, it -> !it.parts().isEmpty());
      assertThat(reading.bufferedBytes(List.of(0))).isLessThan(30 << 20);
    }
  }

  /** The node wants nothing more of a partition once it has seen one message. */
  @Test
  void aBacklogOfLargeMessagesTakesBoundedRoomAndStarvesNoPartition() throws Exception {
    List<Integer> all = IntStream.range(0, 16).boxed().toList();
    broker.create("bulky", all.size());
    for (int number : all) {
      write(
          new ProducerRecord<>("bulky", number, bornMs, null, "x".repeat(5 << 20)),
          number == 0 ? 60 : 1);
    }
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    List<Partition> saved = new ArrayList<>(Collections.nCopies(all.size(), position(0, 0)));
    var waiting = new Partition(0, 0, ReadMessages.unknownBefore(0), true, 0);
    try (TopicReading reading = reading("bulky")) {
      for (String id = ""; !saved.stream().allMatch(Partition::waits); ) {
        long allocated = threads.getCurrentThreadAllocatedBytes();
        TopicPost post = reading.next(new TopicPosition(1, id, saved), "");
        assertThat(threads.getCurrentThreadAllocatedBytes() - allocated).isLessThan(200 << 20);
        assertThat(reading.bufferedBytes(all)).isLessThan(45 << 20);
        post.parts().stream()
            .filter(part -> !part.messages().isEmpty())
            .forEach(part -> saved.set(part.partition(), waiting));
        id = post.topic().id();
      }
    }
  }

  @Test
  void aPostHasRoomForEachOfManyPartitionsWithABacklog() throws Exception {
    int partitions = 100;
    broker.create("wide", partitions);
    try (var producer = broker.producer(Map.of("max.in.flight.requests.per.connection", 1))) {
      for (int i = 0; i < 100 * partitions; i++) {
        var _ = producer.send(new ProducerRecord<>("wide", i % partitions, null, "x".repeat(1000)));
      }
    }
    List<Partition> saved = Collections.nCopies(partitions, position(0, 0));
    try (TopicReading reading = reading("wide")) {
      TopicPost post = TopicPost.saying("");
      while (post.parts().size() < partitions) {
        post = reading.next(new TopicPosition(1, post.topic().id(), saved), "");
      }
      assertThat(post.toBytes()).hasSizeLessThan(3 << 20);
    }
  }

  /** As with ids, the node takes only the slowest partition's message, and tells none to wait. */
  @Test
  void theSlowestPartitionGetsRoomThoughTheOthersHaveFilledIt() throws Exception {
    int partitions = 12;
    broker.create("merged", partitions);
    List<Partition> saved = new ArrayList<>();
    for (int number = 0; number < partitions; number++) {
      write(new ProducerRecord<>("merged", number, bornMs, null, "x".repeat(5 << 20)), 1);
      saved.add(new Partition(0, 0, ReadMessages.unknownBefore(0), false, partitions - number));
    }
    try (TopicReading reading = reading("merged")) {
      String id = "";
      for (int slowest = partitions - 1; slowest >= 0; ) {
        TopicPost post = reading.next(new TopicPosition(1, id, saved), "");
        assertThat(reading.bufferedBytes(IntStream.range(0, partitions).boxed().toList()))
            .isLessThan(45 << 20);
        if (!post.parts().isEmpty() && post.parts().getFirst().partition() == slowest) {
          saved.set(slowest--, after(post.parts().getFirst()));
        }
        id = post.topic().id();
      }
    }
  }

  @Test
  void aWatchVouchesOnlyForTheTimeSinceTheBrokersLastOutage() throws Exception {
    broker.create("watched", 1);
    var watch = new BrokerWatch(clients("watched"));
    Thread thread = Thread.ofPlatform().start(watch);
    try {
      await(() -> watch.watchedForMs() > 1200);
      broker.kill();
      await(() -> watch.watchedForMs() == 0);
      long downMs = System.currentTimeMillis();
      broker.start();
      await(() -> watch.watchedForMs() > 0);
      assertThat(watch.watchedForMs()).isLessThan(System.currentTimeMillis() - downMs);
    } finally {
      thread.interrupt();
    }
  }

  private static void await(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }

  private static String at(long timeMs) {
    return "{\"type\": \"tick\", \"meta\": {\"ts\": " + timeMs + "}}";
  }

  private void write(String topic, long timestampMs, int copies, String value) throws Exception {
    write(new ProducerRecord<>(topic, 0, timestampMs, null, value), copies);
  }

  /**
   * If a new partition refused the first batch and took the second, it would never take the first.
   */
  private void write(ProducerRecord<String, String> message, int copies) throws Exception {
    try (var producer =
        broker.producer(
            Map.of(
                "compression.type",
                "gzip",
                "max.request.size",
                30_000_000,
                "max.in.flight.requests.per.connection",
                1))) {
      for (var sent : Collections.nCopies(copies, message).stream().map(producer::send).toList()) {
        sent.get();
      }
    }
  }

  private TopicReading reading(String topic) throws InterruptedException {
    return reading(topic, bornMs);
  }

  private TopicReading reading(String topic, long beginningMs) throws InterruptedException {
    return new TopicReading(
        clients(topic), source(topic), beginningMs, new BrokerWatch(clients(topic)));
  }

  private Clients clients(String topic) {
    return new Clients(
        new Topic(topic, "k.properties"), folder, List.of(), Duration.ofSeconds(100));
  }

  static Source source(String topic) {
    String sources =
        "{'sources': [{'from': 'kafka', 'at': 'a', 'topic': '%s', 'properties': 'k.properties', 'time': '/meta/ts', 'unit': 'ms', 'lateness': '1s'}]}"
            .formatted(topic)
            .replace('\'', '"');
    var rules = Rules.compile("event ask()", new Topology(List.of("a"), Map.of()));
    return Sources.fromText(sources, rules).all().getFirst();
  }

  static Partition position(long offset, int leaderEpoch) {
    return new Partition(offset, leaderEpoch, ReadMessages.unknownBefore(offset), false, 0);
  }

  /** No message before the part is newer than those in it. */
  static Partition after(Part part) {
    ReadMessages read = ReadMessages.unknownBefore(0).and(part.messages());
    return new Partition(part.next(), part.leaderEpoch(), read, false, 0);
  }

  private Part firstPart(String topic, long offset, int leaderEpoch) throws InterruptedException {
    return firstPart(topic, position(offset, leaderEpoch));
  }

  private Part firstPart(String topic, Partition saved) throws InterruptedException {
    try (TopicReading reading = reading(topic)) {
      return firstPart(reading, saved);
    }
  }

  private static Part firstPart(TopicReading reading, Partition saved) throws InterruptedException {
    return awaitPost(reading, saved, it -> !it.parts().isEmpty()).parts().getFirst();
  }

  private static TopicPost awaitPost(
      TopicReading reading, long offset, int leaderEpoch, Predicate<TopicPost> isAwaited)
      throws InterruptedException {
    return awaitPost(reading, position(offset, leaderEpoch), isAwaited);
  }

  /** The node stays at one position. */
  static TopicPost awaitPost(TopicReading reading, Partition saved, Predicate<TopicPost> isAwaited)
      throws InterruptedException {
    for (String id = ""; ; ) {
      TopicPost post = reading.next(new TopicPosition(1, id, List.of(saved)), "");
      id = post.topic().id();
      if (isAwaited.test(post)) {
        return post;
      }
    }
  }
}
