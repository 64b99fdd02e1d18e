package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.model.DelayedEvent;
import obligo.sources.settings.Source;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source seals only what it could have seen. */
class CoverageTest {
  private static final String ARRIVAL = "'time': 'arrival'";
  private static final String ANY = "'lateness': '2s', 'writers': 'any'";
  private static final String NAMED = "'lateness': '2s', 'writers': ['a']";

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void byArrivalAnOutageIsAGapUntilWritersCanBeBack(boolean failsOver) {
    var node = new TestNode(ARRIVAL);
    node.post("", sale(1, 0));
    node.runUntil(20_000);
    if (failsOver) {
      node.failOverFor(8_000);
    } else {
      node.nowMs += 8_000;
    }
    node.post("", sale(2, 0));
    node.runUntil(60_000);
    assertThat(node.gaps()).hasSize(180).startsWith(20_000L).endsWith(37_900L);
    assertThat(node.sealedEvents()).containsExactly("1@0", "2@28000");
  }

  @Test
  void byArrivalEvenAShortFailoverGivesWritersTheirRetry() {
    var node = new TestNode(ARRIVAL);
    node.post("", sale(1, 0));
    node.runUntil(20_000);
    node.failOverFor(1_000);
    node.runUntil(60_000);
    assertThat(node.gaps()).hasSize(110).endsWith(30_900L);
  }

  @Test
  void byArrivalARestoreIsAGapUntilTheOperatorEndsIt() {
    var node = new TestNode(ARRIVAL);
    node.post("", sale(1, 0));
    node.runUntil(20_000);
    node.restoreAfter(5_000);
    node.runUntil(200_000);
    var _ = node.take(LiveSource.NO_WRITER, "", true);
    node.runUntil(300_000);
    assertThat(node.gaps()).startsWith(20_000L).endsWith(199_900L);
    assertThat(node.sealedUntilMs()).isEqualTo(300_000);
  }

  @Test
  void statusNamesAWriterWhoseTimesAreFarBehind() {
    var node = new TestNode(ANY);
    for (int timeMs = 0; timeMs <= 60_000; timeMs += 1_000) {
      node.runUntil(timeMs);
      node.post("right", sale(timeMs, timeMs));
      node.post("wrong-zone", sale(-timeMs - 1, timeMs - 3_600_000));
    }
    assertThat(node.status().waiting()).contains("far behind: wrong-zone. Mend");
  }

  @Test
  void byArrivalARefusalASlowSaveAndALeapBetweenLeadersAreGaps() {
    var node = new TestNode(ARRIVAL);
    node.runUntil(20_000);
    node.refuse();
    node.runUntil(40_000);
    assertThat(node.gaps()).hasSize(100).startsWith(20_000L);
    node.answerAfter(2_000);
    node.runUntil(50_000);
    assertThat(node.gaps()).hasSize(140).endsWith(43_900L);
    node.restartAll(0, 5_000);
    node.runUntil(60_000);
    assertThat(node.gaps()).hasSize(190).endsWith(54_900L);
  }

  @ParameterizedTest
  @ValueSource(ints = {1_000, 10_000})
  void aLostWritersTimeIsWaitedForOrAGapUntilItIsBack(int everyMs) {
    TestNode node = withAWriterUntilAMinute(everyMs);
    node.runUntil(100_000);
    node.failOverFor(1_000);
    node.runUntil(145_000);
    assertThat(node.status().stalled()).isTrue();
    var backlog = new StringBuilder();
    for (int second = 84; second <= 145; second++) {
      backlog.append(sale(-second, second * 1_000L));
    }
    assertThat(node.post("w", backlog.toString()).late()).isZero();
    node.runUntil(146_000);
    assertThat(node.gaps()).hasSize(250).startsWith(58_000L).endsWith(82_900L);
    assertThat(node.sealedUntilMs()).isEqualTo(143_000);
  }

  @Test
  void aWriterThatIsBackForOnePostIsStillKnown() {
    TestNode node = withAWriterUntilAMinute(1_000);
    node.runUntil(145_000);
    node.post("w", sale(-1, 145_000));
    node.runUntil(175_000);
    assertThat(node.post("w", sale(-2, 146_000)).late()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void byArrivalAPostWithNoKeyMayBeARepeatInAnOutage(boolean hasAKey) {
    var node = new TestNode("'time': 'arrival'");
    node.runUntil(20_000);
    node.post("", sale(1, 0));
    node.runUntil(20_500);
    node.failOverFor(2_000);
    var _ = hasAKey ? node.postWithKey("k", sale(1, 0)) : node.post("", sale(1, 0));
    node.runUntil(60_000);
    assertThat(node.batches.stream().flatMap(it -> it.marks().delays().stream()))
        .singleElement()
        .isEqualTo(new Batch.Delay(0, 20, !hasAKey));
  }

  @Test
  void onlyALateEventFromBeforeARestoreMayBeARepeat() {
    var node = new TestNode("'lateness': '2s', 'writers': ['a']");
    node.runUntil(20_000);
    node.restoreAfter(5_000);
    node.runUntil(60_000);
    node.post("a", sale(1, 60_000));
    node.runUntil(80_000);
    node.failOverFor(1_000);
    assertThat(node.post("a", sale(2, 19_000) + sale(3, 40_000)).late()).isEqualTo(2);
    assertThat(node.stepToClose()).isFalse();
    assertThat(node.batches.stream().flatMap(it -> it.delayed().stream()))
        .map(DelayedEvent::mayRepeat)
        .containsExactly(true, false);
  }

  /** So no sink can tell them apart. See journal/bugs/k13-k15-k19-repeats-after-a-loss.md. */
  @Test
  void afterARestoreAPostThatIsSentAgainIsSavedLikeAnEqualEventWithAnotherId() {
    assertThat(savedAfterARestore("lost")).hasSize(1).isEqualTo(savedAfterARestore("its twin"));
  }

  private static List<DelayedEvent> savedAfterARestore(String id) {
    var node = new TestNode("'time': '/ts', 'unit': 'ms', 'id': ['/id'], " + NAMED);
    node.runUntil(20_000);
    node.restoreAfter(5_000);
    node.runUntil(60_000);
    node.post("a", withId("on time", sale(1, 60_000)));
    node.runUntil(80_000);
    assertThat(node.post("a", withId(id, sale(2, 19_000))).late()).isEqualTo(1);
    assertThat(node.stepToClose()).isFalse();
    return node.batches.stream().flatMap(it -> it.delayed().stream()).toList();
  }

  private static String withId(String id, String record) {
    return record.replace("{", "{'id': '" + id + "', ");
  }

  @Test
  void byArrivalSoMayAllThatComeBeforeTheOperatorEndsTheLoss() {
    var node = new TestNode(ARRIVAL);
    node.runUntil(20_000);
    node.restoreAfter(5_000);
    node.post("", sale(1, 0));
    node.runUntil(60_000);
    node.post("", sale(2, 0));
    node.runUntil(61_000);
    var _ = node.take(LiveSource.NO_WRITER, "", true);
    node.runUntil(100_000);
    node.failOverFor(8_000);
    node.postWithKey("k", sale(3, 0));
    node.runUntil(140_000);
    assertThat(node.batches.stream().flatMap(it -> it.delayed().stream()))
        .map(DelayedEvent::mayRepeat)
        .containsExactly(true, true, false);
  }

  @Test
  void byArrivalSoMayWhatANamedWriterSendsAgainAfterALostSite() {
    var node = new TestNode(ARRIVAL + ", 'writers': ['a']");
    node.loseItsSite(20_000, 20_000);
    node.noteForgottenRecords();
    node.post("a", sale(1, 0));
    node.runUntil(100_000);
    node.post("a", sale(2, 0));
    assertThat(node.stepToClose()).isFalse();
    assertThat(node.batches.stream().flatMap(it -> it.delayed().stream()))
        .map(DelayedEvent::mayRepeat)
        .containsExactly(true);
  }

  @Test
  void byArrivalTheEventsThatAnOutageMayHavePutOffAreLate() {
    var node = new TestNode(ARRIVAL);
    node.post("", sale(1, 0));
    node.runUntil(20_000);
    node.failOverFor(8_000);
    node.postWithKey("k", sale(2, 0));
    node.runUntil(60_000);
    node.post("", sale(3, 0));
    assertThat(node.stepToClose()).isFalse();
    assertThat(node.startsOf(batch -> batch.lateEvents() > 0)).containsExactly(28_000L);
    assertThat(startsOfThoseWith(new Batch.Delay(0, 80), node)).containsExactly(28_000L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 6})
  void aRepeatMakesNoWriterKnownBeforeItsSixthPost(int posts) {
    var node = new TestNode(ANY);
    node.runUntil(20_000);
    for (int post = 1; post <= posts; post++) {
      node.post("job", sale(Math.max(2, post), 20_000));
      node.failOverFor(0);
    }
    node.runUntil(70_000);
    assertThat(node.sealedUntilMs()).isEqualTo(18_000);
    node.runUntil(200_000);
    assertThat(node.gaps().isEmpty()).isEqualTo(posts < 6);
  }

  @Test
  void aWriterThatHasLeftIsNotWaitedFor() {
    TestNode node = withAWriterUntilAMinute(1_000);
    node.leave("w");
    node.runUntil(200_000);
    assertThat(node.sealedUntilMs()).isEqualTo(198_000);
    assertThat(node.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {NAMED, ARRIVAL})
  void aSourceThatIsNoLongerOfAnyForgetsItsWritersAndTheirClock(String members) {
    TestNode node = withAWriterUntilAMinute(1_000);
    node.restartAs(members, 20_000);
    node.runUntil(300_000);
    node.post("a", "");
    node.runUntil(300_100);
    assertThat(node.sealedUntilMs()).isGreaterThanOrEqualTo(298_000);
    assertThat(node.gaps()).allMatch(startMs -> members.equals(ARRIVAL) && startMs < 100_000);
    assertThat(node.status().stalled()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuccessorKnowsWhoCameAndLeftSinceTheLastSeal(boolean leaves) {
    TestNode node = withAWriterUntilAMinute(1_000);
    for (int timeMs = 61_000; timeMs <= 70_000; timeMs += 1_000) {
      node.runUntil(timeMs);
      node.post("job", "");
      if (leaves && timeMs == 68_000) {
        node.post("w", ""); // So a seal has the job as steady.
      }
    }
    if (leaves) {
      node.leave("job");
    }
    node.failOverFor(1_000);
    node.runUntil(100_000);
    node.post("w", "");
    node.runUntil(101_000);
    assertThat(node.sealedUntilMs()).isEqualTo(leaves ? 98_000 : 68_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7_000})
  void aSkipGivesUpALostWriterAndKeepsAHealthyOne(int afterItsPostMs) {
    TestNode node = withAWriterUntilAMinute(1_000);
    for (int timeMs = 60_000; timeMs <= 140_000; timeMs += 8_000) {
      node.runUntil(timeMs);
      node.post("batch", "");
    }
    node.runUntil(140_000 + afterItsPostMs);
    var _ = node.take(LiveSource.NO_WRITER, "", true);
    for (int timeMs = 148_000; timeMs <= 300_000; timeMs += 8_000) {
      node.runUntil(timeMs);
      String lines = sale(-timeMs, timeMs - 1_000) + sale(timeMs, timeMs);
      assertThat(node.sealedUntilMs()).isLessThan(timeMs - 2_000);
      assertThat(node.post("batch", lines).late()).isZero();
    }
    assertThat(node.sealedUntilMs()).isEqualTo(290_000);
    assertThat(node.gaps()).endsWith(139_900L + afterItsPostMs);
  }

  @Test
  void aWriterThatIsSkippedBeforeItIsLostLeavesNoLaterGap() {
    TestNode node = withAWriterUntilAMinute(1_000);
    node.runUntil(70_000);
    var _ = node.take(LiveSource.NO_WRITER, "", true);
    node.failOverFor(1_000);
    node.runUntil(200_000);
    assertThat(node.sealedUntilMs()).isEqualTo(198_000);
    assertThat(node.gaps()).endsWith(69_900L);
  }

  @Test
  void byArrivalARefusalPutsOffOnlyItsOwnWritersEvents() {
    var node = new TestNode(ARRIVAL);
    node.runUntil(20_000);
    node.refuse("bad");
    node.runUntil(22_000);
    node.post("good", sale(1, 0));
    node.runUntil(24_000);
    node.post("bad", sale(2, 0));
    node.runUntil(26_000);
    node.post("good", sale(3, 0));
    node.runUntil(30_000);
    node.post("bad", sale(4, 0));
    node.runUntil(40_000);
    assertThat(node.gaps()).hasSize(100);
    assertThat(node.startsOf(batch -> batch.lateEvents() > 0)).containsExactly(24_000L);
  }

  @Test
  void byArrivalAReplicaThatFallsSilentLeavesAGapThatEnds() {
    assertThat(gapsWithAReplicaSilentFrom20Seconds()).startsWith(21_100L).endsWith(39_900L);
  }

  @Test
  @KnownBug(value = "arrival-paused-relay", fails = "could not find")
  void byArrivalNoTimeIsSealedWhileAPostMayHangElsewhere() {
    assertThat(gapsWithAReplicaSilentFrom20Seconds()).contains(60_000L);
  }

  private static List<Long> gapsWithAReplicaSilentFrom20Seconds() {
    var node = new TestNode(ARRIVAL);
    node.runUntil(20_000);
    node.noteThatAllReplicasAnswer();
    while (node.nowMs < 90_000) {
      node.noteSilentReplica();
      node.runUntil(node.nowMs + 100);
    }
    return node.gaps();
  }

  @Test
  void aKnownWriterHasComeOnlyAsFarAsItHasStated() {
    TestNode node = withAWriterUntilAMinute(1_000);
    node.runUntil(62_000);
    node.post("w", sale(-1, 60_100));
    node.runUntil(62_100);
    assertThat(node.post("w", sale(-2, 59_000)).late()).isZero();
  }

  @Test
  void aRecordFromBeforeTheFirstEpochVouchesForNoTime() {
    assertThat(gapsAfterAStaleRecord(-5_000)).hasSize(600);
  }

  @Test
  void oneOldRecordIsNoHistory() {
    assertThat(gapsAfterAStaleRecord(1_000)).hasSize(600);
  }

  @ParameterizedTest
  @ValueSource(ints = {-5_000, 1_000})
  void norIsANamedWritersUnlessHistoryWasAskedFor(int timeMs) {
    var node = new TestNode(NAMED);
    node.expectsHistory = false;
    node.restartAs(NAMED, 0);
    node.beginAt(60_000);
    node.runUntil(65_000);
    node.post("a", sale(1, timeMs) + sale(2, 65_000));
    node.runUntil(200_000);
    assertThat(node.gaps()).hasSize(600);
    assertThat(node.sealedEvents()).hasSize(1);
  }

  private static List<Long> gapsAfterAStaleRecord(long timeMs) {
    var node = new TestNode(ANY);
    node.beginAt(60_000);
    node.post("w", sale(1, 60_000) + sale(2, timeMs));
    node.runUntil(200_000);
    return node.gaps();
  }

  @Test
  void writersAreToldApartByAnyNames() {
    assertThat(List.of("bank:1", "bank/1", "bank_1", "x".repeat(300), "x".repeat(301)))
        .map(Source::writerCalled)
        .doesNotHaveDuplicates()
        .allMatch(Source.WRITER.asMatchPredicate());
  }

  private static TestNode withAWriterUntilAMinute(int everyMs) {
    var node = new TestNode(ANY);
    for (int timeMs = 0; timeMs <= 60_000; timeMs += everyMs) {
      node.runUntil(timeMs);
      node.post("w", sale(timeMs, timeMs));
    }
    return node;
  }

  @ParameterizedTest
  @ValueSource(strings = {ARRIVAL, ANY, NAMED})
  void theTimeBeforeItFirstServedIsAGapAndStatesBeginOffAfterIt(String members) {
    var node = new TestNode(members);
    node.beginAt(60_050);
    node.post("a", sale(1, 60_050));
    node.runUntil(60_090);
    node.failOverFor(0);
    node.runUntil(80_000);
    node.post("a", "");
    node.runUntil(81_000);
    int retryMs = members.equals(ARRIVAL) ? 10_000 : 0;
    assertThat(node.gaps()).hasSize(601 + retryMs / 100).endsWith(60_000L + retryMs);
    assertThat(node.startsOf(Batch::restate)).containsExactly(60_100L);
  }

  @Test
  void historyCountsFromItsFirstRecord() {
    var node = new TestNode(NAMED);
    node.beginAt(60_000);
    node.post("a", record("opened", 1, 1_050));
    node.failOverFor(0);
    node.post("a", "");
    node.runUntil(80_000);
    assertThat(node.gaps()).hasSize(11);
    assertThat(node.startsOf(it -> it.marks().keepsStates())).containsExactly(1_000L);
    assertThat(node.startsOf(Batch::restate)).containsExactly(1_000L);
  }

  @Test
  void aRestatementUndoesOnlyTheChangesBeforeIt() {
    var node = new TestNode(ANY + ", 'states': 'reset'");
    node.post("", record("reset", 9, 190));
    node.post("", record("opened", 1, 110) + record("opened", 2, 190));
    node.post("", record("opened", 3, 210) + record("opened", 5, 290) + record("reset", 8, 290));
    node.post("", record("opened", 4, 290));
    node.failOverFor(0);
    node.runUntil(20_000);
    assertThat(node.gaps()).isEmpty();
    assertThat(node.startsOf(it -> it.restate() && it.marks().firstTurn() == 1))
        .containsExactly(100L);
    assertThat(node.startsOf(it -> it.restate() && it.marks().firstTurn() == 2))
        .containsExactly(200L);
  }

  @Test
  void anOldChangeOfAStateIsKeptButVouchesForNoEvents() {
    var node = new TestNode(ANY);
    node.beginAt(60_000);
    node.post("w", sale(1, 60_000) + record("opened", 1, 1_050));
    node.failOverFor(0);
    node.runUntil(200_000);
    assertThat(node.startsOf(it -> it.end() == Batch.End.SEAL)).startsWith(60_000L);
    assertThat(node.startsOf(Batch::restate)).containsExactly(1_000L);
    assertThat(node.startsOf(it -> it.forStates().end() == Batch.End.GAP))
        .allMatch(ms -> ms < 1_000);
  }

  @Test
  void byArrivalPostsMayHangAtTheLastLeader() {
    var node = new TestNode(ARRIVAL);
    node.post("", sale(1, 0));
    node.runUntil(20_000);
    node.failOverFor(1_000);
    while (node.nowMs < 90_000) {
      node.noteSilentReplica();
      node.runUntil(node.nowMs + 100);
    }
    assertThat(node.gaps()).hasSize(200).endsWith(39_900L);
  }

  @Test
  void aLateRestatementMayHaveChangedAnyKey() {
    var node = new TestNode(ANY + ", 'states': 'reset'");
    node.runUntil(20_000);
    node.deliverEmptyPost("", 20_000);
    assertThat(node.post("", record("reset", 1, 500)).late()).isOne();
    node.runUntil(30_000);
    assertThat(node.startsOf(Batch::restate)).isEmpty();
    assertThat(
            node.startsOf(
                it ->
                    it.delayed()
                        .equals(List.of(new DelayedEvent(it.epoch() - 175, it.epoch(), null)))))
        .containsExactly(18_000L);
  }

  @Test
  void aLateEventIsSavedWithItsOwnEpoch() {
    var node = new TestNode(ANY);
    node.runUntil(20_000);
    node.deliverEmptyPost("", 20_000);
    node.post("", sale(1, 500));
    node.runUntil(30_000);
    assertThat(node.sealedEvents()).containsExactly("1@18000");
    assertThat(startsOfThoseWith(new Batch.Delay(175, 175), node)).containsExactly(18_000L);
  }

  private static List<Long> startsOfThoseWith(Batch.Delay delay, TestNode node) {
    return node.startsOf(batch -> batch.marks().delays().equals(List.of(delay)));
  }
}
