package obligo.sources.topics;

import static obligo.sources.TestNode.sale;
import static obligo.sources.TopicSourceTest.TOPIC;
import static obligo.sources.TopicSourceTest.begun;
import static obligo.sources.TopicSourceTest.part;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import obligo.sources.TestNode;
import obligo.sources.batches.EpochLimits;
import obligo.sources.batches.RecordCounts;
import obligo.sources.topics.TopicPost.Description;
import obligo.sources.topics.TopicPost.Part;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a day's outage, a topic has more than its source can save before a seal. */
class BacklogScanTest {
  private static final int POST = 10_000;

  private record Log(long end, LongFunction<String> lines) {}

  private TestNode node = new TestNode(TOPIC);
  private List<Log> logs = List.of();

  @ParameterizedTest(name = "with a failover after the first seal: {0}")
  @ValueSource(booleans = {false, true})
  void aKeptRecordIsInTimeThoughManyEventsLieBeforeIt(boolean failsOver) {
    begin(new Log(260_000, it -> sale(it, it == 259_999 ? 1_500 : it)));
    readUntil(() -> node.sealedUntilMs() > 0);
    if (failsOver) {
      node.failOverFor(0);
    }
    readUntil(() -> node.sealedUntilMs() > 257_000);
    assertThat(node.status().records()).isEqualTo(new RecordCounts(260_000, 0, 0, 0));
    assertThat(node.sealedEvents()).contains("259999@1500");
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void anOutageEndsWithNoGapThoughItsBacklogExceedsTheRoomForOpenEpochs() {
    begin(new Log(800_000, it -> sale(it, it * 100)));
    assertThat(readUntil(() -> node.sealedUntilMs() > 0)).isLessThan(30 + 800_000 / POST);
    readUntil(() -> node.sealedUntilMs() > 5_000_000);
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void theSecondOfAKeptRecordBeyondThatRoomIsAGap() {
    begin(new Log(50_000, it -> sale(it, it == 49_999 ? 7_050 : it * 100)));
    readUntil(() -> node.sealedUntilMs() > 4_990_000);
    assertThat(node.gaps()).hasSize(10).startsWith(7_000L);
    assertThat(node.status().records()).isEqualTo(new RecordCounts(50_000, 1, 0, 0));
  }

  @Test
  void butNotThatOfARepeat() {
    logs = List.of(new Log(50_000, it -> it == 49_999 ? sale(70, 7_000) : sale(it, it * 100)));
    node = begun(TOPIC + ", 'repeats_within': '2h'", 1);
    node.failOverFor(86_400_000);
    readUntil(() -> node.sealedUntilMs() > 4_990_000);
    assertThat(node.gaps()).isEmpty();
    assertThat(node.status().records()).isEqualTo(new RecordCounts(49_999, 0, 1, 0));
  }

  /** The heap has room for 3,000 ids, and a scan for 600. */
  @ParameterizedTest(name = "{1} from the {0}th on")
  @CsvSource({"4000, 1", "1000, 1500"})
  void norThatOfRepeatsWhoseIdsHaveNoRoom(long first, long repeats) {
    LongFunction<String> original = it -> sale(it, it * 100);
    logs =
        List.of(
            new Log(6_000 + repeats, it -> original.apply(it < 6_000 ? it : first + it - 6_000)));
    node = begun(new TestNode(TOPIC + ", 'repeats_within': '2h'", 100_000, EpochLimits.NONE), 1);
    node.failOverFor(86_400_000);
    readUntil(() -> node.sealedUntilMs() > 590_000);
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void soIsItIfTheJournalFillsFirst() {
    begin(new Log(260_000, it -> sale(it, it == 259_999 ? 1_500 : it)));
    readUntil(() -> node.sealedUntilMs() > 0);
    node.topic().refuse(TopicPost.saying(""), "the disk is full", node.clock());
    readUntil(() -> node.sealedUntilMs() > 2_000);
    assertThat(node.gaps()).hasSize(10).startsWith(1_000L);
  }

  @Test
  void aKeptRecordIsInTimeThoughAnIdlePartitionKeptItFromBeingRead() {
    var busy = new Log(30_000, it -> sale(it, it == 29_999 ? 1_500 : it * 10));
    begin(busy, new Log(1, _ -> sale(-1, 9_000)));
    readUntil(() -> node.sealedUntilMs() > 0);
    logs = List.of(busy, new Log(2, _ -> sale(-2, 300_000)));
    readUntil(() -> node.sealedUntilMs() > 297_000);
    assertThat(node.status().records()).isEqualTo(new RecordCounts(30_002, 0, 0, 0));
  }

  @Test
  void orARecordThatCannotBeParsed() {
    List<String> lines = List.of(sale(1, 9_000), "no JSON", sale(2, 1_500));
    begin(new Log(lines.size(), it -> lines.get((int) it)));
    readUntil(() -> node.sealedUntilMs() > 0);
    node.topic().skip(0, 1, false, node.clock());
    readUntil(() -> node.status().records().saved() == 2);
    assertThat(node.sealedEvents()).containsExactly("2@1500");
  }

  @Test
  void manyFlawsHideNoKeptRecord() {
    begin(new Log(5_000, it -> it % 4_999 == 0 ? sale(it, 9_000 - it) : "no JSON"));
    readUntil(() -> node.sealedUntilMs() > 0);
    assertThat(node.sealedUntilMs()).isEqualTo(4_000);
  }

  @Test
  void manyStragglersShareLongerSlots() {
    var stragglers = new Stragglers(0);
    LongStream.range(0, 50_000).forEach(it -> stragglers.add(0, it, it * 1000, null));
    stragglers.dropSaved((_, after) -> after <= 7, _ -> false);
    assertThat(stragglers.fromMs()).isEqualTo(4_000);
    assertThat(stragglers.giveUpOldest()).isEqualTo(8_000);
  }

  private void begin(Log... partitions) {
    logs = List.of(partitions);
    node = begun(TOPIC, logs.size());
    node.failOverFor(86_400_000);
  }

  /** Posts twice a second what the node asks for. Returns how many posts it took. */
  private int readUntil(BooleanSupplier isDone) {
    int posts = 0;
    for (; !isDone.getAsBoolean(); posts++) {
      assertThat(posts).as("posts").isLessThan(200);
      var topic = new Description("t", "id", logs.size(), false);
      List<Long> ends = logs.stream().map(Log::end).toList();
      node.feed(new TopicPost("", "id", topic, node.clock(), 120_000, 0, ends, nextParts()));
      node.runUntil(node.nowMs + 500);
    }
    return posts;
  }

  private List<Part> nextParts() {
    List<Part> parts = new ArrayList<>();
    for (TopicPosition.Partition at : node.topic().position(node.clock()).partitions()) {
      Log log = logs.get(parts.size());
      var offsets = LongStream.range(at.offset(), Math.min(log.end, at.offset() + POST));
      parts.add(part(parts.size(), at.offset(), offsets.mapToObj(log.lines).toList()));
    }
    return parts;
  }
}
