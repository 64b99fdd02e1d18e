package obligo.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.sources.batches.EpochLimits;
import obligo.sources.topics.TopicPosition;
import obligo.sources.topics.TopicPost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

public class TopicSourceTest {
  public static final String TOPIC = "'topic': 't', 'lateness': '2s', 'states': 'snapshot'";
  private static final long DAY_MS = 86_400_000;

  /** Messages with consecutive offsets. */
  public static TopicPost.Part part(int partition, long from, List<String> values) {
    long first = Math.max(0, from);
    List<TopicPost.Message> messages = new ArrayList<>();
    for (String value : values) {
      messages.add(
          new TopicPost.Message(
              first + messages.size(), 0, 0, false, value.replace('\'', '"').getBytes(UTF_8)));
    }
    return new TopicPost.Part(partition, from, first + values.size(), 0, false, 0, messages);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("sources.seeds", 10));
  }

  /** The heap has room for a fifth of the ids, and the history has a silence of hours. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void unevenReadingStalePostsAndFailoversGiveTheBatchesOfTheSortedEvents(long seed) {
    record Sent(int n, long timeMs, long writtenMs) {}
    var random = new Random(seed);
    List<Sent> events = new ArrayList<>();
    List<Sent> written = new ArrayList<>();
    for (int n = 0; n < 15_000; n++) {
      long timeMs = 40L * n + (n > 9_000 ? 7_200_000 : 0);
      events.add(new Sent(n, timeMs, timeMs));
      for (int copies = random.nextInt(50) == 0 ? 2 : 1; copies > 0; copies--) {
        written.add(new Sent(n, timeMs, timeMs + random.nextInt(2_000)));
      }
    }
    written.sort(Comparator.comparingLong(Sent::writtenMs));
    List<List<String>> log = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (Sent each : written) {
      int partition = random.nextInt(2000) == 0 ? 2 : random.nextInt(5) / 4;
      log.get(partition).add(sale(each.n, each.timeMs));
    }
    log.forEach(partition -> partition.add(record("tick", 0, DAY_MS)));

    var node = new TestNode(TOPIC, 100_000 + 1_100_000 * (seed % 2), EpochLimits.NONE);
    node.failOverFor(2 * DAY_MS);
    List<TopicPost.Part> stale = List.of();
    TopicPosition at = node.feed(3, List.of());
    for (int rounds = 0; node.sealedUntilMs() < DAY_MS - 2_000; rounds++) {
      assertThat(rounds).as("%s", node.status()).isLessThan(5_000);
      List<TopicPost.Part> parts = new ArrayList<>();
      for (int number = 0; number < 3; number++) {
        long from = at.partitions().get(number).offset();
        var left = log.get(number).stream().skip(Math.max(0, from));
        parts.add(part(number, from, left.limit(random.nextInt(4) * 150L).toList()));
      }
      at = node.feed(3, random.nextInt(10) == 0 ? stale : parts);
      stale = random.nextBoolean() ? parts : stale;
      if (random.nextInt(20) == 0) {
        node.failOverFor(random.nextInt(600_000));
      }
      node.runUntil(node.nowMs + random.nextInt(200));
    }

    assertThat(node.sealedEvents())
        .isEqualTo(events.stream().map(it -> it.n + "@" + it.timeMs / 100 * 100).toList());
    assertThat(node.gaps()).isEmpty();
    assertThat(node.status().records().repeated()).isEqualTo(written.size() - events.size());
  }

  @Test
  void aRecordThatMayBeARepeatDoesNotBoundALossByItsOwnTime() {
    TestNode node = afterALossAndAFailover(sale(1, 3_000), sale(2, 9_000));
    assertThat(node.gaps()).hasSize(70).endsWith(6_900L);
    assertThat(node.sealedEvents()).containsExactly("1@3000");
  }

  @Test
  void aLossIsRememberedAcrossAFailoverUntilARecordBoundsIt() {
    TestNode node =
        afterALossAndAFailover(record("tick", 0, 3_000), sale(1, 3_000), sale(2, 9_000));
    assertThat(node.gaps()).hasSize(51).endsWith(5_000L);
    assertThat(node.sealedEvents()).containsExactly("1@3000");
  }

  private static TestNode afterALossAndAFailover(String... values) {
    TestNode node = begun(1);
    node.feed(1, List.of(TopicPost.Part.leap(0, 0, 7, true)));
    node.failOverFor(0);
    node.feed(1, List.of(part(0, 7, List.of(values))));
    node.runUntil(61_000);
    return node;
  }

  @Test
  void anOperatorsGapMovesOnlyThePartitionsThatHaveNothingToRead() {
    TestNode node = begun(2);
    node.feed(2, List.of(part(0, 0, List.of(sale(1, 1_000), sale(2, 30_000)))));
    assertThat(node.topic().status(Optional.empty(), node.clock()).waiting())
        .contains("behind: 1.");
    node.topic().declareGap(node.clock());
    node.runUntil(61_000);
    assertThat(node.sealedUntilMs()).isEqualTo(28_000);
    assertThat(node.gaps()).hasSize(280);
  }

  @Test
  void tiesGoByPartitionAndThenByOffset() {
    TestNode node = begun(11);
    node.feed(
        11,
        IntStream.of(10, 2, 0, 1, 3, 4, 5, 6, 7, 8, 9)
            .mapToObj(
                it -> part(it, 0, List.of(sale(100 + it, 0), sale(it, 0), sale(-1 - it, 5_000))))
            .toList());
    node.runUntil(61_000);
    assertThat(node.sealedEvents()).startsWith("100@0", "0@0", "101@0").endsWith("110@0", "10@0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "7",
        "{'type': 'sale', 'n': 'x'}",
        "{'type': 'a'} {'type': 'b'}",
        "\u0000\u0001"
      })
  void aValueThatIsNotOneGoodRecordHaltsItsPartition(String value) {
    TestNode node = begun(1);
    assertThat(
            node.feed(1, List.of(part(0, 0, List.of(sale(1, 0), value, sale(2, 0))))).partitions())
        .extracting("offset", "leaderEpoch", "waits")
        .containsExactly(tuple(1L, 0, true));
    assertThat(node.topic().status(Optional.empty(), node.clock()).waiting())
        .contains("halted at offset 1");
  }

  @Test
  void aMessageThatIsTooLargeHaltsItsPartitionUntilItIsSkipped() {
    TestNode node = begun(1);
    var large = new TopicPost.Message(0, 0, 0, true, null);
    node.feed(1, List.of(new TopicPost.Part(0, 0, 1, 0, false, 0, List.of(large))));
    assertThat(node.topic().status(Optional.empty(), node.clock()).waiting())
        .contains("halted at offset 0: a message may have at most 15 MiB");
    node.topic().skip(0, 0, false, node.clock());
    assertThat(node.feed(1, List.of()).partitions())
        .extracting("offset", "leaderEpoch", "waits")
        .containsExactly(tuple(1L, 0, false));
  }

  private static TestNode begun(int partitions) {
    return begun(TOPIC, partitions);
  }

  /** A minute has passed, and each partition is at offset 0. */
  public static TestNode begun(String members, int partitions) {
    return begun(new TestNode(members), partitions);
  }

  public static TestNode begun(TestNode node, int partitions) {
    node.runUntil(60_000);
    node.feed(partitions, List.of());
    node.feed(
        partitions,
        IntStream.range(0, partitions)
            .mapToObj(it -> part(it, TopicPost.NO_OFFSET, List.of()))
            .toList());
    return node;
  }
}
