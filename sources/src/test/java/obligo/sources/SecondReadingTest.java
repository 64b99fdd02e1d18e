package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static obligo.sources.TopicSourceTest.TOPIC;
import static obligo.sources.TopicSourceTest.part;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.golden.KnownBug;
import obligo.model.DelayedEvent;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Message;
import obligo.sources.topics.TopicPost.Part;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A journal that is lost had judged the first 5 seconds, with a lateness of 2. */
class SecondReadingTest {
  private static final String CUT = TOPIC + ", 'idle': 'cut'";
  private static final String TICK = record("tick", 0, 7_000);

  @Test
  void aLateMessageBeyondWhatMustHaveBeenReadIsSaved() {
    TestNode node = readingAgain(TOPIC, 1);
    node.feed(
        1,
        List.of(
            part(0, 0, List.of(record("tick", 0, 6_900), sale(1, 4_900), TICK, sale(2, 4_000)))));
    assertThat(saved(node)).isEqualTo(1);
  }

  @Test
  void aRepeatOfAJudgedMessageIsNotSavedThoughItsPartitionIsReadFirst() {
    TestNode node = readingAgain(TOPIC, 2);
    List<String> rest = List.of(sale(1, 4_000), sale(2, 4_000));
    assertThat(node.feed(2, List.of(part(0, 0, List.of(TICK, rest.getFirst())))).partitions())
        .map(TopicPosition.Partition::waits)
        .containsExactly(true, false);
    node.feed(2, List.of(part(1, 0, List.of(sale(1, 4_000), TICK))));
    node.failOverFor(0);
    node.topic().passOverEpochsBefore(TestNode.FIRST_EPOCH + 50, List.of());
    node.feed(2, List.of(part(0, 1, rest)));
    assertThat(saved(node)).isEqualTo(1);
    assertThat(node.status().records().repeated()).isEqualTo(1);
  }

  @Test
  void whatWasWrittenToIdlePartitionsAfterTheirCutIsSaved() {
    TestNode node = readingAgain(CUT, 2);
    node.feed(2, List.of(written(0, 0, sale(1, 4_000), 6_900)));
    node.feed(2, List.of(written(0, 1, sale(2, 4_000), 9_000)));
    node.feed(2, List.of(written(1, 0, sale(3, 4_000), 9_000)));
    node.feed(2, List.of(written(0, 1, sale(2, 4_000), 9_000)));
    assertThat(saved(node)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {TOPIC, CUT})
  void anOperatorsGapMakesNoJudgedMessageCountAgain(String members) {
    TestNode node = readingAgain(members, 1);
    node.topic().declareGap(node.clock());
    node.feed(1, List.of(part(0, 0, List.of(sale(1, 4_000)))));
    assertThat(saved(node)).isZero();
  }

  @ParameterizedTest(name = "with a failover before its seal: {0}")
  @ValueSource(booleans = {false, true})
  void aLateMessageThatTheLostJournalReadBeforeItsLastSealIsNotSavedAgain(boolean failsOver) {
    List<Part> parts = List.of(part(0, 0, List.of(TICK, sale(1, 4_000))));
    TestNode lost = TopicSourceTest.begun(TOPIC + ", 'max_lateness': '2s'", 1);
    lost.feed(1, parts);
    if (failsOver) {
      lost.failOverFor(0);
    }
    lost.runUntil(61_000);
    assertThat(lost.sealedEvents()).containsExactly("1@4000");

    TestNode node = readingAgain(TOPIC, 1, lastBookmarkOf(lost));
    node.feed(1, parts);
    assertThat(saved(node)).as("saved again").isZero();
    node.feed(1, List.of(part(0, 2, List.of(sale(2, 4_000)))));
    assertThat(saved(node)).as("one that it had not read").isEqualTo(1);
  }

  @Test
  void aLateMessageWaitsForTheJudgedStragglersOfOtherPartitions() {
    Part first = part(0, 0, List.of(TICK, sale(1, 4_000)));
    List<String> ofSecond = List.of(TICK, record("tick", 0, 16_000), sale(1, 4_000));
    TestNode lost = TopicSourceTest.begun(TOPIC + ", 'max_lateness': '2s'", 2);
    lost.feed(2, List.of(part(0, 0, List.of(TICK)), part(1, 0, ofSecond)));
    lost.runUntil(61_000);
    assertThat(lost.sealedEvents()).containsExactly("1@4000");

    TestNode node = readingAgain(TOPIC, 2, lastBookmarkOf(lost));
    node.feed(2, List.of(first, part(1, 0, ofSecond.subList(0, 1))));
    node.feed(2, List.of(part(1, 1, ofSecond.subList(1, 3))));
    node.feed(2, List.of(part(0, 1, List.of(sale(1, 4_000)))));
    assertThat(saved(node)).isZero();
    assertThat(node.status().records().repeated()).isEqualTo(1);
  }

  @Test
  void aTopicWithNoStragglerSendsNoBookmark() {
    TestNode node = TopicSourceTest.begun(TOPIC, 1);
    node.feed(1, List.of(part(0, 0, List.of(sale(1, 4_000), sale(2, 2_500), TICK))));
    node.runUntil(61_000);
    assertThat(node.sealedEvents()).hasSize(2);
    assertThat(node.batches).allMatch(it -> it.marks().bookmark().isEmpty());
  }

  @Test
  void anotherTopicsBookmarkPassesOverNothing() {
    TestNode node = readingAgain(TOPIC, 1, List.of(1L, 2L));
    node.feed(1, List.of(part(0, 0, List.of(TICK, sale(1, 4_000)))));
    assertThat(saved(node)).isEqualTo(1);
  }

  @Test
  void aStragglerThatNoBookmarkCoversIsMarkedAsAPossibleRepeat() {
    TestNode node = afterAJudgedStragglerWithNoBookmark();
    assertThat(node.stepToClose()).isFalse();
    assertThat(node.batches.stream().flatMap(it -> it.delayed().stream()))
        .map(DelayedEvent::mayRepeat)
        .containsExactly(true);
  }

  @Test
  @KnownBug(value = "no-bookmark", fails = "saved again")
  void norIsItSavedAgain() {
    assertThat(saved(afterAJudgedStragglerWithNoBookmark())).as("saved again").isZero();
  }

  private static TestNode afterAJudgedStragglerWithNoBookmark() {
    TestNode node = TopicSourceTest.begun(TOPIC, 1);
    node.loseItsSite(60_000, 60_000);
    node.noteForgottenRecords();
    node.topic().passOverEpochsBefore(TestNode.FIRST_EPOCH + 50, List.of());
    node.feed(1, List.of());
    node.feed(1, List.of(Part.leap(0, TopicPost.NO_OFFSET, 0, false)));
    node.feed(1, List.of(part(0, 0, List.of(TICK, sale(1, 4_000)))));
    return node;
  }

  private static List<Long> lastBookmarkOf(TestNode node) {
    return node.batches.stream()
        .map(it -> it.marks().bookmark())
        .filter(it -> !it.isEmpty())
        .toList()
        .getLast();
  }

  private static Part written(int partition, long offset, String line, long writtenMs) {
    byte[] value = part(partition, offset, List.of(line)).messages().getFirst().value();
    var message = new Message(offset, 0, Shop.NOON_MS + writtenMs, false, value);
    return new Part(partition, offset, offset + 1, 0, false, 0, List.of(message));
  }

  private static long saved(TestNode node) {
    return node.status().records().saved();
  }

  private static TestNode readingAgain(String members, int partitions) {
    return readingAgain(members, partitions, List.of());
  }

  private static TestNode readingAgain(String members, int partitions, List<Long> bookmark) {
    TestNode node = TopicSourceTest.begun(members, partitions);
    node.topic().passOverEpochsBefore(TestNode.FIRST_EPOCH + 50, bookmark);
    return node;
  }
}
