package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import obligo.sources.batches.EpochLimits;
import obligo.sources.batches.NoRoomForRecords;
import obligo.sources.batches.RecordCounts;
import obligo.sources.settings.Timestamps;
import obligo.sources.writers.OutOfTurn;
import obligo.sources.writers.WriterPosition;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

public class ExactWritersTest {
  private static final String EXACT = "'time': '/ts', 'unit': 'ms', 'exact': true, 'writers': ";
  public static final String ONE = EXACT + "['a']";
  private static final String TWO = EXACT + "['a', 'b']";

  private static final int MANY_GAPS = 4_100;

  private static WriterPosition at(long next, long untilMs) {
    return new WriterPosition(next, (Shop.NOON_MS + untilMs) * Timestamps.NANOS_IN_MS, false);
  }

  private static void assertOutOfTurn(ThrowingCallable post, String why, WriterPosition position) {
    assertThatThrownBy(post)
        .hasMessageContaining(why)
        .isInstanceOfSatisfying(
            OutOfTurn.class, it -> assertThat(it.position()).isEqualTo(position));
  }

  @Test
  void itSealsUpToTheLeastUntilAtOnceAndNoFaultHoldsOrHurriesIt() {
    var node = new TestNode(TWO);
    node.runUntil(5_000);
    node.post("a", 1, 5_000, sale(1, 150) + sale(2, 7_000));
    node.runUntil(600_000);
    assertThat(node.batches).isEmpty();
    assertThat(node.status().waiting()).contains("behind: a, b.");

    node.failOverFor(1_000);
    node.refuse();
    node.noteSilentReplica();
    node.post("b", 1, 3_050, sale(3, 120));
    node.setAllClocksForward(3_600_000);
    node.runUntil(node.nowMs + 50);
    assertThat(node.sealedUntilMs()).isEqualTo(3_000);
    assertThat(node.sealedEvents()).containsExactly("3@100", "1@100");
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void theLastPostIsKnownForEverAndNoOtherContentPassesForIt() {
    var node = new TestNode(ONE);
    node.post("a", 1, 100, sale(1, 50));
    node.post("a", 2, 200, sale(2, 150));
    assertThat(node.post("a", 1, 100, sale(1, 50))).isEqualTo(new RecordCounts(0, 0, 1, 0));
    node.runUntil(1_000_000);
    node.failOverFor(1_000);

    assertThat(node.post("a", 2, 200, sale(2, 150))).isEqualTo(new RecordCounts(0, 0, 1, 0));
    assertOutOfTurn(() -> node.post("a", 2, 200, sale(3, 150)), "differs", at(3, 200));
    assertOutOfTurn(() -> node.post("a", 2, 300, sale(2, 150)), "differs", at(3, 200));
    assertOutOfTurn(() -> node.post("a", 2, 200, sale(2, 150), "last"), "differs", at(3, 200));
    assertOutOfTurn(() -> node.post("a", 1, 900, sale(4, 800)), "from post 3", at(3, 200));
    assertThat(node.sealedEvents()).containsExactly("1@0", "2@100");
  }

  @Test
  void aPostThatIsAheadOrContradictsItsWriterChangesNothing() {
    var node = new TestNode(ONE);
    assertOutOfTurn(
        () -> node.post("a", 2, 100, ""), "1 is the next", new WriterPosition(1, 0, false));
    node.post("a", 1, 500, "");
    assertOutOfTurn(
        () -> node.post("a", 2, 900, sale(1, 600) + sale(2, 499)), "12:00:00.499Z", at(2, 500));
    node.post("a", 2, 400, sale(1, 500) + record("noise", 2, 10));
    assertThat(node.positionOf("a")).isEqualTo(at(3, 500));
  }

  @Test
  void theTimeBeforeTheLastWriterBeganIsAGapAndStatesBeginOffInIt() {
    var node = new TestNode(TWO);
    node.beginAt(1_000);
    node.runUntil(10_000);
    node.post("a", 1, 10_000, record("opened", 1, 2_050));
    node.failOverFor(1_000);
    node.post("b", 1, 10_000, sale(2, 4_050));
    node.failOverFor(1_000);
    node.runUntil(13_000);
    assertThat(node.startsOf(it -> it.end() == Batch.End.SEAL)).startsWith(4_100L);
    assertThat(node.startsOf(Batch::restate)).containsExactly(2_000L);
    assertThat(node.sealedUntilMs()).isEqualTo(10_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {ONE + "|5100", "'lateness': '0s', 'writers': ['a']|5000"})
  void aWriterThatNeverBeganIsForgottenWithItsName(String members, long gapUntilMs) {
    var node = new TestNode(TWO);
    node.beginAt(1_000);
    node.post("a", 1, 1_000, "");
    node.restartAs(members, 4_000);
    node.runUntil(20_000);
    node.post("a", 2, 20_000, "");
    node.runUntil(21_000);
    assertThat(node.startsOf(it -> it.end() == Batch.End.SEAL)).startsWith(gapUntilMs);
    assertThat(node.gaps()).allMatch(it -> it < gapUntilMs);
    assertThat(node.sealedUntilMs()).isEqualTo(20_000);
  }

  @Test
  void aWritersOwnGapCoversOnlyItsOwnTimeAndOutlastsAFailover() {
    var node = new TestNode(TWO);
    node.runUntil(9_000);
    node.post("a", 1, 2_000, "");
    node.post("a", 2, 2_300, "", "gap");
    node.post("a", 3, 9_000, "");
    node.post("b", 1, 1_000, "");
    node.runUntil(9_100);
    node.failOverFor(0);
    node.post("b", 2, 9_000, "");
    node.runUntil(9_200);
    assertThat(node.gaps()).containsExactly(2_000L, 2_100L, 2_200L);
  }

  @Test
  void aGapWithAnEarlierUntilTakesBackAPromiseThatIsNotSealedYet() {
    var node = new TestNode(ONE);
    node.post("a", 1, 1_300, "");
    node.runUntil(1_050);
    node.post("a", 2, 800, "", "gap");
    node.failOverFor(0);
    node.post("a", 3, 2_000, "");
    node.runUntil(2_100);
    assertThat(node.gaps()).containsExactly(1_000L, 1_100L, 1_200L);
    assertThat(node.sealedUntilMs()).isEqualTo(2_000);
  }

  @Test
  void aSilentWriterMayJoinAnothersGapsButLosesNone() {
    assertThat(Set.copyOf(gapsInEveryOtherEpochBesideASilentWriter()))
        .containsAll(LongStream.rangeClosed(1, MANY_GAPS).map(it -> 200 * it).boxed().toList());
  }

  @Test
  @KnownBug(value = "merged-gaps", fails = "epochs that are gaps")
  void norDoesItAddAny() {
    assertThat(gapsInEveryOtherEpochBesideASilentWriter().size())
        .as("epochs that are gaps")
        .isEqualTo(MANY_GAPS);
  }

  private static List<Long> gapsInEveryOtherEpochBesideASilentWriter() {
    var node = new TestNode(TWO);
    node.post("b", 1, 100, "");
    long endMs = 200L * (MANY_GAPS + 1);
    node.runUntil(endMs);
    node.post("a", 1, 100, "");
    for (int gap = 1; gap <= MANY_GAPS; gap++) {
      node.post("a", 2L * gap, 200L * gap, "");
      node.post("a", 2L * gap + 1, 200L * gap + 50, "", "gap");
    }
    node.post("b", 2, endMs, "");
    node.post("a", 2L * MANY_GAPS + 2, endMs, "");
    node.runUntil(endMs + 60_000);
    return node.gaps();
  }

  @Test
  void aSkipIsAGapAndTheBacklogThatFollowsIsStillSaved() {
    var node = new TestNode(ONE);
    node.post("a", 1, 1_000, "");
    node.runUntil(5_000);
    var _ = node.take(LiveSource.NO_WRITER, "", true);
    node.failOverFor(0);
    node.runUntil(9_000);
    assertThat(node.gaps()).hasSize(40).endsWith(4_900L);
    assertThat(node.post("a", 2, 9_000, sale(1, 2_000) + sale(2, 6_000)))
        .isEqualTo(new RecordCounts(2, 1, 0, 0));
  }

  @Test
  void anEndedWriterIsNotWaitedForAndCannotComeBack() {
    var node = new TestNode(TWO);
    node.post("a", 1, 100, sale(1, 50), "last");
    node.post("b", 1, 700, "");
    node.runUntil(5_000);
    node.failOverFor(0);
    assertThat(node.sealedUntilMs()).isEqualTo(700);
    assertThat(node.post("a", 1, 100, sale(1, 50), "last").repeated()).isOne();
    assertThatThrownBy(() -> node.post("a", 2, 5_000, "")).hasMessageContaining("has ended");
    node.post("b", 2, 800, "", "last");
    node.runUntil(6_000);
    assertThat(node.sealedUntilMs()).isEqualTo(6_000);
  }

  @Test
  void aLeaderWithAnOlderListStillWaitsForAnAddedWriterUntilASkip() {
    var node = new TestNode(ONE);
    node.post("a", 1, 1_000, "");
    node.runUntil(2_000);
    node.restartAs(TWO, 0);
    node.post("b", 1, 1_500, "");
    node.restartAs(ONE, 0);
    node.post("a", 2, 9_000, "");
    node.runUntil(3_000);
    assertThat(node.sealedUntilMs()).isEqualTo(1_500);
    assertThat(node.gaps()).as("before b began").hasSize(5).startsWith(1_000L);

    var _ = node.take(LiveSource.NO_WRITER, "", true);
    node.failOverFor(0);
    node.runUntil(9_000);
    assertThat(node.sealedUntilMs()).isEqualTo(9_000);
  }

  @ParameterizedTest
  @CsvSource({"last, 0", "'', 11"})
  void aWriterThatIsTakenOutIsNotWaitedForAndLeavesAGapUnlessItHasEnded(String flag, int gaps) {
    var node = new TestNode(TWO);
    node.post("a", 1, 1_000, "");
    node.post("b", 1, 1_000, "", flag);
    node.runUntil(2_000);
    node.apply(ONE);
    node.failOverFor(1_000);
    node.post("a", 2, 9_000, "");
    node.runUntil(9_000);
    assertThat(node.sealedUntilMs()).isEqualTo(9_000);
    assertThat(node.gaps()).hasSize(gaps).allMatch(it -> it >= 1_000 && it <= 2_000);
  }

  /** It may have run all the while, and been cut off. */
  @ParameterizedTest
  @ValueSource(strings = {ONE, TWO})
  void soDoesOneThatHasNeverPosted(String first) {
    var node = new TestNode(first);
    node.post("a", 1, 0, "");
    node.apply(TWO);
    node.failOverFor(0);
    node.post("a", 2, 2_000, "");
    node.runUntil(2_000);
    node.apply(ONE);
    node.failOverFor(1_000);
    node.post("a", 3, 9_000, "");
    node.runUntil(9_000);
    assertThat(node.sealedUntilMs()).isEqualTo(9_000);
    assertThat(node.startsOf(it -> it.end() == Batch.End.SEAL)).startsWith(2_100L).hasSize(69);
  }

  @Test
  void evenIfNoWriterHasPostedAndOnlyTheMachinesFileIsEdited() {
    var node = new TestNode(ONE);
    node.runUntil(2_000);
    node.restartAs(EXACT + "['b']", 0);
    node.post("b", 1, 9_000, "");
    node.runUntil(9_000);
    assertThat(node.startsOf(it -> it.end() == Batch.End.SEAL)).startsWith(2_100L).hasSize(69);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itMayHaveChangedStatesBeforeTheLastWriterBegan(boolean hasPosted) {
    var node = new TestNode(TWO);
    node.beginAt(1_000);
    if (hasPosted) {
      node.post("a", 1, 1_500, "");
    }
    node.runUntil(3_000);
    node.apply(EXACT + "['b']");
    node.runUntil(5_000);
    node.failOverFor(0);
    node.post("b", 1, 5_000, "");
    node.post("b", 2, 9_000, "");
    node.runUntil(9_000);
    assertThat(node.startsOf(it -> it.end() == Batch.End.SEAL)).startsWith(5_000L);
    assertThat(restatesForGood(node)).isEmpty();
  }

  /** The restored node cannot tell it from one that runs and is cut off. */
  @Test
  void aWriterWhoseEndARestoreHasLostIsWaitedForUntilItIsTakenOut() {
    var node = new TestNode(TWO + ", 'max_ahead': '3s'");
    node.post("a", 1, 1_000, "");
    node.post("b", 1, 1_000, "");
    node.restoreAfter(2_000);
    node.runUntil(20_000);
    node.post("a", 2, 20_000, "");
    node.runUntil(21_000);
    assertThat(node.sealedUntilMs()).isEqualTo(1_000);
    assertThat(node.status().waiting()).contains("behind: b.");

    node.apply(ONE);
    node.runUntil(30_000);
    node.post("a", 3, 30_000, "");
    node.runUntil(31_000);
    assertThat(node.startsOf(it -> it.end() == Batch.End.SEAL).getLast()).isEqualTo(29_900);
  }

  @Test
  void aTrickleOfRefusalsKeepsNoOldPostInTheJournal() {
    var node = new TestNode(ONE);
    for (int seq = 1; seq <= 60; seq++) {
      node.refuse("a");
      node.post("a", seq, node.nowMs, sale(seq, node.nowMs));
      node.runUntil(seq * 5_000L);
    }
    assertThat(node.oldestEntrysStampMs()).isGreaterThan(150_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {EXACT + "['b', 'c']", EXACT + "['c', 'b', 'a']"})
  void aChangeOfTheListMovesNoEventThatIsSaved(String members) {
    var node = new TestNode(EXACT + "['a', 'b', 'c']");
    node.post("a", 1, 0, "", "last");
    node.post("c", 1, 0, sale(1, 1_000));
    node.post("b", 1, 0, sale(3, 1_000));
    node.apply(members);
    node.failOverFor(0);
    node.post("c", 2, 2_000, sale(2, 1_000));
    node.post("b", 2, 2_000, "");
    node.runUntil(2_000);
    assertThat(node.sealedEvents()).containsExactly("3@1000", "1@1000", "2@1000");
  }

  @Test
  void aNewListOrdersTheEpochsThatHeldNothing() {
    var node = new TestNode(TWO);
    node.post("a", 1, 0, sale(1, 100));
    node.apply(EXACT + "['b', 'a']");
    node.post("a", 2, 900, sale(3, 200));
    node.post("b", 1, 900, sale(2, 100) + sale(4, 200));
    node.runUntil(1_000);
    assertThat(node.sealedEvents()).containsExactly("1@100", "2@100", "4@200", "3@200");
  }

  @ParameterizedTest
  @CsvSource({"1049, false", "1050, true", "1099, true"})
  void aRestatementCountsInTheEpochInWhichAGapEndsUnlessItIsBeforeThatEnd(
      long atMs, boolean counts) {
    var node = new TestNode(ONE + ", 'states': 'reset'");
    node.post("a", 1, 500, "");
    node.post("a", 2, 1_050, record("reset", 0, atMs) + record("opened", 1, atMs), "gap");
    node.post("a", 3, 2_000, "");
    node.failOverFor(0);
    node.runUntil(2_000);
    assertThat(node.gaps()).startsWith(500L).endsWith(1_000L);
    assertThat(restatesForGood(node)).isEqualTo(counts ? List.of(1_000L) : List.of());
  }

  @Test
  void norDoesItCountIfAnotherWritersGapBeginsAfterItInThatEpoch() {
    var node = new TestNode(TWO + ", 'states': 'reset'");
    node.post("a", 1, 500, "");
    node.post("b", 1, 1_070, "");
    node.post("a", 2, 1_050, record("reset", 0, 1_050), "gap");
    node.post("b", 2, 1_080, "", "gap");
    node.post("a", 3, 2_000, "");
    node.post("b", 3, 2_000, "");
    node.runUntil(2_000);
    assertThat(restatesForGood(node)).isEmpty();
  }

  @Test
  void aFirstRestatementCountsThoughAnotherWritersFirstPostComesAfterIt() {
    var node = new TestNode(TWO + ", 'states': 'reset'");
    node.beginAt(1_000);
    node.post("a", 1, 9_000, record("reset", 0, 2_050));
    node.failOverFor(0);
    node.post("b", 1, 9_000, sale(1, 1_050));
    node.runUntil(9_000);
    assertThat(restatesForGood(node)).containsExactly(2_000L);
  }

  @ParameterizedTest
  @CsvSource({"'', '', true", "gap, '', false", "'', no JSON, false"})
  void statesDoNotBeginOffAfterAWritersGapOrBadRecord(String flag, String lines, boolean beginOff) {
    var node = new TestNode(TWO + ", 'bad': 'gap', 'max_ahead': '1s'");
    node.beginAt(1_000);
    node.post("a", 1, 1_500, "");
    node.runUntil(3_000);
    node.post("a", 2, 3_000, lines, flag);
    node.runUntil(5_000);
    node.failOverFor(0);
    node.post("b", 1, 5_000, "");
    node.post("a", 3, 9_000, "");
    node.post("b", 2, 9_000, "");
    node.runUntil(9_000);
    assertThat(restatesForGood(node).stream().filter(it -> it >= 1_500))
        .isEqualTo(beginOff ? List.of(5_000L) : List.of());
    if (!beginOff) {
      assertThat(node.startsOf(it -> it.forStates().end() == Batch.End.GAP)).contains(1_500L);
    }
  }

  /** Its first run crashed before it had reached the node. */
  @ParameterizedTest
  @CsvSource({"'', true", "gap, false"})
  void statesDoNotBeginOffAfterAGapInAWritersFirstPost(String flag, boolean beginOff) {
    var node = new TestNode(TWO);
    node.beginAt(1_000);
    node.post("a", 1, 1_500, "");
    node.runUntil(5_000);
    node.post("b", 1, 5_000, "", flag);
    node.failOverFor(0);
    node.post("a", 2, 9_000, "");
    node.post("b", 2, 9_000, "");
    node.runUntil(9_000);
    assertThat(node.startsOf(it -> it.end() == Batch.End.SEAL)).startsWith(5_000L);
    assertThat(restatesForGood(node)).isEqualTo(beginOff ? List.of(5_000L) : List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norAfterRecordsThatOtherSettingsHaveRead(boolean hasRead) {
    var node = new TestNode(TWO);
    node.beginAt(1_000);
    node.post("a", 1, 1_500, hasRead ? record("unknown", 1, 1_500) : "");
    node.runUntil(3_000);
    node.applyWithAGap(TWO);
    node.runUntil(5_000);
    node.failOverFor(0);
    node.post("b", 1, 5_000, "");
    node.post("a", 2, 9_000, "");
    node.post("b", 2, 9_000, "");
    node.runUntil(9_000);
    assertThat(node.startsOf(it -> it.end() == Batch.End.SEAL)).startsWith(5_000L);
    assertThat(restatesForGood(node)).isEqualTo(hasRead ? List.of() : List.of(5_000L));
  }

  private static List<Long> restatesForGood(TestNode node) {
    return node.startsOf(it -> it.restate() && it.forStates().end() == Batch.End.SEAL);
  }

  @Test
  void aRestoreIsAGapUpToAnyTimeThatALostPostCouldHold() {
    var node = new TestNode(ONE + ", 'max_ahead': '3s'");
    node.post("a", 1, 1_000, "");
    node.runUntil(2_000);
    node.restoreAfter(3_000);
    node.runUntil(20_000);
    node.post("a", 2, 20_000, "");
    node.runUntil(21_000);
    assertThat(node.gaps()).hasSize(70).startsWith(1_000L).endsWith(7_900L);
  }

  @Test
  void statesAreUnknownIfARestoreHasLostTheFirstPost() {
    var node = new TestNode(ONE);
    node.beginAt(1_000);
    var _ = node.take(LiveSource.NO_WRITER, "", false);
    node.restoreAfter(9_000);
    node.runUntil(200_000);
    node.post("a", 1, 100_000, "");
    node.post("a", 2, 200_000, "");
    node.runUntil(201_000);
    assertThat(node.startsOf(it -> it.restate() && it.forStates().end() == Batch.End.SEAL))
        .isEmpty();
    assertThat(node.startsOf(it -> it.end() == Batch.End.SEAL)).startsWith(100_000L);
  }

  @Test
  void whatALostJournalWasJudgedOnIsNotTakenAgain() {
    var node = new TestNode(ONE);
    node.noteJudgedUntil(4_000);
    assertOutOfTurn(() -> node.post("a", 1, 5_000, sale(1, 3_000)), "sent all", at(1, 4_000));
  }

  @Test
  void withNoRoomForEpochsTheWriterThatIsAheadWaitsForTheOther() {
    var node = new TestNode(TWO, 128_000, EpochLimits.NONE);
    node.runUntil(60_000);
    IntStream.range(0, 50).forEach(n -> node.post("a", n + 1, n * 1_000L, sale(n, n * 1_000L)));
    assertThatThrownBy(() -> node.post("a", 51, 50_000, sale(50, 50_000)))
        .isInstanceOf(NoRoomForRecords.class);
    node.post("b", 1, 51_000, sale(51, 51_000));
    node.runUntil(60_100);
    assertThat(node.post("a", 51, 50_000, sale(50, 50_000)).saved()).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        ONE + ", 'lateness': '1s'|means nothing for exact writers",
        ONE + ", 'id': '/n'|means nothing for exact writers",
        EXACT + "'any'|must be a list of names",
        "'time': '/ts', 'exact': true|lists the names",
        "'time': 'arrival', 'exact': true, 'writers': ['a']|must point to each record's time"
      })
  void settingsThatWouldBeGuessesAreRefused(String members, String why) {
    assertThatThrownBy(() -> Shop.source(members)).hasMessageContaining(why);
  }
}
