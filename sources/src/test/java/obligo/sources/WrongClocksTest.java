package obligo.sources;

import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import obligo.sources.topics.TopicPost;
import org.junit.jupiter.api.Test;

/** All the nodes' clocks are wrong alike, so none of them can tell. */
class WrongClocksTest {
  private static final String ANY = "'lateness': '2s', 'writers': 'any'";
  private static final long HOUR_MS = 3_600_000;

  @Test
  void aLeapSealsNothingEarlyEvenAfterAFailover() {
    var node = new TestNode(ANY);
    node.runUntil(20_000);
    node.setAllClocksForward(HOUR_MS);
    node.runUntil(100_000);
    node.failOverFor(1_000);
    node.runUntil(200_000);
    assertThat(node.sealedUntilMs()).isEqualTo(198_000);
    assertThat(node.status().waiting()).contains("3600 s behind");

    node.setAllClocksForward(-HOUR_MS);
    node.runUntil(300_000);
    assertThat(node.sealedUntilMs()).isEqualTo(298_000);
  }

  @Test
  void aRestartWithWrongClocksSealsNothingEarly() {
    var node = new TestNode(ANY);
    node.post("", sale(1, 0));
    node.runUntil(20_000);
    node.restartAll(5_000, HOUR_MS);
    node.runUntil(200_000);
    assertThat(node.post("", sale(2, 200_000)).late()).isZero();
    node.runUntil(300_000);
    assertThat(node.sealedUntilMs()).isEqualTo(298_000);
  }

  @Test
  void anOutageThatNobodyTimedCountsOnceAWriterHasStatedTheTime() {
    var node = new TestNode(ANY);
    node.post("", sale(1, 0));
    node.runUntil(20_000);
    node.restartAll(HOUR_MS, 0);
    node.runUntil(HOUR_MS + 100_000);
    assertThat(node.sealedUntilMs()).isEqualTo(98_000);
    assertThat(node.status().stalled()).isTrue();

    node.deliverEmptyPost("w", node.nowMs);
    node.runUntil(node.nowMs + 1_000);
    assertThat(node.sealedUntilMs()).isEqualTo(node.nowMs - 2_000);
    assertThat(node.gaps()).isEmpty();
  }

  @Test
  void anIdleSourceIsOnTimeAfterALongStop() {
    var node = new TestNode(ANY);
    node.boot = Optional.of("first");
    node.post("", sale(1, 0));
    node.runUntil(20_000);
    node.restartAll(HOUR_MS, 0);
    node.runUntil(HOUR_MS + 100_000);
    assertThat(node.sealedUntilMs()).isEqualTo(node.nowMs - 2_100);
  }

  @Test
  void aMachineThatHasNotRebootedTimesAStopThoughTheClocksLeapt() {
    var node = new TestNode(ANY);
    node.boot = Optional.of("first");
    node.post("", sale(1, 0));
    node.runUntil(20_000);
    node.boot = Optional.of("another");
    node.restartAll(HOUR_MS, 5 * HOUR_MS);
    node.runUntil(HOUR_MS + 100_000);
    assertThat(node.sealedUntilMs()).as("where nothing has timed it").isEqualTo(98_000);
    node.boot = Optional.of("first");
    node.restartAll(0, 0);
    node.runUntil(HOUR_MS + 200_000);
    assertThat(node.sealedUntilMs()).isEqualTo(node.nowMs - 2_100);
  }

  @Test
  void clocksThatWereAlwaysAheadAreCorrectedByTheFirstPost() {
    var node = new TestNode(ANY);
    node.restartAll(0, 30_000);
    node.post("", sale(1, 0));
    node.runUntil(100_000);
    assertThat(node.post("", sale(2, 99_000)).late()).isZero();
  }

  @Test
  void aWritersFastClockDoesNotVouchForALaterLeap() {
    var node = new TestNode(ANY);
    node.post("", sale(1, 50_000));
    node.setAllClocksForward(50_000);
    node.runUntil(100_000);
    assertThat(node.sealedUntilMs()).isEqualTo(98_000);
  }

  @Test
  void clocksThatDriftAheadOfTheWritersAreFollowedBack() {
    var node = new TestNode(ANY);
    for (int n = 0; n < 100; n++) {
      node.runUntil(n * 100_000L);
      assertThat(node.post("", sale(n, n * 99_950L)).late()).isZero();
    }
  }

  @Test
  void namedWritersNeedNoClockOfTheNodes() {
    var node = new TestNode("'lateness': '2s', 'writers': ['a']");
    node.setAllClocksForward(HOUR_MS);
    node.runUntil(100_000);
    node.post("a", "");
    node.runUntil(200_000);
    assertThat(node.sealedUntilMs()).isEqualTo(98_000);
  }

  @Test
  void aLeapCutsNoIdlePartitionEarly() {
    var node = new TestNode(TopicSourceTest.TOPIC + ", 'idle': 'cut'");
    node.feed(1, List.of());
    node.setAllClocksForward(HOUR_MS);
    node.runUntil(10_000);
    node.feed(
        1,
        List.of(new TopicPost.Part(0, TopicPost.NO_OFFSET, 0, 0, false, node.clock(), List.of())));
    node.runUntil(20_000);
    assertThat(node.sealedUntilMs()).isEqualTo(8_000);
  }

  @Test
  void byArrivalTheTimeThatWasLeaptOverOrLivedTwiceIsAGap() {
    var node = new TestNode("'time': 'arrival'");
    node.runUntil(1_000);
    node.setAllClocksForward(10_000);
    node.runUntil(2_000);
    assertThat(node.gaps()).hasSize(100).startsWith(1_000L).endsWith(10_900L);

    node.setAllClocksForward(-10_000);
    node.post("", sale(1, 0));
    node.runUntil(20_000);
    assertThat(node.gaps()).hasSize(101).endsWith(12_000L);
  }
}
