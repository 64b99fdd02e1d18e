package obligo.sources;

import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import obligo.golden.KnownBug;
import org.junit.jupiter.api.Test;

/** Promises that a source breaks where it sees just what it would see in a legal run. */
class BlindSpotsTest {
  private static final String ANY = "'lateness': '2s', 'writers': 'any'";

  @Test
  @KnownBug(value = "blind-spots", fails = "late events")
  void clocksThatAreAllAheadBeforeTheFirstPostMakeNoEventLate() {
    var node = new TestNode(ANY);
    node.restartAll(0, 30_000);
    node.runUntil(100_000);
    assertThat(node.post("", sale(1, 100_000)).late()).as("late events").isZero();
  }

  @Test
  @KnownBug(value = "blind-spots", fails = "late events")
  void aWriterThatIsCutOffBeforeItsFirstPostIsNotLate() {
    var node = new TestNode(ANY);
    node.runUntil(100_000);
    assertThat(node.post("", sale(1, 90_000)).late()).as("late events").isZero();
  }

  @Test
  @KnownBug(value = "blind-spots", fails = "epochs that are gaps")
  void aSteadyWriterThatPausesAndSaysNothingLeavesNoGap() {
    TestNode node = DoubtsTest.steady(ANY);
    node.runUntil(45_000);
    DoubtsTest.tickUntil(node, 120_000);
    assertThat(node.gaps()).as("epochs that are gaps").isEmpty();
  }

  @Test
  @KnownBug(value = "lone-bad-line", fails = "epochs that are gaps")
  void aLoneBadLineThatIsCorrectedLeavesNoGap() {
    TestNode node = DoubtsTest.steady(ANY);
    node.refuse("a", sale(1, 30_100).replace("sale", "Sale"));
    node.post("a", sale(1, 30_100));
    DoubtsTest.tickUntil(node, 60_000);
    assertThat(node.gaps()).as("epochs that are gaps").isEmpty();
  }

  @Test
  @KnownBug(value = "blind-spots", fails = "epochs that are gaps")
  void byArrivalAFailoverLeavesNoGap() {
    var node = new TestNode("'time': 'arrival'");
    node.runUntil(60_000);
    var before = node.gaps();
    node.failOverFor(3_000);
    node.runUntil(120_000);
    assertThat(node.gaps()).as("epochs that are gaps").isEqualTo(before);
  }
}
