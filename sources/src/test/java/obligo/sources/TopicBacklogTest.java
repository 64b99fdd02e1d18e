package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static obligo.sources.TopicSourceTest.TOPIC;
import static obligo.sources.TopicSourceTest.begun;
import static obligo.sources.TopicSourceTest.part;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.sources.batches.RecordCounts;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Description;
import obligo.sources.topics.TopicPost.Part;
import org.junit.jupiter.api.Test;

/** Messages that have waited in Kafka count as they would have if they had been read at once. */
class TopicBacklogTest {
  private static final long HOUR_MS = 3_600_000;

  @Test
  void theOriginalIsKeptThoughItsRepeatIsInAnEarlierPart() {
    TestNode node = begun(TOPIC, 2);
    answer(
        node,
        List.of(2L, 2L),
        part(0, 0, List.of(sale(1, 1_000), sale(2, 8_000))),
        part(1, 0, List.of(sale(2, 2_000), sale(1, 9_000))));
    assertThat(eventsInTheEnd(node)).containsExactly("1@1000", "2@2000");
  }

  @Test
  void aRepeatWaitsForAPartitionThatIsStillBeingFetched() {
    TestNode node = begun(TOPIC, 2);
    Part repeat = part(0, 0, List.of(sale(1, 8_000)));
    List<Long> ends = List.of(1L, 2L);
    answer(node, ends, repeat, part(1, 0, List.of()));
    answer(node, ends, repeat, part(1, 0, List.of(sale(2, 500))));
    node.failOverFor(0);
    answer(node, ends, repeat, part(1, 1, List.of(sale(1, 1_000))));
    assertThat(eventsInTheEnd(node)).containsExactly("2@500", "1@1000");
  }

  @Test
  void aRepeatWaitsForAPartitionThatWasToldToWait() {
    TestNode node = begun(TOPIC, 2);
    Part repeat = part(0, 0, List.of(sale(1, 27_000)));
    Part original = part(1, 0, List.of(sale(1, 20_000)));
    List<Long> ends = List.of(1L, 1L);
    answer(node, ends, original);
    answer(node, ends, repeat);
    answer(node, ends, repeat, original);
    assertThat(eventsInTheEnd(node)).containsExactly("1@20000");
  }

  @Test
  void aRepeatWaitsForAPartitionThatThePostHadNoRoomFor() {
    TestNode node = begun(TOPIC, 2);
    Part repeat = part(0, 0, List.of(sale(1, 8_000)));
    answer(node, List.of(1L, 1L), repeat);
    answer(node, List.of(1L, 1L), repeat, part(1, 0, List.of(sale(1, 1_000))));
    assertThat(eventsInTheEnd(node)).containsExactly("1@1000");
  }

  @Test
  void aRepeatWaitsForAPartitionThatHasHalted() {
    TestNode node = begun(TOPIC, 2);
    Part repeat = part(0, 0, List.of(sale(1, 8_000)));
    List<Long> ends = List.of(1L, 2L);
    answer(node, ends, repeat, part(1, 0, List.of("no JSON", sale(1, 1_000))));
    answer(node, ends, repeat);
    node.topic().skip(1, 0, false, node.clock());
    answer(node, ends, repeat, part(1, 1, List.of(sale(1, 1_000))));
    assertThat(eventsInTheEnd(node)).containsExactly("1@1000");
  }

  @Test
  void repeatsThatEachLieBeforeTheOthersOriginalDoNotWaitForEachOther() {
    TestNode node = begun(TOPIC, 2);
    answer(
        node,
        List.of(2L, 2L),
        part(0, 0, List.of(sale(1, 2_000), sale(2, 1_000))),
        part(1, 0, List.of(sale(2, 2_500), sale(1, 1_000))));
    assertThat(node.status().records()).isEqualTo(new RecordCounts(2, 0, 2, 0));
  }

  @Test
  void aRecordThatWaitsForAnIdlePartitionStatesTheTimeAfterAStop() {
    TestNode node = begun(TOPIC + ", 'idle': 'cut'", 2);
    node.feed(2, List.of(part(0, 0, List.of(sale(1, node.nowMs))), idle(node)));
    node.runUntil(61_000);
    node.restartAll(HOUR_MS, 0);
    Part fresh = part(0, 1, List.of(sale(2, node.nowMs), record("tick", 0, node.nowMs + 3_000)));
    node.runUntil(node.nowMs + 3_000);
    for (int post = 0; post < 200; post++) {
      answer(node, List.of(3L, 0L), fresh, idle(node));
    }
    assertThat(node.sealedEvents()).containsExactly("1@60000", "2@3661000");
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void aCloseThatIsAskedForAgainLaterReadsWhatWasWrittenMeanwhile() {
    TestNode node = begun(TOPIC, 1);
    assertThat(node.topic().prepareToClose(node.clock())).isFalse();
    answer(node, List.of(1L), part(0, 0, List.of(sale(1, 1_000))));
    while (node.nowMs < 120_000) {
      answer(node, List.of(2L));
    }
    assertThat(node.topic().prepareToClose(node.clock())).isFalse();
    while (node.nowMs < 180_000) {
      answer(node, List.of(2L), part(0, 1, List.of(sale(2, 2_000))));
    }
    assertThat(node.topic().prepareToClose(node.clock())).isTrue();
  }

  @Test
  void aNodeThatRefusesPostsDoesNotCloseAsIfItsTopicWereGone() {
    TestNode node = begun(TOPIC, 1);
    Part unread = part(0, 0, List.of(sale(1, 1_000)));
    while (node.nowMs < 80_000) {
      assertThat(node.topic().prepareToClose(node.clock())).isFalse();
      node.topic().refuse(post(node, List.of(1L), unread), "overloaded", node.clock());
      node.runUntil(node.nowMs + 500);
    }
    answer(node, List.of(1L), unread);
    assertThat(node.topic().prepareToClose(node.clock())).isTrue();
  }

  private static Part idle(TestNode node) {
    return new Part(1, 0, 0, 0, false, node.clock(), List.of());
  }

  private static List<String> eventsInTheEnd(TestNode node) {
    while (!node.stepToClose()) {
      assertThat(node.batches).hasSizeLessThan(1_000);
    }
    return node.sealedEvents();
  }

  /** Half a second passes after the post. */
  private static void answer(TestNode node, List<Long> ends, Part... parts) {
    node.feed(post(node, ends, parts));
    node.runUntil(node.nowMs + 500);
  }

  private static TopicPost post(TestNode node, List<Long> ends, Part... parts) {
    var topic = new Description("t", "id", ends.size(), false);
    return new TopicPost("", "id", topic, node.clock(), 0, 0, ends, List.of(parts));
  }
}
