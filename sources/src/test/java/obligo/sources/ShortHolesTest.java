package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A steady writer's hole of a few seconds is a gap, and a healthy writer leaves none. */
class ShortHolesTest {
  private static final String NAMED = "'lateness': '2s', 'writers': ['a']";
  private static final String ANY = "'lateness': '2s', 'writers': 'any'";

  private static TestNode steady(String members, long periodMs) {
    var node = new TestNode(members);
    tickFor(node, 30_000, periodMs);
    return node;
  }

  private static void tickFor(TestNode node, long ms, long periodMs) {
    for (long endMs = node.nowMs + ms; node.nowMs < endMs; ) {
      node.runUntil(node.nowMs + periodMs);
      node.post("a", record("tick", 0, node.nowMs));
    }
  }

  /** Gives a time in the middle of the hole. */
  private static long dropFor(TestNode node, long ms) {
    long middleMs = node.nowMs + ms / 200 * 100;
    node.runUntil(node.nowMs + ms);
    return middleMs;
  }

  @ParameterizedTest
  @CsvSource({"100, 2000", "100, 9000", "500, 2000", "1000, 3000", "1000, 8000"})
  void droppedPostsAreAGap(long periodMs, long droppedMs) {
    for (String members : List.of(NAMED, ANY)) {
      for (boolean failsOver : List.of(false, true)) {
        TestNode node = steady(members, periodMs);
        if (failsOver) {
          node.failOverFor(0);
        }
        long lostMs = dropFor(node, droppedMs);
        tickFor(node, 40_000, periodMs);
        assertThat(node.gaps()).as(members + failsOver).contains(lostMs);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {NAMED, ANY})
  void soAreThoseBetweenTwoRecordsOfOnePost(String members) {
    TestNode node = steady(members, 1000);
    node.runUntil(50_000);
    node.post("a", sale(1, 31_000) + sale(2, 49_000) + sale(3, 50_000));
    tickFor(node, 40_000, 1000);
    assertThat(node.gaps()).startsWith(29_000L).endsWith(51_000L);
  }

  @ParameterizedTest
  @CsvSource({"100, 1500, 1000", "100, 4000, 4000", "1000, 4000, 7000"})
  void noEarlierHoleExcusesALaterOne(long periodMs, long firstMs, long betweenMs) {
    TestNode node = steady(NAMED, periodMs);
    dropFor(node, firstMs);
    tickFor(node, betweenMs, periodMs);
    long lostMs = dropFor(node, 7000);
    tickFor(node, 40_000, periodMs);
    assertThat(node.gaps()).contains(lostMs);
  }

  @Test
  void norDoHolesThatRecurBecomeAHabit() {
    TestNode node = steady(NAMED, 100);
    long lostMs = 0;
    for (int cut = 0; cut < 10; cut++) {
      lostMs = dropFor(node, 4000);
      tickFor(node, 4000, 100);
    }
    tickFor(node, 40_000, 100);
    assertThat(node.gaps()).contains(lostMs);
  }

  @ParameterizedTest
  @CsvSource({"600, 1", "800, 1", "1000, 1", "2000, 1000"})
  void aShipperThatPollsEarnsNoExcuse(long pollMs, long unitMs) {
    for (String members : List.of(NAMED, ANY)) {
      var node = new TestNode(members);
      for (long lineMs = 500; lineMs < 100_000; lineMs += 100) {
        node.runUntil(Math.max(node.nowMs, Math.ceilDiv(lineMs, pollMs) * pollMs));
        if (lineMs < 48_000 || lineMs >= 63_000) {
          node.post("a", record("tick", 0, Math.ceilDiv(lineMs - 400, unitMs) * unitMs));
        }
      }
      assertThat(node.gaps()).as(members).contains(55_000L);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 800})
  void norDoesOneThatFallsBehindAndDropsItsBacklog(long periodMs) {
    TestNode node = steady("'lateness': '30s', 'writers': ['a']", 100);
    for (long lineMs = 30_100; node.nowMs - lineMs < 11_000; lineMs += 100) {
      node.runUntil(node.nowMs + periodMs);
      node.post("a", record("tick", 0, lineMs));
    }
    long lostMs = node.nowMs - 5000;
    tickFor(node, 80_000, 100);
    assertThat(node.gaps()).contains(lostMs);
  }

  private static void shipFor(TestNode node, long ms, long delayMs) {
    for (long endMs = node.nowMs + ms; node.nowMs < endMs; ) {
      node.runUntil(node.nowMs + 100);
      node.post("a", sale(node.nowMs, node.nowMs - delayMs));
    }
  }

  private static TestNode shipping(String writers, long delayMs) {
    var node = new TestNode("'lateness': '8s', 'writers': " + writers);
    node.runUntil(10_000);
    shipFor(node, 30_000, delayMs);
    return node;
  }

  @ParameterizedTest
  @ValueSource(longs = {1200, 2500, 7000})
  void aTickThatIsQuickerThanTheRecordsLeavesNoGap(long delayMs) {
    for (String writers : List.of("['a']", "'any'")) {
      TestNode node = shipping(writers, delayMs);
      for (long busyMs : List.of(1000L, 4000L, 8000L, 60_000L)) {
        tickFor(node, 30_000, 1000);
        shipFor(node, busyMs, delayMs);
      }
      node.failOverFor(0);
      shipFor(node, 20_000, delayMs);
      tickFor(node, 40_000, 1000);
      assertThat(node.gaps()).as(writers).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2500})
  void theTimeOfShippingExcusesNoSilence(long nextDelayMs) {
    TestNode node = shipping("['a']", 2500);
    long lostMs = dropFor(node, 2500) - 2500;
    shipFor(node, 40_000, nextDelayMs);
    assertThat(node.gaps()).contains(lostMs);
  }

  @Test
  void aBacklogsDroppedEndIsNoTimeOfShipping() {
    TestNode node = shipping("['a']", 0);
    node.runUntil(47_000);
    for (long lineMs = 40_100; lineMs < 43_000; lineMs += 100) {
      node.post("a", record("tick", 0, lineMs));
    }
    tickFor(node, 40_000, 100);
    assertThat(node.gaps()).contains(45_000L);
  }

  @ParameterizedTest
  @CsvSource({"7000, false", "9000, true"})
  void theUsersWordExcusesAPause(long pauseMs, boolean isGap) {
    TestNode node = steady(NAMED + ", 'max_pause': '8s'", 100);
    dropFor(node, pauseMs);
    tickFor(node, 40_000, 100);
    assertThat(!node.gaps().isEmpty()).isEqualTo(isGap);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 1000})
  void aWriterThatWaitedForItsPostOrItsAnswerLeavesNoGap(long periodMs) {
    for (String members : List.of(NAMED, ANY)) {
      for (long waitMs = 500; waitMs < 10_000; waitMs += 700) {
        TestNode node = steady(members, periodMs);
        node.runUntil(30_000 + periodMs + waitMs);
        node.post("a", record("tick", 0, 30_000 + periodMs));
        tickFor(node, 30_000, periodMs);
        node.runUntil(node.nowMs + waitMs);
        node.answerAfter(waitMs);
        tickFor(node, 30_000, periodMs);
        assertThat(node.gaps()).as(members + waitMs).isEmpty();
      }
    }
  }

  @Test
  void norDoesOneThatTicksEachSecondBetweenBusySpells() {
    var node = new TestNode(NAMED);
    for (int spell = 0; spell < 5; spell++) {
      tickFor(node, 120_000, 50);
      tickFor(node, 20_000, 1200);
    }
    assertThat(node.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 500, 1000})
  void norDoesOneThatPostsAtRandom(int meanMs) {
    for (int seed = 0; seed < 20; seed++) {
      var node = new TestNode(NAMED);
      var random = new Random(seed);
      for (int n = 0; n < 500; n++) {
        node.runUntil(node.nowMs + (long) (meanMs * random.nextExponential()));
        node.post("a", sale(n, node.nowMs));
      }
      assertThat(node.gaps()).as("seed " + seed).isEmpty();
    }
  }
}
