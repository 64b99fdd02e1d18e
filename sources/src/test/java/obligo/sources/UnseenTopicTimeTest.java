package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static obligo.sources.TopicSourceTest.TOPIC;
import static obligo.sources.TopicSourceTest.begun;
import static obligo.sources.TopicSourceTest.part;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import obligo.golden.Golden;
import obligo.model.Batch;
import obligo.sources.topics.ReadMessages;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Description;
import obligo.sources.topics.TopicPost.Message;
import obligo.sources.topics.TopicPost.Part;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Time whose messages a topic's source could not have seen is waited for, or ends as a gap. */
class UnseenTopicTimeTest {
  private static final String CUT = TOPIC + ", 'idle': 'cut', 'max_lateness': '2s'";
  private static final Description ONE = new Description("t", "id", 1, false);

  @ParameterizedTest(name = "with a failover during the wait: {0}")
  @ValueSource(booleans = {false, true})
  void afterAnOutageOfTheBrokersAProducerHasTimeToSendWhatItKept(boolean failsOver) {
    TestNode node = begun(CUT, 1);
    idleUntil(node, 0, 130_000);
    assertThat(node.sealedUntilMs()).isGreaterThan(127_000);
    node.runUntil(155_000);
    idleUntil(node, 0, 156_000);
    if (failsOver) {
      node.failOverFor(0);
    }
    idleUntil(node, 0, 167_000);
    assertThat(waiting(node)).contains("connect again");

    node.feed(ONE, node.clock(), List.of(part(0, 0, List.of(sale(1, 131_000)))));
    idleUntil(node, 1, 210_000);
    assertThat(node.sealedEvents()).containsExactly("1@131000");
    assertThat(node.sealedUntilMs()).isGreaterThan(207_000);
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void theProducerThatIsBackFirstDoesNotSealTheOutageForTheOthers() {
    TestNode node = begun(TOPIC + ", 'max_lateness': '2s'", 1);
    long offset = 0;
    while (node.nowMs < 200_000) {
      node.runUntil(node.nowMs == 130_000 ? 155_000 : node.nowMs + 500);
      String line = node.nowMs == 165_000 ? sale(1, 131_000) : record("tick", 0, node.nowMs);
      node.feed(ONE, node.clock(), List.of(part(0, offset++, List.of(line))));
    }
    assertThat(node.sealedEvents()).containsExactly("1@131000");
  }

  @ParameterizedTest(name = "watched for {0} ms of {1}")
  @CsvSource({
    "60000, 3000, true",
    "2500, 3000, true",
    "1500, 3000, false",
    "0, 3000, false",
    "9000, 12000, true",
    "7000, 12000, false"
  })
  void aFailoverIsNoOutageAsFarAsTheNextReaderWatchedTheBrokers(
      long watchedForMs, long failoverMs, boolean sealsAtOnce) {
    TestNode node = begun(CUT, 1);
    idleUntil(node, 0, 130_000);
    node.failOverFor(failoverMs);
    node.feed(
        ONE,
        node.clock(),
        watchedForMs,
        List.of(part(0, 0, List.of(record("tick", 0, node.nowMs)))));
    node.runUntil(node.nowMs + 100);
    assertThat(node.sealedUntilMs() > 130_000).isEqualTo(sealsAtOnce);
  }

  @ParameterizedTest(name = "watched for {0} ms")
  @ValueSource(longs = {0, 45_000})
  void anOutageLastsUntilWhatWasWrittenDuringItsWaitHasBeenRead(long watchedForMs) {
    TestNode node = begun(CUT, 1);
    idleUntil(node, 0, 130_000);
    node.failOverFor(65_000);
    for (int offset = 0; offset < 200; offset++) {
      String line = offset == 199 ? sale(1, 131_000) : record("tick", 0, 150_000);
      answer(node, watchedForMs, List.of(200L), part(0, offset, List.of(line)));
    }
    assertThat(node.sealedEvents()).containsExactly("1@131000");
    assertThat(node.sealedUntilMs()).isEqualTo(148_000);
  }

  @Test
  void anOutageEndsThoughAnIdlePartitionKeepsAnotherFromItsEnd() {
    TestNode node = begun(TOPIC, 2);
    node.feed(2, List.of(part(1, 0, List.of(sale(1, 9_000)))));
    while (node.nowMs < 90_000) {
      answer(node, node.nowMs, List.of(1L, 1L), part(0, 0, List.of(sale(2, 50_000))));
    }
    assertThat(node.sealedUntilMs()).isEqualTo(7_000);
  }

  @Test
  void aNodeClosesOnlyOnceItHasSavedWhatAnIdlePartitionHeldBack() {
    TestNode node = begun(TOPIC, 2);
    Part waiting = part(0, 0, List.of(sale(1, 50_000)));
    for (int request = 0; request < 2; request++) {
      assertThat(node.topic().prepareToClose(node.clock())).isFalse();
      answer(node, 0, List.of(1L + request, 0L), waiting);
    }
    assertThat(node.topic().prepareToClose(node.clock())).isTrue();
    assertThat(node.status().records().saved()).isOne();
  }

  @Test
  void aNodeWhoseTopicIsGoneCanStillClose() {
    TestNode node = begun(TOPIC, 1);
    node.feed(TopicPost.saying(TopicPost.aboutAMissingTopic("t")));
    assertThat(node.topic().prepareToClose(node.clock())).isFalse();
    node.runUntil(node.nowMs + 10_001);
    assertThat(node.topic().prepareToClose(node.clock())).isTrue();
  }

  @ParameterizedTest(name = "given up: {0}")
  @ValueSource(booleans = {false, true})
  void oneWhoseTopicIsOutOfReachClosesOnlyWhenThatIsReadOrGivenUp(boolean givesUp) {
    TestNode node = begun(TOPIC, 1);
    node.topic().declareGap(node.clock());
    answer(node, 0, List.of(0L), part(0, 0, List.of()));
    while (node.nowMs < 200_000) {
      assertThat(node.topic().prepareToClose(node.clock())).isFalse();
      node.runUntil(node.nowMs + 1000);
    }
    assertThat(waiting(node)).contains("It closes once it has read its topic");
    if (givesUp) {
      node.topic().declareGap(node.clock());
    } else {
      answer(node, 0, List.of(1L), part(0, 0, List.of(sale(1, 65_000))));
    }
    assertThat(node.topic().prepareToClose(node.clock())).isTrue();
    assertThat(node.status().records().saved()).isEqualTo(givesUp ? 0 : 1);
  }

  /** Half a second passes after the post. */
  private static void answer(TestNode node, long watchedForMs, List<Long> ends, Part part) {
    var topic = new Description("t", "id", ends.size(), false);
    node.feed(new TopicPost("", "id", topic, node.clock(), watchedForMs, 0, ends, List.of(part)));
    node.runUntil(node.nowMs + 500);
  }

  @Test
  void aReaderThatIsAlwaysSlowStillSeals() {
    TestNode node = begun(CUT, 1);
    while (node.nowMs < 300_000) {
      node.feed(ONE, node.clock(), List.of(idle(node, 0)));
      node.runUntil(node.nowMs + 2_000);
    }
    assertThat(node.sealedUntilMs()).isGreaterThan(280_000);
  }

  @Test
  void pausesThatRecurHoldAnEpochOnlyUntilTheBrokersHaveAnsweredForAMinute() {
    TestNode node = begun(CUT, 1);
    while (node.nowMs < 400_000) {
      node.runUntil(node.nowMs + 5_000);
      idleUntil(node, 0, node.nowMs + 7_000);
    }
    assertThat(node.nowMs - node.sealedUntilMs()).isBetween(85_000L, 110_000L);
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void messagesThatExpireWhileTheClusterIsDownAreAGapThoughNoneFollows() {
    TestNode node = begun(CUT, 1);
    node.feed(1, List.of(part(0, 0, List.of(sale(1, 60_000)))));
    node.restartAll(100_000, 0);
    node.feed(1, List.of(Part.leap(0, 1, 21, true)));
    node.feed(1, List.of(idle(node, 21)));
    node.runUntil(170_000);
    node.feed(1, List.of(part(0, 21, List.of(sale(2, 170_000)))));
    node.runUntil(171_000);
    assertThat(node.gaps()).contains(61_000L, 159_000L).endsWith(162_000L);
  }

  /** The lost messages are of the times from 10 s to 35 s. */
  @ParameterizedTest(name = "a {0} of {1} ms, written at {2} ms")
  @CsvSource({"sale, 2000, 2000", "audit, 2000, 2000", "audit, 16000, 36000", "sale, 16000, 16000"})
  void anOldRecordAfterALossDoesNotEndItsGap(String type, long timeMs, long writtenMs) {
    TestNode node = begun(TOPIC, 1);
    node.feed(1, List.of(part(0, 0, List.of(sale(1, 2_000), record("tick", 0, 10_000)))));
    node.feed(1, List.of(Part.leap(0, 2, 22, true)));
    byte[] value = part(0, 22, List.of(record(type, 1, timeMs))).messages().getFirst().value();
    var old = new Message(22, 0, Shop.NOON_MS + writtenMs, false, value);
    node.feed(1, List.of(new Part(0, 22, 23, 0, false, 0, List.of(old))));
    node.feed(1, List.of(part(0, 23, List.of(record("tick", 0, 45_000)))));
    node.runUntil(61_000);
    assertThat(node.gaps()).contains(10_000L, 35_000L);
  }

  @Test
  void aFirstEpochInWhichATopicWasFoundEmptiedIsAGapAfterWhichStatesBeginOff() {
    var node = new TestNode("'topic': 't', 'lateness': '2s', 'states': 'off'");
    node.runUntil(60_000);
    node.feed(1, List.of());
    var leap = Part.leap(0, TopicPost.NO_OFFSET, 7, false);
    node.feed(new TopicPost("", "id", ONE, 0, 0, Shop.NOON_MS + 50, List.of(), List.of(leap)));
    node.failOverFor(0);
    node.feed(1, List.of(part(0, 7, List.of(sale(1, 9_000)))));
    node.runUntil(61_000);
    assertThat(node.gaps()).containsExactly(0L);
    assertThat(node.batches)
        .filteredOn(Batch::restate)
        .map(Batch::epoch)
        .containsExactly(TestNode.FIRST_EPOCH + 1);
  }

  @Test
  void aLossInAQuietPartitionDoesNotLastUntilItsNextRecord() {
    TestNode node = begun(TOPIC, 1);
    node.feed(1, List.of(Part.leap(0, 0, 7, true)));
    node.runUntil(600_000);
    node.feed(1, List.of(part(0, 7, List.of(sale(1, 600_000)))));
    node.runUntil(601_000);
    assertThat(node.gaps()).endsWith(120_000L);
  }

  @Test
  void whatWasUnreadInAPartitionThatTheNewTopicLacksIsAGap() {
    TestNode node = begun(TOPIC, 2);
    node.feed(2, List.of(part(0, 0, List.of(record("tick", 0, 30_000)))));
    node.feed(new Description("t", "other", 1, false), 0, List.of());
    node.runUntil(61_000);
    assertThat(node.sealedUntilMs()).isEqualTo(28_000);
    assertThat(node.gaps()).hasSize(280);
  }

  @Test
  void theRecordsOfAnotherTopicDoNotShowWhatWasUnreadInTheLast() {
    TestNode node = begun(TOPIC, 1);
    node.failOverFor(0);
    var other = new Description("u", "other", 1, false);
    node.feed(other, 0, List.of());
    node.feed(other, 0, List.of(part(0, 0, List.of(record("tick", 0, 1_000), sale(1, 50_000)))));
    node.runUntil(61_000);
    assertThat(node.gaps()).hasSize(480);
  }

  @Test
  void leadersThatDisagreeOnTheTopicReadNeitherAgain() {
    TestNode node = begun(TOPIC, 2);
    node.feed(2, List.of(part(1, 0, List.of(sale(1, 1_000), sale(2, 2_000)))));
    var other = new Description("u", "other", 1, false);
    node.feed(other, 0, List.of());
    node.feed(other, 0, List.of(part(0, 0, List.of(sale(3, 9_000)))));
    node.runUntil(61_000);

    node.failOverFor(0);
    assertThat(node.feed(2, List.of()).partitions())
        .map(TopicPosition.Partition::offset)
        .containsExactly(0L, 2L);
    node.failOverFor(0);
    assertThat(node.feed(other, 0, List.of()).partitions())
        .map(TopicPosition.Partition::offset)
        .containsExactly(1L);
  }

  @Test
  void aTopicIsNotReadWhileItIsCompactedAndWhatWasUnreadThenIsAGap() {
    TestNode node = begun(TOPIC, 1);
    List<Part> parts = List.of(part(0, 0, List.of(sale(1, 1_000), sale(2, 50_000))));
    node.feed(new Description("t", "id", 1, true), 0, parts);
    node.runUntil(61_000);
    assertThat(node.sealedUntilMs()).isZero();
    assertThat(waiting(node)).contains("t is compacted");

    node.failOverFor(0);
    node.feed(1, parts);
    node.runUntil(62_000);
    assertThat(node.gaps()).hasSize(480);
    assertThat(node.sealedEvents()).containsExactly("1@1000");
  }

  @Test
  void aSuccessorKnowsUnderWhichLeaderItsOffsetWasReached() {
    TestNode node = begun(TOPIC, 1);
    node.feed(1, List.of(new Part(0, 0, 5, 3, false, 0, List.of())));
    node.failOverFor(0);
    assertThat(node.feed(1, List.of()).partitions())
        .extracting("offset", "leaderEpoch", "waits")
        .containsExactly(tuple(5L, 3, false));
  }

  @Test
  void aSuccessorKnowsTheLastMessageThatWasReadOrSkipped() {
    TestNode node = begun(TOPIC, 1);
    Part part = part(0, 0, List.of(sale(1, 1_000), "no JSON"));
    node.feed(1, List.of(part));
    node.failOverFor(0);
    assertThat(part.messages()).map(readBy(node)::endWith).containsExactly(true, false);

    node.feed(1, List.of(part(0, 1, List.of("no JSON"))));
    node.topic().skip(0, 1, false, node.clock());
    node.failOverFor(0);
    assertThat(part.messages()).map(readBy(node)::endWith).containsExactly(false, true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"journal.5", "journal.6"})
  void offsetsOfEarlierVersionsVouchForNoMessage(String id) throws IOException {
    var node = new TestNode(TOPIC);
    node.position = Optional.of(Files.readAllBytes(Golden.DATA.resolve(id + "/topic-position")));
    node.failOverFor(30_000);
    assertThat(readBy(node)).isEqualTo(ReadMessages.unknownBefore(1));
  }

  private static ReadMessages readBy(TestNode node) {
    return node.feed(1, List.of()).partitions().getFirst().read();
  }

  private static String waiting(TestNode node) {
    return String.valueOf(node.topic().status(Optional.empty(), node.clock()).waiting());
  }

  private static Part idle(TestNode node, long offset) {
    return new Part(0, offset, offset, 0, false, node.clock(), List.of());
  }

  private static void idleUntil(TestNode node, long offset, long timeMs) {
    while (node.nowMs < timeMs) {
      node.feed(ONE, node.clock(), List.of(idle(node, offset)));
      node.runUntil(node.nowMs + 100);
    }
  }
}
