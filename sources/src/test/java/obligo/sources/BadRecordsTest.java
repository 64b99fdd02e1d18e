package obligo.sources;

import static obligo.sources.TestNode.sale;
import static obligo.sources.records.MappingTest.BASKETS;
import static obligo.sources.records.MappingTest.basket;
import static obligo.sources.records.MappingTest.noise;
import static obligo.sources.records.MappingTest.tickUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.LongStream;
import obligo.sources.batches.RecordCounts;
import obligo.sources.settings.Source;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sources whose {@code bad} is {@code gap}. */
class BadRecordsTest {
  private static final String GAP = BASKETS + "'bad': 'gap', ";
  private static final String GUESSED = GAP + "'lateness': '1s', 'retry': '1s', 'writers': ['w']";

  private static List<Long> epochs(long fromMs, long throughMs) {
    return LongStream.rangeClosed(fromMs / 100, throughMs / 100).mapToObj(it -> it * 100).toList();
  }

  private static RecordCounts.Bad badOf(TestNode node) {
    return Objects.requireNonNull(node.status().records().bad());
  }

  @Test
  void onlyItsOwnEpochIsAGapAndItsCountOutlivesTheLeader() {
    var node = new TestNode(GUESSED);
    tickUntil(500, node);
    RecordCounts counts =
        node.post("w", basket(1, 150, 1) + basket(2, 250, 2, "'x'") + basket(3, 260, 3));
    assertThat(List.of(counts.saved(), counts.passedOver())).containsExactly(2L, 0L);
    node.failOverFor(100);
    tickUntil(10_000, node);
    node.failOverFor(100);

    assertThat(node.sealedEvents()).containsExactly("1@100", "3@200");
    assertThat(node.gaps()).containsExactly(200L);
    assertThat(badOf(node)).isEqualTo(counts.bad());
    assertThat(badOf(node).last()).startsWith("line 2: for /items/1, field \"n\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'is': 'basket', 'items': [5]}",
        "{'is': 'basket', 'items': [5], 'ts': 9000000000000}",
        "{'is': 'basket', 'items': [5, ",
        "{'is': 'bas",
        "[INFO] started"
      })
  void oneWithNoTimeLeavesAGapInAllThatIsOpenAndSparesTheNextLine(String line) {
    var node = new TestNode(GUESSED);
    tickUntil(3000, node);
    node.runUntil(3050);
    node.post("w", line + "\n" + basket(1, 3000, 1) + basket(2, 3000, 2));
    node.failOverFor(100);
    tickUntil(10_000, node);

    assertThat(node.sealedEvents()).containsExactly("1@3000", "2@3000");
    assertThat(node.gaps()).isEqualTo(epochs(2000, 4050));
    assertThat(badOf(node).count()).isOne();
  }

  @Test
  void theStatusNamesTheTypesThatArePassedOver() {
    var node = new TestNode("'time': '/ts', 'unit': 'ms', 'lateness': '1s', 'writers': ['w']");
    node.post("w", "{'type': 'renamed'} {'type': 'beat'} {'type': 'beat'}");

    assertThat(node.status().passedOverTypes()).containsExactly("beat", "renamed");
  }

  @Test
  void aLongNameIsCutBetweenItsCharactersAndSaysSo() {
    String emoji = Character.toString(0x1F600);
    var node = new TestNode("'time': '/ts', 'unit': 'ms', 'lateness': '1s', 'writers': ['w']");
    node.post("w", "{'type': 'ab" + emoji.repeat(100) + "'}");

    assertThat(node.status().passedOverTypes()).containsExactly("ab" + emoji.repeat(37) + "...");
  }

  @Test
  void aLateOneIsCountedAsLateAndLeavesAGapInTheFirstOpenEpoch() {
    var node = new TestNode(GUESSED);
    tickUntil(3000, node);
    node.runUntil(3050);
    assertThat(node.post("w", basket(1, 150, "'x'")).late()).isOne();
    tickUntil(15_000, node);
    assertThat(node.gaps()).containsExactly(2000L);
  }

  @Test
  void sentAgainItLeavesNoSecondGapAndItsCorrectionIsNoRepeat() {
    var node = new TestNode(GUESSED + ", 'id': ['/id']");
    tickUntil(500, node);
    node.post("w", basket(1, 150, "'x'"));
    assertThat(node.post("w", basket(1, 150, 7)).saved()).isOne();
    tickUntil(3000, node);
    assertThat(node.post("w", basket(1, 150, "'x'")).late()).isZero();
    tickUntil(6000, node);
    assertThat(node.gaps()).containsExactly(100L);
  }

  @Test
  void anExactWritersOneWithNoTimeMayHaveHadAnyThatItCouldStillSend() {
    var node = new TestNode(GAP + "'writers': ['w'], 'exact': true, 'max_ahead': '2s'");
    node.post("w", 1, 0, "");
    node.post("w", 2, 500, "");
    node.nowMs = 1000;
    node.post("w", 3, 900, "17");
    node.failOverFor(4000);
    node.post("w", 3, 900, "17");
    node.post("w", 4, 5000, "");
    node.runUntil(5100);
    assertThat(node.gaps()).isEqualTo(epochs(500, 3000));
    assertThat(badOf(node).count()).isOne();
  }

  @Test
  void byArrivalItsEpochIsThatOfItsPost() {
    var node = new TestNode("'time': 'arrival', 'bad': 'gap'");
    node.runUntil(550);
    node.post("", "oops\n" + sale(1, 0));
    node.runUntil(2000);
    assertThat(node.sealedEvents()).containsExactly("1@500");
    assertThat(node.gaps()).containsExactly(500L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          {'type': 'sale', 'n': 'x', 'm': {'a': [{}]}}
          {'m': {'a': [{}]}}
          {'type': 'sale', 'type': 'sale', 'm': {'a': [{}]}}
          {'type': 'sale', 'n': {'type': 'sale', 'n': 7}}
          17
          """)
  void theRecordsBesideItInAListAreRead(String bad) {
    Source source = Shop.source("'time': 'arrival', 'id': '/n', 'bad': 'gap'");
    assertThat(Shop.read(source, "[%s, %s, %s, %2$s]".formatted(sale(1, 0), bad, sale(2, 0)), 0))
        .map(it -> it.event() == null ? it.flaw() != null : it.event().words()[0])
        .containsExactly(1L, true, 2L, true);
  }

  @Test
  void aListThatIsNotJsonIsRefusedWhole() {
    Source source = Shop.source("'time': 'arrival', 'bad': 'gap'");
    assertThatThrownBy(() -> Shop.read(source, "[" + sale(1, 0) + " oops, " + sale(2, 0) + "]", 0))
        .hasMessageContaining("not JSON");
  }

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {0, 1, 2, 3, 4, 5, 6, 7})
  void aTopicGoesOnAndNoBadMessagesTimeIsSealed(long seed) {
    var random = new Random(seed);
    var node = new TestNode(GAP + "'topic': 't', 'lateness': '200ms'");
    List<String> log = new ArrayList<>();
    List<String> good = new ArrayList<>();
    List<Long> bad = new ArrayList<>();
    for (long timeMs = 0; timeMs < 30_000; timeMs += 100) {
      int kind = random.nextInt(timeMs < 20_000 ? 20 : 1);
      log.add(kind == 1 ? "{'cut" : basket(0, timeMs, 1, kind == 2 ? "'x'" : 2));
      if (kind == 1 || kind == 2) {
        bad.add(timeMs);
      } else {
        good.addAll(List.of("1@" + timeMs, "2@" + timeMs));
      }
    }
    log.add(noise(31_000));
    node.failOverFor(40_000);
    TopicPosition at = node.feed(1, List.of());
    for (int rounds = 0; node.sealedUntilMs() < 30_000; rounds++) {
      assertThat(rounds).as("%s", node.status()).isLessThan(3000);
      long from = at.partitions().getFirst().offset();
      var some = log.stream().skip(Math.max(0, from)).limit(random.nextInt(12)).toList();
      at =
          node.feed(
              new TopicPost.Description("t", "id", 1, false),
              node.clock(),
              node.nowMs,
              List.of(TopicSourceTest.part(0, from, some)));
      node.runUntil(node.nowMs + 50);
      if (random.nextInt(15) == 0) {
        node.failOverFor(10);
      }
    }
    assertThat(node.sealedEvents()).isEqualTo(good);
    assertThat(node.gaps()).containsAll(bad).allMatch(timeMs -> timeMs < 20_500);
    assertThat(badOf(node).count()).isEqualTo(bad.size());
    assertThat(badOf(node).last()).startsWith("partition 0, offset " + bad.getLast() / 100);
  }
}
