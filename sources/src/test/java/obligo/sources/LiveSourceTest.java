package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Schema;
import obligo.sources.batches.EpochLimits;
import obligo.sources.batches.KnownTypes;
import obligo.sources.batches.RecordCounts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LiveSourceTest {
  private static final String ANY = "'lateness': '2s', 'writers': 'any'";
  private static final String NAMED = "'lateness': '2s', 'writers': ['a', 'b']";

  @Test
  void anEventGoesInTheEpochOfItsTimeAndTiesGoByWriter() {
    var node = new TestNode(NAMED);
    node.runUntil(20_000);
    node.post("b", sale(1, 150) + sale(2, 120) + sale(3, 99) + record("tick", 0, 9_000));
    node.post("a", sale(4, 150) + sale(5, 150) + sale(6, 5_050));
    node.runUntil(21_000);
    assertThat(node.sealedEvents()).containsExactly("3@0", "2@100", "4@100", "5@100", "1@100");
    assertThat(node.sealedUntilMs()).isEqualTo(3_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"['a']", "'any'"})
  void aPostThatSaysItOvertakesAnotherSealsNoEpochOfThatOne(String writers) {
    var node = new TestNode("'lateness': '100ms', 'writers': " + writers);
    for (long timeMs = 100; timeMs <= 10_000; timeMs += 100) {
      node.runUntil(timeMs);
      node.post("a", sale(timeMs, timeMs));
    }
    node.runUntil(10_500);
    node.postOvertaking("a", 450, sale(2, 10_500));
    node.runUntil(10_900);

    assertThat(node.post("a", sale(1, 10_050)).late()).as("late events").isZero();

    for (long timeMs = 11_000; timeMs <= 30_000; timeMs += 500) {
      node.runUntil(timeMs);
      node.post("a", "");
    }
    assertThat(node.sealedEvents()).endsWith("1@10000", "2@10500");
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void aCloseLosesNoSavedEventAndProvesNoAbsenceThoughLeadersChange() {
    var node = new TestNode(NAMED);
    node.runUntil(100_000);
    for (int n = 0; n < 1000; n++) {
      node.post("a", sale(n, 100L * n));
    }
    while (!node.stepToClose()) {
      node.failOverFor(1_000);
    }
    assertThat(node.sealedEvents()).hasSize(1000).doesNotHaveDuplicates().endsWith("999@99900");
    assertThat(node.gaps()).hasSize(1000);
  }

  @Test
  void aSilentWriterIsWaitedForUntilItSaysThatItIsAlive() {
    var node = new TestNode(NAMED);
    node.runUntil(60_000);
    node.post("a", "");
    node.runUntil(61_000);
    assertThat(node.batches).isEmpty();
    assertThat(node.status().stalled()).isTrue();
    assertThat(node.status().waiting()).contains("behind: b.");
    node.post("b", "");
    node.runUntil(62_000);
    assertThat(node.sealedUntilMs()).isEqualTo(58_000);
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void afterARestoreNothingIsSealedUntilAnOperatorSaysThatAllWritersAreBack() {
    var node = new TestNode(ANY);
    node.post("seldom", sale(1, 0));
    node.runUntil(20_000);
    node.restoreAfter(10_000);
    node.post("quick", sale(2, 30_000));
    var _ = node.take("quick", sale(3, 30_000), true);
    node.runUntil(300_000);
    node.failOverFor(1_000);
    node.runUntil(600_000);
    assertThat(node.post("seldom", sale(4, 100_000)).late()).isZero();
    assertThat(node.post("newer-than-the-copy", sale(5, 400_000)).late()).isZero();
    assertThat(node.status().waiting()).contains("./obligo skip");
    assertThat(node.status().stalled()).isTrue();

    var _ = node.take(LiveSource.NO_WRITER, "", true);
    node.failOverFor(1_000);
    node.runUntil(700_000);
    assertThat(node.sealedEvents()).contains("4@100000", "5@400000");
    assertThat(node.gaps()).startsWith(18_000L).endsWith(599_900L).hasSize(5_820);
    assertThat(node.sealedUntilMs()).isEqualTo(698_000);
  }

  @Test
  void aWritersFastClockSealsNothingEarly() {
    var node = new TestNode("'lateness': '2s', 'writers': ['a']");
    node.runUntil(20_000);
    node.post("a", sale(1, 70_000));
    node.runUntil(80_000);
    assertThat(node.sealedUntilMs()).isEqualTo(18_000);
  }

  @Test
  void aDeclaredGapKeepsTheSavedEventsAndOutlastsAFailover() {
    var node = new TestNode(NAMED);
    node.post("a", sale(1, 100));
    node.runUntil(5_000);
    node.take("", "", true);
    node.failOverFor(0);
    node.runUntil(20_000);
    node.post("a", "");
    node.post("b", "");
    node.runUntil(21_000);
    assertThat(node.sealedEvents()).containsExactly("1@100");
    assertThat(node.gaps()).hasSize(50).endsWith(4_900L);
  }

  @Test
  void theTimeThatARestoreLostIsAGap() {
    var node = new TestNode("'time': 'arrival', 'lost_until': '2030-01-31T12:00:00.250Z'");
    node.runUntil(1_000);
    assertThat(node.gaps()).containsExactly(0L, 100L, 200L);
  }

  @Test
  void everySuccessorNamesTheTimeThatWasSealedAgainAfterARestore() {
    var node = new TestNode(NAMED);
    node.runUntil(20_000);
    node.post("a", sale(1, 20_000));
    node.post("b", "");
    node.runUntil(21_000);
    node.restoreAfter(9_000);
    node.runUntil(60_000);
    List.of("a", "b").forEach(writer -> node.post(writer, ""));
    node.runUntil(61_000);
    node.post("a", "");
    node.failOverFor(0);
    assertThat(node.status().lost())
        .containsExactly(new LostTimes.Span(Shop.NOON_MS + 18_000, Shop.NOON_MS + 30_000));
  }

  @Test
  void aLateEventGoesInTheFirstOpenEpochWhichIsAGapIfItChangesAState() {
    var node = new TestNode(ANY + ", 'max_lateness': '2s'");
    node.runUntil(20_000);
    node.deliverEmptyPost("", 20_000);
    assertThat(node.post("", sale(1, 18_050) + sale(2, 500)))
        .isEqualTo(new RecordCounts(2, 1, 0, 0));
    node.runUntil(21_000);
    node.post("", record("opened", 3, 500));
    node.runUntil(25_000);
    assertThat(node.sealedEvents()).containsExactly("2@18000", "1@18000", "3@19000");
    assertThat(node.gaps()).containsExactly(19_000L);
    assertThat(node.status().late()).contains("12:00:21Z");
  }

  @Test
  void latenessWidensOnlyWhileEventsNeedIt() {
    var node = new TestNode(ANY);
    node.runUntil(20_000);
    node.post("", sale(1, 12_000));
    assertThat(node.status().latenessMs()).isEqualTo(2_000);
    node.post("", sale(2, 15_000));
    node.failOverFor(1_000);
    for (int n = 3; n < 100; n++) {
      node.runUntil(node.nowMs + 20_000);
      assertThat(node.post("", sale(n, node.nowMs - 8_000)).late()).isZero();
      assertThat(node.status().latenessMs()).isEqualTo(16_000);
    }
    node.post("", sale(100, 0));
    assertThat(node.status().latenessMs()).as("the ceiling").isEqualTo(60_000);
    node.runUntil(node.nowMs + 601_000);
    assertThat(node.status().latenessMs()).isEqualTo(2_000);
    assertThat(node.status().late()).isNull();
  }

  @Test
  void anHourWithoutALeaderSealsNothingAndForgetsNoIdUntilTheBacklogIsIn() {
    var node = new TestNode(ANY);
    node.runUntil(20_000);
    node.post("", sale(0, 20_000));
    node.runUntil(23_000);
    node.failOverFor(3_600_000);
    node.runUntil(node.nowMs + 55_000);
    assertThat(node.post("", sale(0, 20_000)).repeated()).isOne();
    for (int minute = 1; minute <= 60; minute++) {
      assertThat(node.post("", sale(minute, minute * 60_000L)).late()).isZero();
      node.runUntil(node.nowMs + 3_000);
    }
    node.runUntil(node.nowMs + 11_000);
    assertThat(node.sealedUntilMs()).isEqualTo(node.nowMs - 2_000);
    assertThat(node.gaps()).isEmpty();
    assertThat(node.status().records()).isEqualTo(new RecordCounts(61, 0, 1, 0));
  }

  @Test
  void whileItRefusesItSealsNothingAndForgetsNoId() {
    var node = new TestNode(ANY);
    node.runUntil(20_000);
    node.post("", sale(1, 20_000));
    while (node.nowMs < 200_000) {
      node.refuse();
      node.runUntil(node.nowMs + 9_000);
    }
    assertThat(node.sealedUntilMs()).isEqualTo(18_000);
    assertThat(node.post("", sale(1, 20_000)).repeated()).isOne();
    node.runUntil(node.nowMs + 59_000);
    assertThat(node.post("", sale(1, node.nowMs)).repeated()).isOne();
    node.runUntil(node.nowMs + 5_000);
    assertThat(node.post("", sale(1, 20_000)).repeated()).as("after its stated time").isZero();
  }

  @Test
  void aSteadyWriterThatIsCutOffIsWaitedForUntilTheGreatestLateness() {
    var node = new TestNode(ANY);
    for (int n = 0; n <= 20; n++) {
      node.runUntil(n * 1_000L);
      node.post("web-1", sale(n, node.nowMs));
      node.post("web-2", sale(-n, node.nowMs));
    }
    node.runUntil(21_000);
    node.failOverFor(1_000);
    node.runUntil(60_000);
    assertThat(node.status().waiting()).contains("cut off: web-1, web-2");
    assertThat(node.status().silentWriters()).isEqualTo(2);
    assertThat(node.status().stalled()).isFalse();
    assertThat(node.post("web-1", sale(21, 21_000) + sale(60, 60_000)).late()).isZero();

    node.runUntil(81_000);
    assertThat(node.sealedUntilMs()).isEqualTo(19_000);
    assertThat(node.gaps()).hasSize(10).startsWith(18_000L);
  }

  /** They must be given the new addresses first, which may take anybody a long while. */
  @Test
  void afterALossSteadyWritersAreWaitedForUntilOneHasComeBack() {
    var node = new TestNode(ANY);
    for (int n = 0; n <= 20; n++) {
      node.runUntil(n * 1_000L);
      node.post("web-1", sale(n, node.nowMs));
      node.post("web-2", sale(-n, node.nowMs));
    }
    node.runUntil(21_000);
    node.loseEpochsFor(10_000);
    node.runUntil(300_000);
    node.failOverFor(1_000);
    node.runUntil(600_000);
    assertThat(node.status().waiting()).contains("web-1, web-2", "?gap=true");
    assertThat(node.status().stalled()).isTrue();

    assertThat(node.post("web-1", sale(40, 40_000)).late()).isZero();
    node.runUntil(630_000);
    assertThat(node.post("web-3", sale(-40, 40_000)).late()).isZero();
    node.runUntil(720_000);
    assertThat(node.sealedUntilMs()).isEqualTo(658_000);
    assertThat(node.gaps()).hasSize(6_400).startsWith(18_000L);
  }

  @Test
  void aSteadyWritersDelayedPostsVouchOnlyForTheirOwnTimes() {
    var node = new TestNode(ANY);
    for (int n = 0; n <= 20; n++) {
      node.runUntil(n * 1_000L);
      node.post("web-1", sale(n, node.nowMs));
    }
    node.runUntil(40_000);
    node.deliverEmptyPost("web-1", 21_000);
    node.runUntil(42_000);
    node.post("web-1", sale(22, 22_000));
    node.runUntil(60_000);
    assertThat(node.post("web-1", sale(23, 23_000)).late()).isZero();
  }

  @Test
  void aWritersFastClockIsNamed() {
    var node = new TestNode(NAMED);
    node.post("a", sale(1, 500));
    assertThat(node.status().fastClock()).isNull();
    node.post("b", sale(2, 5_000));
    assertThat(node.status().fastClock()).contains("from b are 5000 ms");
  }

  @Test
  void aPauseIsNotTakenForSilence() {
    var node = new TestNode(ANY);
    node.runUntil(20_000);
    node.nowMs += 5_000;
    node.runUntil(30_000);
    assertThat(node.sealedUntilMs()).isEqualTo(18_000);
  }

  @Test
  void aWriterThatWaitsForItsAnswerIsNotTakenForIdle() {
    var node = new TestNode(ANY);
    node.runUntil(28_000, 20_000);
    node.answerAfter(8_000);
    node.runUntil(29_000);
    assertThat(node.post("", sale(1, 20_001)).late()).isZero();
  }

  @Test
  void whileAReplicaIsSilentAWriterHasTimeToSendAgainAndSealsGoOn() {
    var node = new TestNode(ANY);
    node.runUntil(20_000);
    while (node.nowMs < 60_000) {
      node.noteSilentReplica();
      node.runUntil(node.nowMs + 50);
    }
    assertThat(node.sealedUntilMs()).isBetween(46_000L, 48_000L);
    assertThat(node.status().stalled()).isFalse();
  }

  @Test
  void anIdIsARepeatOnlyWithTheSameEvent() {
    var node = new TestNode("'time': 'arrival', 'id': '/uid'");
    String lines =
        "{'type':'sale','n':1,'uid':1} {'type':'sale','n':2,'uid':1} {'type':'opened','n':1,'uid':1} {'type':'sale','n':1,'uid':2} {'uid':1,'n':1,'type':'sale','try':2}";
    assertThat(node.post("", lines)).isEqualTo(new RecordCounts(4, 0, 1, 0));
    node.runUntil(100);
    assertThat(node.sealedEvents()).containsExactly("1@0", "2@0", "1@0", "1@0");
  }

  @Test
  void aPostWithTheSameKeyAndBodyIsSavedOnce() {
    var node = new TestNode("'time': 'arrival'");
    String lines = sale(1, 0) + sale(1, 0);
    assertThat(node.postWithKey("k", lines).saved()).isEqualTo(2);
    node.runUntil(100_000);
    node.failOverFor(0);
    assertThat(node.postWithKey("k", lines)).isEqualTo(new RecordCounts(0, 0, 2, 0));
    assertThat(node.postWithKey("other", lines).saved()).isEqualTo(2);
    assertThat(node.postWithKey("k", sale(2, 0)).saved()).isOne();
  }

  @Test
  void withNoRoomForIdsItTakesOnlyRetriesUntilSomeExpire() {
    var node = new TestNode(ANY, 100_000, EpochLimits.NONE);
    node.runUntil(20_000);
    node.post(
        "", IntStream.range(0, 3_000).mapToObj(n -> sale(n, 20_000)).collect(Collectors.joining()));
    assertThat(node.post("", sale(0, 20_000) + sale(-1, 20_000)))
        .isEqualTo(new RecordCounts(1, 0, 1, 0));
    while (node.nowMs < 80_000) {
      assertThatThrownBy(() -> node.post("", sale(-2, 20_000)))
          .hasMessageContaining("repeats_within");
      node.runUntil(node.nowMs + 7_000);
    }
    assertThat(node.post("", sale(-2, 20_000))).isEqualTo(new RecordCounts(1, 0, 0, 0));
  }

  @Test
  void withTooManyOpenEpochsTheAwaitedWriterStillGetsInAndMakesRoom() {
    var node = new TestNode(NAMED, 128_000, EpochLimits.NONE);
    node.runUntil(60_000);
    IntStream.range(0, 50).forEach(n -> node.post("a", sale(n, n * 1_000L)));
    assertThatThrownBy(() -> node.post("a", sale(50, 50_000))).hasMessageContaining("?gap=true");
    node.post("b", sale(51, 51_000));
    node.runUntil(60_100);
    assertThat(node.post("a", sale(50, 50_000))).isEqualTo(new RecordCounts(1, 0, 0, 0));
  }

  private static EpochLimits ofEvents(int most) {
    return new EpochLimits() {
      @Override
      public Usage measure(long epoch, List<Event> events) {
        return NONE.measure(epoch, events);
      }

      @Override
      public Optional<String> excess(Usage usage) {
        return Optional.of("is full").filter(_ -> usage.events() > most);
      }
    };
  }

  @Test
  void aFloodOfLateEventsLeavesRoomForAnEpochsOwn() {
    var node = new TestNode(ANY, 1 << 24, ofEvents(4));
    node.runUntil(20_000);
    for (int n = 0; n < 4; n++) {
      node.post("", sale(n, 0));
    }

    assertThat(node.post("", sale(4, 18_000))).isEqualTo(new RecordCounts(1, 0, 0, 0));
  }

  @Test
  void aFullEpochRefusesItsOwnEventsAndPassesLateOnesOn() {
    var node = new TestNode(ANY, 1 << 24, ofEvents(2));
    node.runUntil(20_000);
    node.post("", sale(1, 18_000) + sale(2, 18_000));
    node.failOverFor(0);
    assertThatThrownBy(() -> node.post("", sale(3, 19_000) + sale(4, 18_000)))
        .hasMessageContaining("12:00:18Z is full");
    node.post("", sale(3, 19_000) + sale(5, 0));
    node.runUntil(40_000);
    assertThat(node.sealedEvents()).containsExactly("1@18000", "2@18000", "5@18100", "3@19000");
  }

  @Test
  void statesBeginOffOrAreRestatedByARecord() {
    var off = new TestNode(ANY);
    off.runUntil(20_000);
    assertThat(off.startsOf(Batch::restate)).containsExactly(0L);

    var node = new TestNode(ANY + ", 'states': 'snapshot'");
    node.post("", record("snapshot", 1, 700) + record("opened", 2, 700));
    node.runUntil(20_000);
    node.post("", record("snapshot", 3, 900));
    node.runUntil(21_000);
    assertThat(node.startsOf(Batch::restate)).containsExactly(700L);
    assertThat(node.gaps()).containsExactly(18_000L);
  }

  @Test
  void aNewTypeIsVouchedForOnlyAfterTheEpochsThatPassedItOver() {
    var node = new TestNode(ANY);
    node.runUntil(500);
    node.post("", record("refund", 1, 300));
    declareRefunds(node);
    node.runUntil(1_000);
    assertThat(node.status().knownTypes())
        .extracting(KnownTypes.Step::fromEpoch)
        .containsExactly(TestNode.FIRST_EPOCH + 14);
    assertThat(node.post("", record("refund", 2, 1_400)).passedOver()).isOne();
    node.runUntil(20_000);
    assertThat(node.gaps()).containsExactly(1_400L);
  }

  @Test
  void anEpochIsAGapIfATypeThatItPassedOverWasDeclaredBeforeItsLeaderBeganToSeal() {
    var node = new TestNode(ANY);
    assertThat(node.post("", record("refund", 1, 300) + record("noise", 2, 400)).passedOver())
        .isEqualTo(2);
    declareRefunds(node);
    node.runUntil(20_000);
    assertThat(node.gaps()).containsExactly(300L);
  }

  @Test
  void otherTypesCountAgainstOneOnlyUntilItIsDeclared() {
    var node = new TestNode(ANY);
    node.post("", record("refund", 1, 300));
    node.post("", manyUndeclaredTypesAt(300));
    declareRefunds(node);
    node.runUntil(20_000);
    node.post("", manyUndeclaredTypesAt(20_000));
    node.runUntil(21_000);
    assertThat(node.status().lastEpochWithout("refund")).isEqualTo(TestNode.FIRST_EPOCH + 3);

    node.failOverFor(0);
    node.runUntil(30_000);
    node.post("", manyUndeclaredTypesAt(30_000));
    assertThat(node.status().lastEpochWithout("refund")).isLessThan(TestNode.FIRST_EPOCH + 210);
  }

  @Test
  void anOlderRecordOfAForgottenTypeDoesNotHideANewerOne() {
    var node = new TestNode(ANY);
    node.post("", record("refund", 1, 900));
    node.post("", manyUndeclaredTypesAt(300));
    node.post("", record("refund", 2, 400));
    assertThat(node.status().lastEpochWithout("refund")).isEqualTo(TestNode.FIRST_EPOCH + 9);
  }

  @Test
  void aPromiseToExpectTypesOutlastsSealsAndLeadersUntilTheControlLogEndsIt() {
    var node = new TestNode(ANY);
    int types = node.newest.types().size();
    assertThat(node.mayPassOver(types, false)).isTrue();
    node.expectTypes(types + 2);
    node.expectTypes(types + 1);
    node.failOverFor(0);
    node.runUntil(900_000);
    node.failOverFor(0);
    assertThat(node.mayPassOver(types + 1, false)).isFalse();
    assertThat(node.mayPassOver(types + 2, false)).isTrue();

    assertThat(node.mayPassOver(types + 1, true)).isTrue();
    assertThat(node.mayPassOver(types + 1, false)).isTrue();
    assertThat(node.mayPassOver(types, false)).isFalse();
  }

  @Test
  void aPostThatWasReadBeforeADeclarationMayPassNothingOver() {
    var node = new TestNode(ANY);
    int types = node.newest.types().size();
    declareRefunds(node);
    assertThat(node.mayPassOver(types, true)).isFalse();
  }

  @Test
  void aLateRecordThatIsPassedOverCountsInItsOwnEpoch() {
    var node = new TestNode(ANY);
    node.runUntil(20_000);
    node.post("", record("refund", 1, 900));
    assertThat(node.status().lastEpochWithout("refund")).isEqualTo(TestNode.FIRST_EPOCH + 9);
  }

  @Test
  void aNewLeaderDoesNotTakeEntriesThatAreGoneForNone() {
    var node = new TestNode(ANY);
    node.post("", record("refund", 1, 900));
    node.runUntil(900_000);
    node.failOverFor(0);
    assertThat(node.status().lastEpochWithout("refund"))
        .isEqualTo(TestNode.FIRST_EPOCH + node.sealedUntilMs() / 100 - 1);
  }

  private static String manyUndeclaredTypesAt(long timeMs) {
    return IntStream.range(0, 100)
        .mapToObj(n -> record("line" + n, (int) timeMs + n, timeMs))
        .collect(Collectors.joining());
  }

  private static void declareRefunds(TestNode node) {
    List<EventType> types = new ArrayList<>(node.newest.types());
    types.add(EventType.of(types.size(), "refund", new LinkedHashMap<>()));
    node.newest = new Schema(types);
  }

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("sources.seeds", 10));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void delaysRepeatsAndFailoversInASmallHeapGiveTheBatchesOfTheSortedEvents(long seed) {
    record Sent(int n, long timeMs, long dueMs) {}
    var random = new Random(seed);
    List<Sent> all = new ArrayList<>();
    for (int n = 0; n < 20_000; n++) {
      long delayMs = random.nextInt(50) == 0 ? random.nextInt(2_000) : 0;
      all.add(new Sent(n, n, n + delayMs));
    }
    Deque<Sent> unsent =
        all.stream()
            .sorted(Comparator.comparingLong(Sent::dueMs))
            .collect(Collectors.toCollection(ArrayDeque::new));
    var node = new TestNode(seed % 2 == 0 ? ANY : NAMED, 700_000, EpochLimits.NONE);
    while (!unsent.isEmpty()) {
      var lines = new StringBuilder();
      for (int i = random.nextInt(200);
          i >= 0 && !unsent.isEmpty() && unsent.getFirst().dueMs <= node.nowMs;
          i--) {
        lines.append(sale(unsent.getFirst().n, unsent.removeFirst().timeMs));
      }
      String writer = seed % 2 == 0 ? "" : random.nextBoolean() ? "a" : "b";
      RecordCounts counts = node.post(writer, lines.toString());
      if (random.nextInt(100) == 0) {
        node.failOverFor(random.nextInt(100_000));
        assertThat(node.post(writer, lines.toString()).repeated()).isEqualTo(counts.saved());
      }
      node.runUntil(node.nowMs + random.nextInt(300));
    }
    node.runUntil(node.nowMs + 70_000);
    List.of("a", "b").forEach(writer -> node.post(writer, ""));
    node.runUntil(node.nowMs + 1_000);
    assertThat(node.sealedEvents())
        .isEqualTo(all.stream().map(it -> it.n + "@" + it.timeMs / 100 * 100).toList());
  }

  @Test
  void eventsThatDoNotFitInTheHeapWaitInTheJournal() {
    var node = new TestNode("'time': '/ts', 'unit': 'ms', " + NAMED, 100_000, EpochLimits.NONE);
    node.runUntil(20_000);
    IntStream.range(0, 3_000).forEach(n -> node.post("a", sale(n * 7 % 3_000, n * 7 % 3_000)));
    List.of("a", "b").forEach(writer -> node.post(writer, ""));
    node.runUntil(40_000);
    assertThat(node.sealedEvents())
        .isEqualTo(IntStream.range(0, 3_000).mapToObj(n -> n + "@" + n / 100 * 100).toList());
    assertThat(node.timesReadBack).isGreaterThan(5);
  }
}
