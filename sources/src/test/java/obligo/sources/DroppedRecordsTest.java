package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static obligo.sources.TopicSourceTest.TOPIC;
import static obligo.sources.TopicSourceTest.begun;
import static obligo.sources.TopicSourceTest.part;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.sources.batches.RecordCounts;
import obligo.sources.topics.TopicPost;
import obligo.sources.topics.TopicPost.Brokers;
import obligo.sources.topics.TopicPost.Description;
import obligo.sources.topics.TopicPost.Message;
import obligo.sources.topics.TopicPost.Part;
import obligo.sources.topics.TopicPost.Trouble;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic's time is a gap if producers may have dropped records in it, and not otherwise. */
class DroppedRecordsTest {
  private static final String CUT = TOPIC + ", 'idle': 'cut'";

  private final List<Message> log = new ArrayList<>();
  private TestNode node = new TestNode(TOPIC);
  private boolean cuts;
  private long epochs;
  private boolean isABrokerAway;

  @ParameterizedTest(name = "{0} for {1} s: {2}")
  @CsvSource({
    "SILENCE, 150, true",
    "UNWRITABLE, 150, true",
    "SILENCE, 30, false",
    "UNWRITABLE, 30, false"
  })
  void aLongOutageIsAGapThoughItsTopicIsWrittenSeldom(
      Trouble trouble, long seconds, boolean isAGap) {
    begin(CUT);
    readUntil(100_000, 0);
    failUntil(100_000 + 1000 * seconds, trouble);
    readUntil(400_000, 0);
    assertGapFrom100sTo(isAGap ? 250_000 : 0);
  }

  @Test
  void producersThatKeepTheirRecordsLongerCanSaySo() {
    begin(CUT + ", 'max_outage': '4m'");
    readUntil(100_000, 1000);
    failUntil(250_000, Trouble.UNWRITABLE);
    readUntil(400_000, 1000);
    assertGapFrom100sTo(0);
  }

  @Test
  @KnownBug(value = "absent-connector", fails = "Expecting empty")
  void theTimeWithNoConnectorBeforeAShortOutageIsNoPartOfIt() {
    begin(CUT);
    readUntil(100_000, 0);
    node.runUntil(135_000);
    failUntil(155_000, Trouble.SILENCE);
    readUntil(400_000, 0);
    assertGapFrom100sTo(0);
  }

  @Test
  @KnownBug(value = "absent-connector", fails = "Expecting empty")
  void norIsItWhereTicksAreWhole() {
    readAroundAnAbsenceAndAnOutage();
    assertGapFrom100sTo(0);
  }

  /**
   * The brokers hung from 100 s. The producer of ticks kept them all, and another gave up a sale of
   * 102 s after 50 s. The node is told just the same as in the test above.
   */
  @Test
  void butTheSameSignsMayHideADroppedRecord() {
    readAroundAnAbsenceAndAnOutage();
    assertThat(node.gaps()).contains(102_000L);
  }

  private void readAroundAnAbsenceAndAnOutage() {
    begin(TOPIC + ", 'ticks': true");
    readUntil(100_000, 1000);
    node.runUntil(135_000);
    failUntil(155_000, Trouble.SILENCE);
    writeTicks(101_000, 135_000);
    epochs++;
    writeTicks(136_000, 155_000);
    readUntil(400_000, 1000);
  }

  @Test
  @KnownBug(value = "restart-waits", fails = "sealed 5 s after")
  void afterARestartOfAllItSealsAgainWithinFiveSeconds() {
    begin(TOPIC);
    readUntil(100_000, 1000);
    node.restartAll(20_000, 0);
    writeTicks(101_000, 120_000);
    readUntil(125_000, 1000);
    assertThat(node.sealedUntilMs()).as("sealed 5 s after the start").isGreaterThan(120_000);
  }

  @Test
  @KnownBug(value = "blind-spots", fails = "Expecting empty")
  void aSteadyPartitionThatPausesAndSaysNothingOfTicksLeavesNoGap() {
    begin(TOPIC);
    readUntil(100_000, 1000);
    readUntil(200_000, 0);
    readUntil(400_000, 1000);
    assertGapFrom100sTo(0);
  }

  @Test
  void aSuccessorKnowsThatAnOutageHadBegun() {
    begin(CUT);
    readUntil(100_000, 0);
    failUntil(110_000, Trouble.SILENCE);
    node.failOverFor(140_000);
    readUntil(400_000, 0);
    assertGapFrom100sTo(250_000);
  }

  @Test
  void butTakesNoTimeForAnOutageInWhichItsPredecessorOnlyWaitedForProducers() {
    begin(TOPIC);
    readUntil(100_000, 1000);
    failUntil(115_000, Trouble.SILENCE);
    writeTicks(101_000, 115_000);
    readUntil(130_000, 1000);

    node.failOverFor(12_000);
    failUntil(156_000, Trouble.SILENCE);
    writeTicks(131_000, 156_000);
    epochs++;
    readUntil(400_000, 1000);

    assertGapFrom100sTo(0);
  }

  @ParameterizedTest(name = "after an earlier outage: {0}")
  @ValueSource(booleans = {false, true})
  void norAnyInWhichItsPredecessorHadAnswersAndWasOnlyBehindWithReading(boolean failedBefore) {
    begin(TOPIC);
    readUntil(100_000, 1000);
    if (failedBefore) {
      failUntil(115_000, Trouble.SILENCE);
    }
    writeTicks(101_000, 165_000);
    answerWithNoMessagesUntil(145_000);
    if (!failedBefore) {
      readOneMessage();
    }

    node.failOverFor(5_000);
    failUntil(165_000, Trouble.SILENCE);
    epochs++;
    readUntil(400_000, 1000);

    assertGapFrom100sTo(0);
  }

  @Test
  void norDoesItTakeTheRecordsOfSuchATimeForOverdue() {
    begin(TOPIC);
    readUntil(100_000, 1000);
    failUntil(115_000, Trouble.SILENCE);
    epochs++;
    writeTicks(101_000, 120_000);
    writeTicks(130_000, 200_000);
    answerWithNoMessagesUntil(200_000);
    readOneMessage();

    node.failOverFor(0);
    readUntil(400_000, 1000);

    assertGapFrom100sTo(0);
  }

  /** The node has no leader from 100 s to 140 s, and then hears of trouble until 160 s. */
  @ParameterizedTest(name = "calm at {0} ms")
  @CsvSource({"135000, 0", "100000, 160000", "900000, 160000"})
  void anOutageBeginsNoSoonerThanItsReaderLastSawTheBrokersCalm(long calmMs, long gapUntilMs) {
    begin(TOPIC);
    readUntil(100_000, 1000);
    node.failOverFor(40_000);
    node.feed(
        TopicPost.saying("it fails", Trouble.SILENCE).withSightings(Shop.NOON_MS + calmMs, 0));
    failUntil(160_000, Trouble.SILENCE);
    writeTicks(101_000, 160_000);
    epochs++;
    readUntil(400_000, 1000);
    assertGapFrom100sTo(gapUntilMs);
  }

  /** The last trouble is reported at 135 s, and the node's next answer comes at 160 s. */
  @ParameterizedTest(name = "back at {0} ms")
  @CsvSource({"145000, 0", "155000, 155000", "130000, 160000"})
  void andEndsWhenItFirstSawThemBack(long backMs, long gapUntilMs) {
    begin(TOPIC);
    readUntil(100_000, 1000);
    failUntil(140_000, Trouble.SILENCE);
    node.runUntil(160_000);
    writeTicks(101_000, 160_000);
    epochs++;
    node.feed(answer(Trouble.NONE, List.of()).withSightings(0, 160_000 - backMs));
    readUntil(400_000, 1000);
    assertGapFrom100sTo(gapUntilMs);
    assertThat(node.logged).hasSize(gapUntilMs == 0 ? 0 : 1).allMatch(it -> it.contains("brokers"));
  }

  @ParameterizedTest(name = "open for {0} s")
  @CsvSource({"2, 170000", "20, 0"})
  void twoOutagesAreOneIfProducersMayHaveMissedTheTimeBetween(long seconds, long gapUntilMs) {
    begin(CUT);
    readUntil(100_000, 0);
    failUntil(130_000, Trouble.SILENCE);
    readUntil(130_000 + 1000 * seconds, 0);
    failUntil(170_000, Trouble.SILENCE);
    readUntil(400_000, 0);
    assertGapFrom100sTo(gapUntilMs);
  }

  @ParameterizedTest(name = "with an election: {0}")
  @ValueSource(booleans = {false, true})
  void aSilenceWasTheReadersOwnIfNoLeaderHasChangedAndASteadyTopicHasNoHole(boolean elects) {
    begin(TOPIC);
    readUntil(100_000, 1000);
    failUntil(250_000, Trouble.SILENCE);
    writeTicks(101_000, 250_000);
    epochs += elects ? 1 : 0;
    readUntil(400_000, 1000);
    assertGapFrom100sTo(elects ? 250_000 : 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {TOPIC, CUT})
  void aLongHoleInASteadyPartitionIsAGapThoughNobodyWatchedTheBrokers(String members) {
    begin(members);
    readUntil(100_000, 1000);
    node.restartAll(150_000, 0);
    readUntil(400_000, 1000);
    assertGapFrom100sTo(250_000);
  }

  /** The producer kept a minute's records through an outage of 80 s. */
  @ParameterizedTest(name = "seen: {0}, with an election: {1}, with a failover: {2}")
  @CsvSource({
    "true, false, false",
    "true, false, true",
    "false, true, false",
    "false, true, true",
    "false, false, false"
  })
  void aShortHoleIsAGapInALongOutageOfWhichThereIsASign(
      boolean isSeen, boolean elects, boolean failsOver) {
    begin(TOPIC);
    readUntil(100_000, 1000);
    if (isSeen) {
      failUntil(180_000, Trouble.SILENCE);
    } else {
      node.restartAll(80_000, 0);
    }
    epochs += elects ? 1 : 0;
    readUntil(node.nowMs + 2_000, 0);
    if (failsOver) {
      node.failOverFor(0);
    }
    writeTicks(120_000, node.nowMs);
    readUntil(400_000, 1000);
    assertGapFrom100sTo(isSeen || elects ? 120_000 : 0);
  }

  /** The connector is away with the brokers, which have another leader when it is back. */
  @ParameterizedTest(name = "{0}, with a record each {1} ms")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"'ticks': false | 20000", "'idle': 'cut' | 20000", "'idle': 'cut' | 0"})
  void soIsAnySilenceOfAPartitionThatIsNotSteady(String member, long everyMs) {
    begin(TOPIC + ", " + member);
    readUntil(100_000, everyMs);
    node.restartAll(150_000, 0);
    epochs++;
    readUntil(401_000, everyMs);
    assertGapFrom100sTo(200_000);
    assertThat(node.logged).hasSize(1);
  }

  @Test
  void butNotOneThatIsFarFromTheElection() {
    begin(TOPIC + ", 'ticks': false");
    readUntil(100_000, 20_000);
    node.restartAll(1_000_000, 0);
    for (long timeMs = 120_000; timeMs <= node.nowMs; timeMs += 20_000) {
      epochs = timeMs < 500_000 ? 0 : 1;
      writeTicks(timeMs, timeMs);
    }
    readUntil(1_301_000, 20_000);
    assertThat(node.gaps()).contains(490_000L).allMatch(it -> it >= 478_000 && it <= 563_000);
  }

  @Test
  void aHoleInTicksIsAGapThoughTheRecordsBeforeItCameLate() {
    begin(TOPIC + ", 'ticks': true");
    readUntil(95_000, 1000);
    readUntil(125_000, 0);
    for (long timeMs = 96_000; timeMs <= 100_000; timeMs += 1000) {
      log.add(new Message(log.size(), 0, node.clock(), false, tick(0, timeMs).value()));
    }
    readUntil(200_000, 1000);
    assertGapFrom100sTo(125_000);
  }

  @ParameterizedTest(name = "{0}, from {1} s on: {2}")
  @CsvSource({"true, 30, true", "true, 2, false", "false, 30, false"})
  void aHoleInTicksThatBeganBeforeTheClusterCountsFromItsBeginning(
      boolean ticks, long second, boolean isAGap) {
    begin(TOPIC + ", 'ticks': " + ticks);
    writeTicks(-20_000, -20_000);
    writeTicks(1000 * second, 60_000);
    readUntil(200_000, 1000);
    assertThat(node.sealedUntilMs()).isGreaterThan(60_000);
    assertThat(node.gaps().contains(15_000L)).isEqualTo(isAGap);
    assertThat(node.gaps()).allMatch(it -> isAGap && it < 40_000);
  }

  @Test
  void evenIfTheLastTickIsTooOldToBeRead() {
    node = new TestNode(TOPIC + ", 'ticks': true");
    node.runUntil(60_000);
    writeTicks(-600_000, -600_000);
    node.feed(1, List.of());
    node.feed(1, List.of(Part.leap(0, TopicPost.NO_OFFSET, 1, false)));
    writeTicks(30_000, 60_000);
    readUntil(200_000, 1000);
    assertThat(node.gaps()).contains(15_000L).allMatch(it -> it < 40_000);
  }

  @ParameterizedTest(name = "a past: {0}, from {1} s on: {2}")
  @CsvSource({"true, 30, true", "true, 2, false", "false, 30, false"})
  void orIfThereHasNeverBeenOne(boolean hasAPast, long second, boolean isAGap) {
    node = new TestNode(TOPIC + ", 'ticks': true");
    if (hasAPast) {
      node.beginAt(0);
    }
    begun(node, 1);
    writeTicks(1000 * second, 60_000);
    readUntil(200_000, 1000);
    assertThat(node.sealedUntilMs()).isGreaterThan(60_000);
    assertThat(node.gaps().contains(15_000L))
        .as("the time before the first tick")
        .isEqualTo(isAGap);
    assertThat(node.gaps()).allMatch(it -> isAGap && it < 40_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastPartitionsFirstTickCountsAfterAFailoverAndStatesStillBeginOff(boolean opensEarly) {
    node = new TestNode("'topic': 't', 'lateness': '2s', 'states': 'off', 'ticks': true");
    node.beginAt(0);
    begun(node, 3);
    String first = record(opensEarly ? "opened" : "tick", 1, 1000);
    node.feed(3, List.of(part(0, 0, List.of(first))));
    node.feed(3, List.of(part(1, 0, ticksUpToAMinute(30))));
    node.failOverFor(0);
    for (int round = 0; round < 20; round++) {
      List<Part> parts = new ArrayList<>();
      for (int number = 0; number < 3; number++) {
        int from = (int) node.topic().position(node.clock()).partitions().get(number).offset();
        List<String> all = ticksUpToAMinute(number == 1 ? 30 : 1);
        parts.add(part(number, from, all.subList(from, all.size())));
      }
      node.feed(3, parts);
      node.runUntil(node.nowMs + 500);
    }
    assertThat(node.sealedUntilMs()).isGreaterThan(50_000);
    assertThat(node.gaps()).contains(0L, 15_000L, 29_000L).allMatch(it -> it < 40_000);
    long statesFromMs = opensEarly ? 1000 : node.gaps().getLast() + 100;
    assertThat(node.startsOf(Batch::restate)).containsExactly(statesFromMs);
    assertThat(node.startsOf(it -> it.end() == Batch.End.GAP && !it.marks().keepsStates()))
        .allMatch(it -> it < statesFromMs);
  }

  @Test
  void butNotAfterAHoleInAnotherPartition() {
    node = new TestNode("'topic': 't', 'lateness': '2s', 'states': 'off', 'ticks': true");
    node.beginAt(0);
    begun(node, 2);
    List<String> withAHole = new ArrayList<>(ticksUpToAMinute(1));
    withAHole.subList(10, 20).clear();
    for (int round = 0; round < 20; round++) {
      List<Part> parts = new ArrayList<>();
      for (int number = 0; number < 2; number++) {
        int from = (int) node.topic().position(node.clock()).partitions().get(number).offset();
        List<String> all = number == 0 ? withAHole : ticksUpToAMinute(40);
        parts.add(part(number, from, all.subList(from, all.size())));
      }
      node.feed(2, parts);
      node.runUntil(node.nowMs + 500);
    }
    assertThat(node.sealedUntilMs()).isGreaterThan(50_000);
    assertThat(node.startsOf(it -> it.forStates().end() == Batch.End.GAP)).contains(15_000L);
    assertThat(node.startsOf(Batch::restate)).allMatch(it -> it < 15_000);
  }

  private static List<String> ticksUpToAMinute(int fromSecond) {
    return IntStream.rangeClosed(fromSecond, 60)
        .mapToObj(it -> record("tick", 0, 1000L * it))
        .toList();
  }

  @Test
  void aRecordFromBeforeTheClusterIsLateOnceItsPartitionHasGoneOn() {
    begin(TOPIC);
    write(sale(1, -18_000_000));
    readUntil(100_000, 1000);
    assertThat(node.status().records().late()).isZero();
    write(sale(2, -17_900_000));
    readUntil(110_000, 1000);
    assertThat(node.status().records().late()).isOne();
  }

  @Test
  void aStraysIdIsKnownUntilItsEpochIsSealed() {
    begin(TOPIC);
    node.runUntil(400_000);
    node.feed(1, List.of(part(0, 0, List.of(sale(1, 55_000), sale(2, 300_000), sale(3, 56_000)))));
    for (int step = 0; step < 24; step++) {
      node.feed(1, List.of(part(0, 3 + step, List.of(record("tick", 0, 60_000 + 10_000 * step)))));
      node.runUntil(node.nowMs + 100);
    }
    node.feed(1, List.of(part(0, 27, List.of(sale(2, 300_000), record("tick", 0, 310_000)))));
    node.runUntil(node.nowMs + 1000);
    assertThat(node.sealedEvents()).containsExactly("1@55000", "3@56000", "2@300000");
  }

  @Test
  void butNotSoLateInItThatProducersHaveKeptAll() {
    begin(TOPIC);
    readUntil(100_000, 1000);
    failUntil(180_000, Trouble.SILENCE);
    writeTicks(101_000, 140_000);
    writeTicks(160_000, 180_000);
    readUntil(400_000, 1000);
    assertGapFrom100sTo(0);
  }

  @Test
  void aLongHoleInTheMiddleOfABacklogIsAGap() {
    begin(TOPIC);
    node.restartAll(3_000_000, 0);
    writeTicks(61_000, 100_000);
    writeTicks(250_000, node.nowMs);
    epochs++;
    readUntil(node.nowMs + 100_000, 1000);
    assertGapFrom100sTo(250_000);
  }

  @Test
  void itsGapCoversDroppedRecordsThatWereNewerThanTheFirstAfterIt() {
    begin(TOPIC);
    readUntil(100_000, 1000);
    node.restartAll(3_000_000, 0);
    writeTicks(250_000, node.nowMs);
    readUntil(node.nowMs + 100_000, 1000);
    assertThat(node.gaps()).contains(251_500L);
  }

  @Test
  void anOutagesGapBeginsWhereAPartitionFellSilentBeforeIt() {
    begin(TOPIC);
    readUntil(100_000, 1000);
    readUntil(120_000, 1_000_000);
    failUntil(190_000, Trouble.UNWRITABLE);
    writeTicks(130_000, 190_000);
    readUntil(400_000, 1000);
    assertGapFrom100sTo(190_000);
  }

  @Test
  void aBacklogWithNoHoleHasNoGapThoughItsReaderWasKeptFromTheBrokersForAWhile() {
    begin(TOPIC);
    readUntil(100_000, 1000);
    node.restartAll(1_000_000, 0);
    failUntil(node.nowMs + 20_000, Trouble.SILENCE);
    writeTicks(101_000, node.nowMs);
    epochs++;
    readUntil(node.nowMs + 100_000, 1000);
    assertGapFrom100sTo(0);
  }

  @Test
  void aTopicThatIsWrittenSeldomHasNoGap() {
    begin(TOPIC);
    readUntil(3_600_000, 120_000);
    node.restartAll(1_000_000, 0);
    readUntil(7_200_000, 120_000);
    assertThat(node.sealedUntilMs()).isGreaterThan(7_000_000);
    assertThat(node.gaps()).isEmpty();
  }

  @ParameterizedTest(name = "all read at once: {0}")
  @ValueSource(booleans = {false, true})
  void norHasOneThatMayPauseWhoseProducerFillsOnePartitionAfterAnother(boolean isABacklog) {
    node = begun(TOPIC + ", 'ticks': false", 3);
    List<List<Message>> logs = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    for (long second = 60; second < 3_000; second++) {
      List<Message> its = logs.get((int) (second / 400 % 3));
      its.add(tick(its.size(), 1000 * second));
      node.runUntil(1000 * second);
      if (!isABacklog || second > 2_990) {
        var at = node.topic().position(node.clock()).partitions();
        node.feed(
            3,
            IntStream.range(0, 3)
                .mapToObj(it -> unread(it, at.get(it).offset(), logs.get(it)))
                .toList());
      }
    }
    assertThat(node.sealedUntilMs()).isGreaterThan(2_300_000);
    assertThat(node.gaps()).isEmpty();
  }

  @ParameterizedTest(name = "with {0}, {1} of 6 pauses")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {"'idle': 'wait' | 6", "'ticks': false | 0", "'ticks': true | 6"})
  void onlyTheUsersWordExcusesPausesThatRecur(String member, int gaps) {
    begin(TOPIC + ", " + member);
    writeBursts(7);
    assertThat(node.sealedUntilMs()).isGreaterThan(790_000);
    assertThat(node.gaps().stream().filter(it -> it % 120_000 == 0)).hasSize(gaps);
  }

  @ParameterizedTest
  @ValueSource(strings = {TOPIC, TOPIC + ", 'ticks': false"})
  void nothingExcusesAHoleInWhichTheBrokersMayHaveFailed(String members) {
    begin(members);
    writeBursts(4);
    node.runUntil(540_000);
    epochs++;
    readUntil(700_000, 1000);
    assertThat(node.gaps()).contains(480_000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {TOPIC, TOPIC + ", 'ticks': true"})
  void anotherPartitionThatWakesUpExcusesNoHole(String members) {
    node = begun(members, 2);
    List<List<Message>> logs = List.of(new ArrayList<>(), new ArrayList<>());
    for (long second = 60; second < 300; second++) {
      node.runUntil(1000 * second);
      if (second <= 100 || second >= 200) {
        logs.getFirst().add(tick(logs.getFirst().size(), node.nowMs));
      }
      if (second <= 96 || second >= 102) {
        logs.getLast().add(tick(logs.getLast().size(), node.nowMs));
      }
      var at = node.topic().position(node.clock()).partitions();
      node.feed(
          2,
          IntStream.range(0, 2)
              .mapToObj(it -> unread(it, at.get(it).offset(), logs.get(it)))
              .toList());
    }
    assertThat(node.gaps()).contains(150_000L);
  }

  @Test
  void aPartitionWithTicksNeedNotBeSteadyBetweenItsHoles() {
    begin(TOPIC + ", 'ticks': true");
    for (long cutMs = 100_000; cutMs < 400_000; cutMs += 75_000) {
      readUntil(cutMs, 1000);
      readUntil(cutMs + 70_000, 0);
    }
    readUntil(420_000, 1000);
    assertThat(node.gaps()).contains(130_000L, 205_000L, 280_000L, 355_000L);
  }

  /** The producer drops whatever it cannot send at once. */
  @ParameterizedTest(name = "{0} s, in an outage: {1}, with max_outage: {2}")
  @CsvSource({
    "20, false, false, true",
    "8, false, false, true",
    "8, false, true, false",
    "1, false, false, false",
    "8, true, false, true",
    "20, false, true, false",
    "20, true, true, false"
  })
  void onlyAStatedMaxOutageExcusesAShortHoleInTicks(
      long seconds, boolean brokersFail, boolean isStated, boolean isAGap) {
    begin(TOPIC + ", 'ticks': true" + (isStated ? ", 'max_outage': '50s'" : ""));
    readUntil(100_000, 1000);
    long backMs = 100_000 + 1000 * seconds;
    if (brokersFail) {
      failUntil(backMs, Trouble.UNWRITABLE);
    }
    readUntil(backMs, 0);
    readUntil(300_000, 1000);
    assertGapFrom100sTo(isAGap ? backMs : 0);
  }

  /** Nothing is written from 100 s to 170 s, and the node reads that only after the change. */
  @ParameterizedTest(name = "{0}, and from {1} s on {2}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          'ticks': true       | 200 | 'ticks': false                | 170
          'ticks': true       | 200 | 'ticks': true, 'idle': 'cut'  | 170
          'max_outage': '50s' | 200 | 'max_outage': '5m'            | 170
          'ticks': false      | 200 | 'ticks': true                 | 0
          'max_outage': '5m'  | 200 | 'max_outage': '50s'           | 0
          'ticks': true       | 130 | 'ticks': false                | 130
          'ticks': true       | 101 | 'ticks': false                | 0
          'max_outage': '50s' | 135 | 'max_outage': '60s'           | 170
          """)
  void aHoleIsJudgedByTheSettingsOfItsTime(String before, long changeS, String after, long gapS) {
    begin(TOPIC + ", " + before);
    readUntil(100_000, 1000);
    writeTicks(170_000, 210_000);
    node.runUntil(210_000);

    node.applyAsOf(1000 * changeS, TOPIC + ", " + after);
    readUntil(400_000, 1000);

    assertGapFrom100sTo(1000 * gapS);
  }

  @Test
  void soIsAnOutageOfTheBrokers() {
    begin(CUT);
    readUntil(100_000, 0);
    failUntil(200_000, Trouble.UNWRITABLE);

    node.applyAsOf(200_000, CUT + ", 'max_outage': '1h'");
    failUntil(250_000, Trouble.UNWRITABLE);
    readUntil(400_000, 0);

    assertGapFrom100sTo(250_000);
  }

  /** A record is sent again after 150 s. The change is made at 600 s, before either is read. */
  @ParameterizedTest(name = "within {0}, later {1}, first sent at {2} s")
  @CsvSource({
    "3m, 1m, 100, 1",
    "3m, 1m, 590, 1",
    "3m, 1m, 800, 2",
    "1m, 3m, 100, 2",
    "1m, 3m, 610, 1"
  })
  void anIdIsKeptForAsLongAsTheSettingsOfItsTimeSay(
      String before, String after, long firstS, int events) {
    String members = TOPIC + ", 'repeats_within': '%s'";
    begin(members.formatted(before));
    readUntil(70_000, 1000);
    long firstMs = 1000 * firstS;
    writeTicks(71_000, firstMs);
    write(sale(1, firstMs));
    writeTicks(firstMs, firstMs + 150_000);
    write(sale(1, firstMs + 150_000));
    writeTicks(firstMs + 150_000, 1_000_000);
    node.runUntil(1_000_000);

    node.applyAsOf(600_000, members.formatted(after));
    readUntil(1_100_000, 1000);

    assertThat(node.sealedUntilMs()).isGreaterThan(1_000_000);
    assertThat(node.sealedEvents()).hasSize(events);
  }

  /** The leader freezes at 100 s, and has a successor at 109 s. One producer goes on there. */
  @ParameterizedTest(name = "seen: {0}, with a failover: {1}")
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void aProducerThatHangsAtAFailedBrokerIsWaitedForUntilItsRequestTimesOut(
      boolean isSeen, boolean failsOver) {
    begin(TOPIC + ", 'ticks': true");
    readUntil(100_000, 1000);
    if (isSeen) {
      failUntil(109_000, Trouble.SILENCE);
    }
    node.runUntil(109_000);
    epochs++;
    writeTicks(101_000, 109_000);
    readUntil(115_000, 1000);
    if (failsOver) {
      node.failOverFor(0);
    }
    readUntil(162_000, 1000);
    write(sale(1, 101_000));
    readUntil(200_000, 1000);
    assertThat(node.sealedEvents()).containsExactly("1@101000");
    assertGapFrom100sTo(0);
  }

  @ParameterizedTest(name = "with a failover: {0}")
  @ValueSource(booleans = {false, true})
  void soIsOneThatWasIdleAndSendsItsNextRecordThereMinutesLater(boolean failsOver) {
    begin(CUT);
    readUntil(100_000, 0);
    failUntil(109_000, Trouble.SILENCE);
    epochs++;
    isABrokerAway = true;
    readUntil(400_000, 0);
    if (failsOver) {
      node.failOverFor(0);
    }
    readUntil(450_000, 0);
    write(sale(1, 390_000));
    readUntil(530_000, 0);
    assertThat(node.sealedEvents()).containsExactly("1@390000");
    assertGapFrom100sTo(0);
  }

  @Test
  void aFollowerThatDiesHoldsUpNoProducerAndCostsOnlyAShortWait() {
    begin(CUT);
    readUntil(100_000, 0);
    failUntil(109_000, Trouble.SILENCE);
    isABrokerAway = true;
    readUntil(130_000, 0);
    assertGapFrom100sTo(0);
  }

  /** They are written at 80 s, and halt their partition. Each post has room for ten messages. */
  @ParameterizedTest(name = "{0} of them")
  @ValueSource(ints = {1, 25})
  void recordsFromTheFutureSealNothingThatWaitsBehindThem(int strays) {
    begin(TOPIC + ", 'ticks': true");
    readUntil(80_000, 1000);
    IntStream.range(0, strays).forEach(_ -> write(sale(log.size(), 230_000)));
    List<String> sales = new ArrayList<>();
    while (node.nowMs < 200_000) {
      node.runUntil(node.nowMs + 500);
      write(sale(log.size(), node.nowMs));
      sales.add(log.size() - 1 + "@" + node.nowMs);
      int from = (int) node.topic().position(node.clock()).partitions().getFirst().offset();
      var some = unread(0, from, log.subList(0, Math.min(log.size(), from + 10)));
      node.feed(answer(Trouble.NONE, List.of(some)));
    }
    readUntil(210_000, 1000);
    assertThat(node.sealedEvents()).isEqualTo(sales);
    assertGapFrom100sTo(0);
  }

  @Test
  void aProducerWhoseClockIsAlwaysTooFarAheadStillMakesTimePass() {
    begin(TOPIC);
    while (node.nowMs < 400_000) {
      write(sale(log.size(), node.nowMs + 100_000));
      readUntil(node.nowMs + 1000, 0);
    }
    assertThat(node.sealedUntilMs()).isGreaterThan(300_000);
  }

  @Test
  void aStrayInABacklogIsKnownHoweverFarItLeapsAndHoweverManyAreLikeIt() {
    begin(TOPIC);
    node.runUntil(4_000_000);
    List<String> lines = new ArrayList<>(List.of(sale(1, 55_000)));
    lines.addAll(Collections.nCopies(150, record("tick", 0, 3_600_000)));
    lines.add(sale(2, 56_000));
    node.feed(1, List.of(part(0, 0, lines)));
    node.runUntil(node.nowMs + 1000);
    assertThat(node.sealedUntilMs()).isEqualTo(54_000);
  }

  /** Each lasts 20 s, and one begins every two minutes from the first on. */
  private void writeBursts(int count) {
    for (int burst = 0; burst < count; burst++) {
      readUntil(60_000 + 120_000L * burst, 0);
      readUntil(80_000 + 120_000L * burst, 1000);
    }
  }

  /** Each producer writes twice a second, and picks one of six partitions for each 55 records. */
  @ParameterizedTest(name = "with {0}: at first {1}, later {2}")
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "'idle': 'wait' | true | true",
        "'ticks': false | false | false",
        "'ticks': true | true | true"
      })
  void slowProducersWithoutKeysGetNoGapIfTheSourceSaysThatTheyPause(
      String member, boolean hasEarlyGaps, boolean hasLaterGaps) {
    node = begun(TOPIC + ", " + member, 6);
    var random = new Random(1);
    List<List<Message>> logs = Stream.<List<Message>>generate(ArrayList::new).limit(6).toList();
    int[] chosen = new int[3];
    for (int step = 0; step < 2400; step++) {
      node.runUntil(60_000 + 500L * step);
      for (int producer = 0; producer < chosen.length; producer++) {
        chosen[producer] = (step + 18 * producer) % 55 == 0 ? random.nextInt(6) : chosen[producer];
      }
      for (int number : IntStream.of(chosen).distinct().toArray()) {
        logs.get(number).add(tick(logs.get(number).size(), node.nowMs));
      }
      if (step % 20 == 0) {
        var at = node.topic().position(node.clock()).partitions();
        node.feed(
            6,
            IntStream.range(0, 6)
                .mapToObj(it -> unread(it, at.get(it).offset(), logs.get(it)))
                .toList());
      }
    }
    assertThat(node.sealedUntilMs()).isGreaterThan(900_000);
    assertThat(node.gaps().stream().anyMatch(it -> it < 240_000)).isEqualTo(hasEarlyGaps);
    assertThat(node.gaps().stream().anyMatch(it -> it >= 240_000)).isEqualTo(hasLaterGaps);
  }

  @Test
  void allThatIsUnsealedIsAGapIfCompactionHasRemovedSomeMessages() {
    begin(TOPIC);
    readUntil(200_000, 1000);
    node.restartAll(20_000, 0);
    int from = log.size();
    writeTicks(201_000, 220_000);
    List<Message> left = log.subList(from + 1, log.size());
    node.feed(1, List.of(new Part(0, from, log.size(), 0, false, 0, left, true)));
    node.failOverFor(0);
    readUntil(400_000, 1000);
    assertThat(node.gaps()).contains(199_000L, 201_000L, 220_000L).doesNotContain(230_000L);
  }

  private static Part unread(int partition, long from, List<Message> all) {
    return new Part(partition, from, all.size(), 0, false, 0, all.subList((int) from, all.size()));
  }

  @Test
  void norHasOneThatIsCutWhenItIsSeenToFallIdle() {
    begin(CUT);
    readUntil(100_000, 1000);
    readUntil(200_000, 0);
    node.restartAll(100_000, 0);
    readUntil(400_000, 1000);
    assertGapFrom100sTo(0);
  }

  @ParameterizedTest
  @EnumSource(names = {"NONE", "DEPOSED_LEADER"})
  void aDeposedLeaderIsWaitedForAndThenItsTimeIsAGap(Trouble after20s) {
    begin(CUT);
    readUntil(100_000, 1000);
    readUntil(120_000, 1000, Trouble.DEPOSED_LEADER);
    assertThat(node.sealedUntilMs()).isLessThanOrEqualTo(98_000);

    readUntil(200_000, 1000, after20s);
    assertThat(node.sealedUntilMs()).isGreaterThan(197_000);
    assertThat(node.topic().status(Optional.empty(), node.clock()).stalled())
        .isEqualTo(after20s != Trouble.NONE);
    readUntil(400_000, 1000);
    assertGapFrom100sTo(after20s == Trouble.NONE ? 0 : 200_000);
  }

  @ParameterizedTest(name = "read at {0} ms")
  @ValueSource(longs = {61_000, 600_000})
  void aStrayTimeDoesNotEndTheWaitForTheRecordsBehindIt(long readMs) {
    node = begun(TOPIC, 2);
    node.runUntil(readMs);
    List<String> strayed = List.of(sale(1, 55_000), sale(2, 100_000), sale(3, 56_000));
    List<String> other = List.of(sale(4, 55_000), record("tick", 0, 60_000));
    for (int post = 0; post < 3; post++) {
      var at = node.topic().position(node.clock()).partitions();
      node.feed(
          2, List.of(rest(0, at.get(0).offset(), strayed), rest(1, at.get(1).offset(), other)));
      node.runUntil(node.nowMs + 500);
    }
    assertThat(node.sealedUntilMs()).isEqualTo(54_000);
    assertThat(node.status().records()).isEqualTo(new RecordCounts(4, 0, 0, 1));
  }

  @Test
  void norDoesOneThatIsTheLastSoFar() {
    node = begun(TOPIC, 1);
    node.feed(1, List.of(part(0, 0, List.of(sale(1, 60_000), sale(2, 100_000)))));
    node.runUntil(90_000);
    assertThat(node.sealedUntilMs()).isEqualTo(59_000);
  }

  private static Part rest(int partition, long offset, List<String> all) {
    return part(partition, offset, all.subList((int) offset, all.size()));
  }

  private void assertGapFrom100sTo(long untilMs) {
    assertThat(node.sealedUntilMs()).isGreaterThan(node.nowMs - 4_000);
    if (untilMs == 0) {
      assertThat(node.gaps()).isEmpty();
    } else {
      assertThat(node.gaps().getFirst()).isBetween(96_000L, 98_000L);
      assertThat(node.gaps().getLast()).isBetween(untilMs, untilMs + 13_000);
      assertThat(node.gaps())
          .hasSize((int) (node.gaps().getLast() - node.gaps().getFirst()) / 100 + 1);
    }
  }

  private void begin(String members) {
    node = begun(members, 1);
    cuts = members.contains("cut");
  }

  private void write(String line) {
    log.addAll(part(0, log.size(), List.of(line)).messages());
  }

  private void writeTicks(long fromMs, long untilMs) {
    for (long timeMs = fromMs; timeMs <= untilMs; timeMs += 1000) {
      Message it = tick(log.size(), timeMs);
      log.add(new Message(it.offset(), (int) epochs, it.timestampMs(), false, it.value()));
    }
  }

  private static Message tick(long offset, long timeMs) {
    byte[] value = part(0, 0, List.of(record("tick", 0, timeMs))).messages().getFirst().value();
    return new Message(offset, 0, Shop.NOON_MS + timeMs, false, value);
  }

  private void failUntil(long timeMs, Trouble trouble) {
    while (node.nowMs < timeMs) {
      node.feed(TopicPost.saying("it fails", trouble));
      node.runUntil(Math.min(timeMs, node.nowMs + 5000));
    }
  }

  private void readUntil(long timeMs, long tickEveryMs) {
    readUntil(timeMs, tickEveryMs, Trouble.NONE);
  }

  /** No ticks are written if {@code tickEveryMs} is 0. */
  private void readUntil(long timeMs, long tickEveryMs, Trouble trouble) {
    while (node.nowMs < timeMs) {
      node.runUntil(node.nowMs + 500);
      if (tickEveryMs > 0 && node.nowMs % tickEveryMs == 0) {
        writeTicks(node.nowMs, node.nowMs);
      }
      int from = (int) node.topic().position(node.clock()).partitions().getFirst().offset();
      List<Message> unread = log.subList(from, log.size());
      var part =
          new Part(
              0,
              from,
              log.size(),
              log.isEmpty() ? 0 : log.getLast().leaderEpoch(),
              false,
              cuts ? node.clock() : 0,
              unread);
      node.feed(answer(trouble, List.of(part)));
    }
  }

  private void answerWithNoMessagesUntil(long timeMs) {
    while (node.nowMs < timeMs) {
      node.runUntil(node.nowMs + 500);
      node.feed(answer(Trouble.NONE, List.of()));
    }
  }

  private void readOneMessage() {
    int from = (int) node.topic().position(node.clock()).partitions().getFirst().offset();
    node.feed(answer(Trouble.NONE, List.of(unread(0, from, log.subList(0, from + 1)))));
  }

  private TopicPost answer(Trouble trouble, List<Part> parts) {
    return new TopicPost(
        "",
        "id",
        new Description("t", "id", 1, false),
        new Brokers(trouble, epochs, isABrokerAway, 0, 0),
        node.clock(),
        0,
        0,
        List.of((long) log.size()),
        parts);
  }
}
