package obligo.sources;

import static obligo.sources.TestNode.record;
import static obligo.sources.TestNode.sale;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import obligo.golden.KnownBug;
import obligo.model.Batch;
import org.junit.jupiter.api.Test;

/** A named writer drops a post of its history that was refused, and that changed a state. */
class RefusedHistoryTest {
  @Test
  void thatLeavesStatesUnknown() {
    var node = begun();
    node.deliverEmptyPost("a", 1_000);
    assertThat(startsOfStatesAfterTheLoss(node)).isEmpty();
    assertThat(node.startsOf(it -> it.forStates().end() == Batch.End.GAP)).contains(2_000L);
  }

  @Test
  @KnownBug(value = "refused-history", fails = "states begin off")
  void evenIfItWasTheFirst() {
    assertThat(startsOfStatesAfterTheLoss(begun())).as("states begin off").isEmpty();
  }

  private static TestNode begun() {
    var node = new TestNode("'writers': ['a'], 'lateness': '1s', 'retry': '3s'");
    node.beginAt(10_000);
    return node;
  }

  private static List<Long> startsOfStatesAfterTheLoss(TestNode node) {
    node.refuse("a", record("opened", 1, 2_000));
    node.post("a", sale(2, 5_000));
    node.runUntil(20_000);
    node.post("a", "");
    node.runUntil(30_000);
    assertThat(node.sealedUntilMs()).isGreaterThan(5_000);
    return node.startsOf(Batch::restate).stream().filter(it -> it > 2_000).toList();
  }
}
