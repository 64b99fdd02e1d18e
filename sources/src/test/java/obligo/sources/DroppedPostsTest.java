package obligo.sources;

import static obligo.sources.DoubtsTest.steady;
import static obligo.sources.DoubtsTest.tickUntil;
import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.sources.records.RefusedPost;
import obligo.sources.records.UntoldRefusals;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A post that is lost for good is a gap if any process has seen a sign of it. */
class DroppedPostsTest {
  private static final List<String> KINDS =
      List.of("'lateness': '2s', 'writers': ['a']", "'lateness': '2s', 'writers': 'any'");
  private static final String NO_TYPE = "{'ts': %d}\n".formatted(Shop.NOON_MS + 30_000);

  private final UntoldRefusals untold = new UntoldRefusals(8);

  /** In the second case, neither leader alone sees a silence that is long enough. */
  @ParameterizedTest
  @CsvSource({"30000, 70000", "38000, 56000", "65000, 70000"})
  void aHoleIsAGapWheneverTheLeaderChanges(long failoverMs, long backMs) {
    for (String members : KINDS) {
      TestNode node = steady(members);
      node.runUntil(failoverMs);
      node.failOverFor(0);
      node.runUntil(backMs - 1_000);
      tickUntil(node, 120_000);
      assertThat(node.gaps()).as(members).startsWith(28_000L).endsWith(backMs + 2_000);
    }
  }

  /** Each hole is long enough only with the time for which the source was away or held. */
  @ParameterizedTest
  @CsvSource({
    "failover, 30000, 3000, 46000",
    "failover, 38000, 0, 42000",
    "failover, 30000, 40000, 90000",
    "stall, 30000, 14000, 46000",
    "refusal, 32000, 0, 46000"
  })
  void noHoldIsTakenOffTheHoleOfAWriterThatSentNothingAgain(
      String fault, long faultMs, long outageMs, long backMs) {
    for (String members : KINDS) {
      TestNode node = steady(members);
      node.runUntil(faultMs);
      switch (fault) {
        case "failover" -> node.failOverFor(outageMs);
        case "stall" -> node.nowMs += outageMs;
        default -> node.refuse("b", "");
      }
      node.runUntil(backMs - 1_000);
      tickUntil(node, 150_000);
      assertThat(node.gaps()).as(members).startsWith(28_000L).endsWith(backMs + 2_000);
    }
  }

  /** The posts are those that it sends after an outage, or a cut, from 30 s to 50 s. */
  @ParameterizedTest
  @CsvSource({
    "31 32 33 34 35 36 37 38 39 40 41 42 43 44 45 46 47 48 49 50, 51, false",
    "50 49 48 47 46 45 44 43 42 41 40 39 38 37 36 35 34 33 32 31, 51, false",
    "31, 51, false",
    "30, 51, false",
    "31 36 48, 51, false",
    "31 32 33 34 35 36, 51, true",
    "31, 65, true",
    "20, 51, true"
  })
  void aWaitExplainsAHoleOnlyIfItsWriterStoodStill(String posts, long backS, boolean isGap) {
    for (String members : KINDS) {
      for (boolean isOutage : List.of(true, false)) {
        TestNode node = steady(members);
        if (isOutage) {
          node.failOverFor(20_000);
        }
        node.runUntil(50_000);
        for (String second : posts.split(" ", -1)) {
          node.post("a", record("tick", 0, Long.parseLong(second) * 1_000));
        }
        node.runUntil(backS * 1_000 - 1_000);
        tickUntil(node, 120_000);
        assertThat(node.gaps().contains(45_000L)).as(members + isOutage).isEqualTo(isGap);
        assertThat(node.gaps().isEmpty()).as(members + isOutage).isEqualTo(!isGap);
      }
    }
  }

  @Test
  void aShortHoleAtAFailoverHidesNoLongOneAfterIt() {
    for (String members : KINDS) {
      TestNode node = steady(members);
      node.failOverFor(4_000);
      tickUntil(node, 35_000);
      node.runUntil(47_000);
      tickUntil(node, 120_000);
      assertThat(node.gaps()).as(members).contains(40_000L);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {27_000, 28_000, 35_000})
  void aFailoverThatAWriterDoesNotNoticeEndsNoRun(long failoverMs) {
    for (String members : KINDS) {
      var node = new TestNode(members);
      node.runUntil(20_000);
      tickUntil(node, failoverMs);
      node.failOverFor(0);
      tickUntil(node, 36_000);
      node.runUntil(70_000);
      tickUntil(node, 120_000);
      assertThat(node.gaps()).as(members).contains(50_000L);
    }
  }

  @Test
  void aFurtherHoleAfterAFailoverIsAGapToo() {
    TestNode node = steady(KINDS.getFirst());
    node.runUntil(70_000);
    node.post("a", record("tick", 0, 50_000));
    node.failOverFor(0);
    node.post("a", record("tick", 0, 70_000));
    tickUntil(node, 120_000);
    assertThat(node.gaps()).contains(60_000L);
  }

  @Test
  void aWriterThatStandsStillThroughFailoversLeavesNoGap() {
    for (String members : KINDS) {
      TestNode node = steady(members);
      node.failOverFor(20_000);
      node.runUntil(55_000);
      node.failOverFor(3_000);
      node.post("a", record("tick", 0, 30_500));
      node.runUntil(66_000);
      tickUntil(node, 120_000);
      assertThat(node.gaps()).as(members).isEmpty();
    }
  }

  /** It stood still from 30 s to 50 s. Its post may come again, if the failover lost the answer. */
  @ParameterizedTest
  @CsvSource({"false, 51, false", "true, 51, false", "false, 65, true", "true, 65, true"})
  void aSuccessorTakesOffTheWaitThatItsPredecessorSawAndNoMore(
      boolean comesAgain, long backS, boolean isGap) {
    for (String members : KINDS) {
      TestNode node = steady(members);
      node.failOverFor(20_000);
      node.post("a", record("tick", 0, 31_000));
      node.failOverFor(0);
      if (comesAgain) {
        node.post("a", record("tick", 0, 31_000));
      }
      node.runUntil(backS * 1_000 - 1_000);
      tickUntil(node, 120_000);
      assertThat(node.gaps().contains(45_000L)).as(members).isEqualTo(isGap);
      assertThat(node.gaps().isEmpty()).as(members).isEqualTo(!isGap);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"before", "after", "half", "never"})
  void aPostThatAnotherProcessRefusedIsAGapUnlessItIsSaved(String when) {
    for (String members : KINDS) {
      TestNode node = steady(members);
      String lines = sale(1, 30_100) + sale(2, 30_250);
      untold.add("no leader", node.salvage(lines));
      node.post("a", when.equals("before") ? lines : when.equals("half") ? sale(1, 30_100) : "");
      node.failOverFor(1_000);
      node.hear(untold);
      node.failOverFor(0);
      node.post("a", when.equals("after") ? lines : "");
      tickUntil(node, 60_000);
      assertThat(node.gaps())
          .as(members)
          .isEqualTo(
              List.of("before", "after").contains(when) ? List.of() : List.of(30_100L, 30_200L));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "a new record", "a bad line", "an unread part"})
  void anAttemptThatTheLeaderRefusesAfterOneWasSavedIsAGapOnlyIfItHeldMore(String more) {
    for (String members : KINDS) {
      TestNode node = steady(members);
      node.post("a", sale(1, 30_000) + sale(2, 30_000));
      node.failOverFor(0);
      String middle =
          more.equals("a new record") ? sale(3, 30_000) : more.equals("a bad line") ? NO_TYPE : "";
      RefusedPost attempt = node.salvage(sale(1, 30_000) + middle + sale(2, 30_000));
      if (more.equals("an unread part")) {
        attempt.wasCutShort();
      }
      node.refuse("a", attempt);
      tickUntil(node, 60_000);
      assertThat(node.gaps().isEmpty()).as(members).isEqualTo(more.equals("nothing"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"k", "another"})
  void withoutIdsSuchAnAttemptIsKnownByItsKey(String key) {
    TestNode node = steady("'time': '/ts', 'unit': 'ms', " + KINDS.getFirst());
    node.postWithKey("a", "k", sale(1, 30_000));
    node.refuse("a", RefusedPost.of(node.keyed("a", key, sale(1, 30_000))));
    tickUntil(node, 60_000);
    assertThat(node.gaps()).isEqualTo(key.equals("k") ? List.of() : List.of(30_000L));
  }

  @Test
  void theStartOfAnOldAttemptLeavesNoGap() {
    TestNode node = steady(KINDS.getFirst());
    node.post("a", sale(1, 30_000) + sale(2, 30_000));
    tickUntil(node, 50_000);
    RefusedPost start = node.salvage(sale(1, 30_000) + sale(2, 30_000).substring(0, 20));
    start.wasCutShort();
    untold.add("it was cut short", start);
    node.hear(untold);
    tickUntil(node, 80_000);
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void aSkippedWriterThatReturnsWithItsBacklogOutOfOrderIsWaitedFor() {
    TestNode node = steady(KINDS.getFirst());
    var _ = node.take(LiveSource.NO_WRITER, "", /* declaresGap= */ true);
    node.runUntil(90_000);
    node.post("a", sale(2, 60_000));
    node.runUntil(90_200);
    assertThat(node.post("a", sale(1, 31_000)).late()).isZero();
  }

  @Test
  void aRecordOfATypeThatOnlyTheLeaderKnewIsNotTakenForNothing() {
    TestNode node = steady(KINDS.getFirst());
    RefusedPost post = node.salvage(record("new", 1, 30_000));
    post.wasReadWith(node.newest.types().size() - 1);
    untold.add("no leader", post);
    node.hear(untold);
    tickUntil(node, 60_000);
    assertThat(node.gaps()).contains(30_000L);
  }

  @Test
  void moreThanAProcessCanKeepAreStillGaps() {
    TestNode node = steady(KINDS.getFirst());
    IntStream.range(0, 20).forEach(n -> untold.add("no", node.salvage(sale(n, 30_000 + 100L * n))));
    node.hear(untold);
    tickUntil(node, 60_000);
    assertThat(node.gaps()).hasSize(20).startsWith(30_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noOtherRecordOfItsTimeStandsInForABadLine(boolean isCorrected) {
    TestNode node = steady(KINDS.getFirst());
    node.refuse("a", sale(1, 30_000) + NO_TYPE + sale(2, 30_000));
    node.post(
        "a",
        sale(1, 30_000) + (isCorrected ? sale(3, 30_000) : "") + sale(2, 30_000) + sale(4, 30_000));
    node.post("a", sale(5, 30_000));
    tickUntil(node, 60_000);
    assertThat(node.gaps()).isEqualTo(isCorrected ? List.of() : List.of(30_000L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordWithABadTimeThatIsLeftOutIsAGap(boolean isCorrected) {
    TestNode node = steady(KINDS.getFirst());
    node.refuse("a", "{'type': 'sale', 'n': 1, 'ts': 'noon'}\n" + sale(2, 30_000));
    node.post("a", (isCorrected ? sale(1, 29_500) : "") + sale(2, 30_000));
    tickUntil(node, 60_000);
    assertThat(node.gaps().contains(29_500L)).isEqualTo(!isCorrected);
  }

  @Test
  void theRecordsAfterABadOneInAListAreDoubtedToo() {
    TestNode node = steady(KINDS.getFirst());
    node.runUntil(31_000);
    node.refuse("a", "[%s,%s]".formatted(NO_TYPE.strip(), sale(1, 30_900).strip()));
    tickUntil(node, 60_000);
    assertThat(node.gaps()).contains(30_900L);
  }

  @ParameterizedTest
  @CsvSource({"40000, true", "200000, false"})
  void byArrivalATokenThatIsRevokedAfterAFailoverIsAGap(long revokedMs, boolean isLately) {
    var node = new TestNode("'time': 'arrival'");
    node.postWithToken("a", 7, sale(1, 0));
    node.runUntil(20_000);
    node.failOverFor(0);
    node.revoke(8);
    node.runUntil(revokedMs);
    node.revoke(7);
    node.runUntil(300_000);
    assertThat(node.gaps().contains(290_000L)).isEqualTo(isLately);
  }
}
