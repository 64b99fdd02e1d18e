package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import obligo.model.Batch;
import obligo.sources.batches.RecordCounts;
import obligo.sources.records.RefusedPost;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a source has cause to doubt a guess, it waits, and then leaves a gap. */
class DoubtsTest {
  private static final String ANY = "'lateness': '2s', 'writers': 'any'";
  private static final String NAMED = "'lateness': '2s', 'writers': ['a']";
  private static final String NO_TYPE = "{'ts': %d}\n".formatted(Shop.NOON_MS + 30_350);

  /** Its writer has posted each second, up to 30 s. */
  static TestNode steady(String members) {
    var node = new TestNode(members);
    tickUntil(node, 30_000);
    return node;
  }

  static void tickUntil(TestNode node, long endMs) {
    while (node.nowMs < endMs) {
      node.runUntil(node.nowMs + 1_000);
      node.post("a", record("tick", 0, node.nowMs));
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {NAMED + "|false", NAMED + "|true", ANY + "|false", ANY + "|true"})
  void aRefusedPostThatNeverReturnsIsAGap(String members, boolean failsOver) {
    TestNode node = steady(members);
    node.refuse("a", sale(1, 30_100) + NO_TYPE + sale(2, 30_450));
    if (failsOver) {
      node.failOverFor(0);
    }
    tickUntil(node, 60_000);
    assertThat(node.gaps()).containsExactly(30_100L, 30_200L, 30_300L, 30_400L);
  }

  @ParameterizedTest
  @ValueSource(strings = {NAMED, ANY})
  void oneThatReturnsInPartsAfterAFailoverIsNone(String members) {
    TestNode node = steady(members);
    for (int attempt = 0; attempt < 5; attempt++) {
      node.refuse("a", sale(1, 30_100) + "not json\n" + sale(2, 30_450));
      tickUntil(node, node.nowMs + 8_000);
    }
    node.failOverFor(0);
    node.post("a", sale(1, 30_100));
    node.failOverFor(0);
    node.post("a", sale(2, 30_450));
    node.failOverFor(0);
    tickUntil(node, 90_000);
    assertThat(node.gaps()).isEmpty();
    assertThat(node.sealedEvents()).containsExactly("1@30100", "2@30400");
  }

  /** A corrected line looks just like another record of the same time. */
  @ParameterizedTest
  @ValueSource(ints = {30_350, 30_360})
  void aLoneBadLineIsAGapWhateverFollows(int nextMs) {
    TestNode node = steady(NAMED);
    node.refuse("a", NO_TYPE);
    node.post("a", sale(1, nextMs));
    tickUntil(node, 60_000);
    assertThat(node.gaps()).containsExactly(30_300L);
  }

  /** A second good record with that type and that id would have been dropped as a repeat. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ['/uid'] | sale   | 7 | 30350 | false
          ['/uid'] | sale   | 8 | 30350 | true
          ['/uid'] | opened | 7 | 30350 | true
          ['/uid'] | other  | 7 | 30350 | true
          ['/uid'] | sale   | 7 | 30360 | true
          '/uid'   | sale   | 7 | 30350 | true
          """)
  void unlessARecordOfItsTypeAndTimeHasAnIdThatNoOtherEventHas(
      String id, String type, int uid, int timeMs, boolean isAGap) {
    for (String before : List.of("", withId("sale", "2", 6, 30_100))) {
      TestNode node = steady(withIds(id));
      node.refuse("a", before + withId("sale", "'one'", 7, 30_350));
      node.failOverFor(0);
      node.post("a", before);
      node.post("a", withId(type, "1", uid, timeMs));
      tickUntil(node, 60_000);
      assertThat(node.gaps()).isEqualTo(isAGap ? List.of(30_300L) : List.of());
    }
  }

  /** Each post holds, or may hold, a sale besides the one with the id 7, which alone returns. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type': 'sale', 'n': 'x', 'uid': 8, 'ts': T}\n{'type': 'sale', 'n': 'x', 'uid': 7, 'ts': T}",
        "{'type': 'sale', 'n': 'x', 'uid': 7, 'ts': T}\n{'type': 'sale', 'n': 'x', 'uid': 8, 'ts': T}",
        "{'type': 'sale', 'n': 2, 'uid': 8, 'ts': T}\n{'type': 'sale', 'n': 'x', 'uid': 7, 'ts': T}",
        "{'type': 'sale', 'n': 'x', 'uid': 7, 'ts': T}\n{'type': 'sale', 'n': 2, 'uid': 8, 'ts': T}",
        "[{'type': 'sale', 'n': 'x', 'uid': 7, 'ts': T}, {'type': 'sale', 'n': 2, 'uid': 8, 'ts': T}]",
        "{'type': 'sale', 'n': 'x', 'uid': 7, 'ts': T}\nnot json",
        "{'type': 'sale', 'n': 'x', 'uid': 7, 'ts': T}'type': 'sale', 'n': 2, 'uid': 8, 'ts': T}",
        "{'type': 'sale', 'n': 'x', 'uid': 7, 'uid': 8, 'ts': T}",
        "{'type': 'sale', 'n': 'x', 'ts': T, 'uid': 7",
        "{'type': 'sale', 'uid': 7, 'ts': T, 'n': {'type': 'sale', 'n': 2, 'uid': 8, 'ts': T}"
      })
  void thatRecordAccountsForNothingElseOfItsPost(String post) {
    TestNode node = steady(withIds("['/uid']"));
    node.refuse("a", post.replace("T", Long.toString(Shop.NOON_MS + 30_350)));
    node.post("a", withId("sale", "1", 7, 30_350));
    tickUntil(node, 60_000);
    assertThat(node.gaps()).contains(30_300L);
  }

  @Test
  void norForWhatWasNotReadOfIt() {
    TestNode node = steady(withIds("['/uid']"));
    RefusedPost start = node.salvage(withId("sale", "'one'", 7, 30_350));
    start.wasCutShort();
    node.refuse("a", start);
    node.post("a", withId("sale", "1", 7, 30_350));
    tickUntil(node, 60_000);
    assertThat(node.gaps()).contains(30_300L);
  }

  private static String withIds(String id) {
    return "'time': '/ts', 'unit': 'ms', 'id': %s, %s".formatted(id, NAMED);
  }

  private static String withId(String type, String n, int uid, long timeMs) {
    return "{'type': '%s', 'n': %s, 'uid': %d, 'ts': %d}\n"
        .formatted(type, n, uid, Shop.NOON_MS + timeMs);
  }

  @Test
  void aPostThatCannotBeReadMayHaveHeldAnyOpenTime() {
    TestNode node = steady(NAMED);
    node.runUntil(30_500);
    node.refuse("a", "{'type': 'sale', 'n': 1, 'ts'");
    tickUntil(node, 60_000);
    assertThat(node.gaps()).hasSize(26).startsWith(28_000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {NAMED, ANY})
  void aBacklogWhoseHolesAreAllShortIsWaitedFor(String members) {
    TestNode node = steady(members);
    node.runUntil(45_000);
    for (int second = 33; second <= 45; second += 3) {
      node.post("a", record("tick", 0, second * 1_000L));
    }
    node.runUntil(46_000);
    assertThat(node.post("a", sale(1, 31_000)).late()).isZero();
    tickUntil(node, 60_000);
    assertThat(node.sealedEvents()).containsExactly("1@31000");
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void theLeapAfterAnOutageOfTheSourceHidesNoLaterHole() {
    TestNode node = steady(NAMED);
    node.failOverFor(20_000);
    tickUntil(node, 65_000);
    node.runUntil(72_000);
    tickUntil(node, 76_000);
    assertThat(node.post("a", sale(1, 66_000)).late()).isZero();
  }

  @Test
  void byArrivalALongRunOfRefusalsLeavesTimeForItsBacklog() {
    var node = new TestNode("'time': 'arrival', 'retry': '2s'");
    for (int second = 10; second <= 30; second++) {
      node.runUntil(second * 1_000L);
      node.refuse();
    }
    node.runUntil(60_000);
    assertThat(node.gaps()).startsWith(10_000L).endsWith(49_900L);
  }

  @Test
  void aRefusedPostWithoutEventsIsNoGap() {
    TestNode node = steady(NAMED);
    node.refuse("a", "");
    node.refuse("a", record("tick", 0, 30_000));
    tickUntil(node, 60_000);
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void moreRefusalsThanItCanRememberAreStillGaps() {
    TestNode node = steady(NAMED);
    IntStream.range(0, 4_200).forEach(n -> node.refuse("a", sale(n, 30_000 + n)));
    node.failOverFor(0);
    tickUntil(node, 60_000);
    assertThat(node.gaps()).hasSize(42).startsWith(30_000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {NAMED, ANY})
  void aBacklogInAnyOrderIsNeitherLateNorAGap(String members) {
    for (int seed = 0; seed < 40; seed++) {
      var random = new Random(seed);
      TestNode node = steady(members);
      if (seed % 4 == 0) {
        node.failOverFor(1_000);
      }
      node.runUntil(70_000);
      List<Integer> seconds = new ArrayList<>(IntStream.rangeClosed(31, 70).boxed().toList());
      Collections.shuffle(seconds, random);
      for (int second : seconds) {
        assertThat(node.post("a", sale(second, second * 1_000L)).late())
            .as("seed " + seed)
            .isZero();
        node.runUntil(node.nowMs + 200);
      }
      node.post(
          "a",
          IntStream.range(71, 79)
              .mapToObj(it -> record("tick", 0, it * 1_000L))
              .reduce("", String::concat));
      tickUntil(node, 100_000);
      assertThat(node.gaps()).as("seed " + seed).isEmpty();
      assertThat(node.sealedEvents()).hasSize(40);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {NAMED, ANY})
  void aHoleThatASteadyWriterNeverFillsIsAGapThoughLeadersChange(String members) {
    TestNode node = steady(members);
    node.runUntil(69_000);
    tickUntil(node, 75_000);
    assertThat(node.sealedUntilMs()).isEqualTo(28_000);
    assertThat(node.status().waiting()).contains("a hole");
    node.failOverFor(0);
    tickUntil(node, 100_000);
    assertThat(node.gaps()).hasSize(441).startsWith(28_000L).endsWith(72_000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {NAMED, ANY})
  void theGapOfAHoleEndsThoughItsWriterGoesOnMoreSlowly(String members) {
    TestNode node = steady(members);
    for (int second = 50; second <= 300; second += 4) {
      node.runUntil(second * 1_000L);
      node.post("a", sale(second, node.nowMs));
    }
    assertThat(node.gaps()).startsWith(28_000L).endsWith(60_000L);
    assertThat(node.sealedUntilMs()).isEqualTo(292_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {33_000, 65_000})
  void aHoleIsAGapThoughAnotherWriterWasRefusedDuringIt(int refusedMs) {
    for (String members : List.of(NAMED, ANY)) {
      TestNode node = steady(members);
      node.runUntil(refusedMs);
      node.refuse("b", "");
      node.runUntil(69_000);
      tickUntil(node, 120_000);
      assertThat(node.gaps()).as(members).hasSize(441).startsWith(28_000L);
    }
  }

  @Test
  void soIsOneDuringWhichTheLeaderChanged() {
    TestNode node = steady(NAMED);
    node.runUntil(50_000);
    node.failOverFor(0);
    node.runUntil(89_000);
    tickUntil(node, 120_000);
    assertThat(node.gaps()).as("the hole").contains(40_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBadLineThatIsLeftOutOfItsPostIsAGap(boolean isCorrected) {
    TestNode node = steady(NAMED);
    node.refuse("a", sale(1, 30_100) + NO_TYPE + sale(2, 30_450));
    node.post("a", sale(1, 30_100) + (isCorrected ? sale(3, 30_350) : "") + sale(2, 30_450));
    tickUntil(node, 60_000);
    assertThat(node.gaps()).isEqualTo(isCorrected ? List.of() : List.of(30_300L));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aWriterThatPostsSeldomOrInBurstsLeavesNoGap(int postsOfABurst) {
    var node = new TestNode(NAMED);
    var random = new Random(1);
    for (int burst = 0; burst < 100; burst++) {
      node.runUntil(node.nowMs + 1_000 + random.nextInt(120_000));
      tickUntil(node, node.nowMs + 1_000L * postsOfABurst);
    }
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void norDoesOneThatPostsAtRandomOrSaysThatItWasIdle() {
    var node = new TestNode(NAMED);
    var random = new Random(1);
    for (int n = 0; n < 5_000; n++) {
      node.runUntil(node.nowMs + (long) (2_000 * random.nextExponential()));
      node.post("a", sale(n, node.nowMs));
    }
    node.runUntil(node.nowMs + 600_000);
    node.post("a", "");
    tickUntil(node, node.nowMs + 20_000);
    assertThat(node.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {NAMED, ANY})
  void norDoesOneThatSeldomSaysThatItIsIdle(String members) {
    TestNode node = steady(members);
    for (int heartbeat = 1; heartbeat <= 100; heartbeat++) {
      node.runUntil(30_000 + heartbeat * 15_000L);
      node.post("a", "");
      if (heartbeat % 20 == 1) {
        node.runUntil(node.nowMs + 12_000);
        node.post("a", sale(heartbeat, node.nowMs));
      }
    }
    assertThat(node.gaps()).isEmpty();
    assertThat(node.sealedEvents()).hasSize(5);
  }

  @Test
  void norDoesHistoryWithALullOrAWriterThatStoodStillForItsNode() {
    var node = new TestNode(NAMED);
    node.runUntil(200_000);
    IntStream.range(0, 200)
        .filter(second -> second < 50 || second > 150)
        .forEach(second -> node.post("a", sale(second, second * 1_000L)));
    tickUntil(node, 240_000);
    node.nowMs += 30_000;
    node.post("a", record("tick", 0, 241_000));
    tickUntil(node, 330_000);
    assertThat(node.gaps()).isEmpty();
    assertThat(node.sealedUntilMs()).isEqualTo(327_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStrayTimeFromTheFutureEndsNoWait(boolean isAlone) {
    TestNode node = steady(NAMED);
    node.post("a", record("tick", 0, 85_000) + (isAlone ? "" : sale(1, 30_000)));
    node.runUntil(80_000);
    assertThat(node.post("a", sale(2, 31_000)).late()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneFromThePresentAmidABacklog(boolean isAlone) {
    TestNode node = steady(NAMED);
    node.runUntil(90_000);
    node.post("a", record("tick", 0, 90_000) + (isAlone ? "" : sale(1, 30_500)));
    for (int second = 31; second <= 90; second++) {
      node.runUntil(node.nowMs + 500);
      assertThat(node.post("a", sale(second, second * 1_000L)).late()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {NAMED, ANY})
  void aPostThatHangsAtASilentProcessIsWaitedForThoughItsWriterGoesOn(String members) {
    TestNode node = steady(members);
    while (node.nowMs < 39_000) {
      tickUntil(node, node.nowMs + 1_000);
      node.noteSilentReplica();
    }
    assertThat(node.post("a", sale(1, 30_000)).late()).isZero();
    tickUntil(node, 60_000);
    assertThat(node.sealedUntilMs()).isEqualTo(57_000);
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void aSilentProcessHoldsANamedWriterBackByNoMoreThanItsRetry() {
    TestNode node = steady(NAMED);
    while (node.nowMs < 60_000) {
      node.noteSilentReplica();
      node.runUntil(node.nowMs + 100);
      node.post("a", record("tick", 0, node.nowMs));
    }
    assertThat(node.sealedUntilMs()).isBetween(48_000L, 48_100L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void byArrivalABriefOutageIsAGapUntilAFailedPostIsSentAgain(boolean isOfTheLeader) {
    var node = new TestNode("'time': 'arrival'");
    node.runUntil(20_000);
    node.noteThatAllReplicasAnswer();
    if (isOfTheLeader) {
      node.nowMs += 1_250;
    } else {
      node.runUntil(21_300);
      node.noteSilentReplica();
    }
    node.runUntil(60_000);
    assertThat(node.gaps()).endsWith(31_200L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void byArrivalARevokedTokenIsAGapUntilItsWriterIsBackOrSkipped(boolean isSkipped) {
    var node = new TestNode("'time': 'arrival'");
    node.runUntil(20_000);
    node.lockOut("a");
    node.runUntil(50_000);
    node.post("b", sale(1, 0));
    node.failOverFor(0);
    node.runUntil(100_000);
    assertThat(node.status().waiting()).contains("revoked: a.");
    if (isSkipped) {
      var _ = node.take(LiveSource.NO_WRITER, "", true);
    } else {
      node.postWithToken("a", 2, "");
    }
    node.runUntil(200_000);
    assertThat(node.gaps()).hasSize(900).startsWith(20_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noIdOrKeyExpiresWhileItsEpochIsOpen(boolean hasIds) {
    var node = new TestNode(hasIds ? NAMED : "'time': '/ts', 'unit': 'ms', " + NAMED);
    String lines = sale(1, 20_000) + sale(2, 30_000);
    node.runUntil(30_000);
    var _ = hasIds ? node.post("a", lines) : node.postWithKey("a", "k", lines);
    node.runUntil(600_000);
    node.failOverFor(0);
    assertThat(hasIds ? node.post("a", lines) : node.postWithKey("a", "k", lines))
        .isEqualTo(new RecordCounts(0, 0, 2, 0));
    assertThat(node.post("a", sale(3, 30_000)).saved()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norWhileItsPostKeepsComing(boolean hasIds) {
    var node = new TestNode(hasIds ? NAMED : "'time': '/ts', 'unit': 'ms', " + NAMED);
    long saved = 0;
    while (node.nowMs < 600_000) {
      saved +=
          (hasIds ? node.post("a", sale(1, 0)) : node.postWithKey("a", "k", sale(1, 0))).saved();
      tickUntil(node, node.nowMs + 9_000);
    }
    assertThat(saved).isOne();
  }

  @Test
  void aHoleThatIsShorterThanTheLatenessIsWaitedForToo() {
    TestNode node = steady("'lateness': '10s', 'writers': ['a']");
    node.runUntil(38_000);
    tickUntil(node, 48_000);
    for (int second = 31; second <= 38; second++) {
      assertThat(node.post("a", sale(second, second * 1_000L)).late()).isZero();
    }
    tickUntil(node, 70_000);
    assertThat(node.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestatementKeepsTheKeysWhoseEventsHaveOldIds(boolean comesLast) {
    var node = new TestNode(NAMED + ", 'states': 'reset'");
    node.post("a", record("opened", 1, 100) + record("opened", 2, 100));
    node.post("a", record("opened", 2, 300));
    List<String> posts = List.of(record("reset", 9, 500), record("opened", 1, 500));
    for (int attempt = 0; attempt < 2; attempt++) {
      (comesLast ? posts.reversed() : posts).forEach(lines -> node.post("a", lines));
      node.failOverFor(0);
    }
    tickUntil(node, 20_000);
    assertThat(node.sealedEvents()).containsExactly("1@100", "2@100", "1@500");
    assertThat(node.startsOf(it -> it.restate() && it.marks().firstTurn() == 0))
        .containsExactly(500L);
  }

  @ParameterizedTest
  @ValueSource(strings = {NAMED, ExactWritersTest.ONE})
  void statesDoNotBeginOffAgainAfterALostSite(String members) {
    var node = new TestNode(members);
    node.loseItsSite(20_000, 30_000);
    node.runUntil(60_000);
    node.post("a", 1, 40_000, "");
    node.post("a", 2, 60_000, "");
    node.runUntil(61_000);
    assertThat(node.startsOf(Batch::restate)).isEmpty();
    assertThat(node.gaps()).contains(29_900L).doesNotContain(40_000L);
  }

  @Test
  void byArrivalTheRestOfARestatementMayHaveHappenedWithItsStart() {
    var node = new TestNode("'time': 'arrival', 'id': '/n', 'states': 'reset'");
    node.post("", record("opened", 1, 0) + record("opened", 2, 0));
    node.runUntil(20_000);
    String start = record("reset", 9, 0) + record("opened", 1, 0);
    node.post("", start);
    node.runUntil(20_500);
    assertThat(node.sealedUntilMs()).isEqualTo(20_000);
    node.post("", record("opened", 2, 0));
    assertThat(node.lateEventsOfTheLastPost())
        .as("monitors hear of it before any seal")
        .map(it -> it.saved() - it.earliest())
        .containsExactly(5L);
    node.runUntil(25_000);
    assertThat(node.post("", start).saved()).isZero();
    node.post("", record("opened", 3, 0));
    node.runUntil(26_000);
    assertThat(node.sealedEvents()).endsWith("1@20000", "2@20500", "3@25000");
    assertThat(node.batches.stream().flatMap(it -> it.marks().delays().stream()))
        .containsExactly(new Batch.Delay(0, 0), new Batch.Delay(0, 5));
    assertThat(node.gaps()).isEmpty();
  }
}
