package obligo.sources;

import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.Random;
import obligo.golden.KnownBug;
import org.junit.jupiter.api.Test;

/** Where a source that guesses waits, though nothing is on its way. */
class LateSealsTest {
  @Test
  @KnownBug(value = "irregular-pauses", fails = "the longest delay")
  void aWriterThatPausesAtRandomHoldsUpNoSeal() {
    var node = new TestNode("'lateness': '1s', 'writers': ['a']");
    var random = new Random(1);
    long longestMs = 0;
    for (int n = 0; n < 5_000; n++) {
      node.runUntil(node.nowMs + 1 + (long) (500 * random.nextExponential()));
      node.post("a", sale(n, node.nowMs));
      node.runUntil(node.nowMs + 1);
      longestMs = n < 100 ? 0 : Math.max(longestMs, node.nowMs - node.sealedUntilMs());
    }
    assertThat(node.gaps()).isEmpty();
    assertThat(longestMs).as("the longest delay").isLessThanOrEqualTo(1_500);
  }

  @Test
  @KnownBug(value = "failover-and-hold", fails = "sealed 5 s after")
  void sealsGoOnWithinFiveSecondsOfALeadersPause() {
    TestNode node = DoubtsTest.steady("'lateness': '1s', 'writers': ['a'], 'retry': '3s'");
    node.failOverFor(3_000);
    DoubtsTest.tickUntil(node, 35_000);
    assertThat(node.sealedUntilMs()).as("sealed 5 s after the pause").isGreaterThan(30_000);
  }

  @Test
  @KnownBug(value = "idle-any", fails = "sealed after the stop")
  void anIdleSourceIsOnTimeAfterItsLeadersMachineHasRebooted() {
    var node = new TestNode("'lateness': '2s', 'writers': 'any'");
    node.boot = Optional.of("first");
    node.post("", sale(1, 0));
    node.runUntil(20_000);
    node.boot = Optional.of("second");
    node.restartAll(600_000, 0);
    node.runUntil(700_000);
    assertThat(node.sealedUntilMs()).as("sealed after the stop").isGreaterThan(697_000);
  }
}
