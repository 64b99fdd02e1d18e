package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.engine.heap.HeapShare;
import obligo.model.Event;
import obligo.testbed.load.Scales;
import obligo.testbed.oracle.Dice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Weighs monitors whose ledgers ignore every refusal. What their estimates leave out shows here.
 */
class WeighedMonitorsTest {
  private static final long HEAP = 32 << 20;
  private static final List<String> NODES = List.of("a", "s", "t");
  private static final int NOTE = 2;
  private static final int EPOCHS = 360;
  private static final int WEIGH_EVERY_EPOCHS = 90;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void underRandomRulesThatKeepMuchOpenNoneTakesHalfOfItsHeap(long seed) {
    assertThat(heaviest(seed, Budget.forHeap(HEAP))).isLessThan(HEAP / 2);
  }

  @Test
  void withTheRoomsOfALargeHeapTheSameInputTakesMore() {
    assertThat(heaviest(8, Budget.DEFAULT)).isGreaterThan(HEAP);
  }

  private static long heaviest(long seed, Budget budget) {
    var dice = new Dice(seed);
    var cluster = new SmallCluster(NODES, rules(dice), budget);
    long most = 0;
    cluster.idle(20, 0, 1, 2);

    int keys = dice.oneOf(50, 2_000, Integer.MAX_VALUE);
    String text = dice.oneOf("", "n", "\u20ac").repeat(dice.oneOf(10, 2_000));
    int silentFrom = dice.oneOf(EPOCHS / 4, EPOCHS);
    for (int epoch = 1; epoch <= EPOCHS; epoch++) {
      List<Event> notes = new ArrayList<>();
      for (int i = 0; i < 60; i++) {
        notes.add(new Event(NOTE, new long[] {dice.below(keys), i}, new String[] {text + i}));
      }
      cluster.seal(0, notes);
      for (int node = 1; node < (epoch <= silentFrom ? 3 : 2); node++) {
        cluster.seal(node, events(ACK, 30, _ -> dice.below(keys)));
      }
      cluster.tick();
      for (int each = 0; epoch % WEIGH_EVERY_EPOCHS == 0 && each <= NODES.size(); each++) {
        most = Math.max(most, weigh(cluster, each));
      }
    }
    return most;
  }

  @Test
  void epochsThatWaitForAnAbsentNodeStayWithinTheirShare() {
    long heap = HEAP / 4;
    String rule = "rule r on r: req at a expect eventually[0,5] ack(k == r.k) at s";
    var cluster = new SmallCluster(NODES, rule, Budget.DEFAULT);
    cluster.failOver(0, Budget.forHeap(heap));
    cluster.idle(20, 0, 1, 2);
    long empty = weigh(cluster, 0);

    for (int epoch = 0; epoch < 15_000; epoch++) {
      long key = epoch;
      cluster.seal(0, events(REQ, 1, _ -> key));
      cluster.virtual.runFor(epoch < 200 ? Ledger.EPOCH_MS : 1);
    }
    cluster.virtual.runFor(5_000);

    assertThat(weigh(cluster, 0) - empty).as("the owner's bytes").isLessThan(heap / 100 * 35);
  }

  /** Every second epoch waits for a req. */
  @Test
  void soDoesAnInstanceWithNestedLongWindows() {
    long heap = 256 << 10;
    String rule =
        """
        rule r on r: req at a
          expect always[0,90000] (ack at a implies eventually[0,90000] req(k == 7) at a)
        """;
    var cluster = new SmallCluster(List.of("a"), rule, Budget.forHeap(heap));
    long empty = weigh(cluster, 0);

    cluster.seal(0, events(REQ, 1, _ -> 1));
    for (int epoch = 0; epoch < 24_000; epoch++) {
      cluster.seal(0, events(ACK, epoch % 2, _ -> 0));
    }
    cluster.idle(30);

    assertThat(weigh(cluster, 0) - empty)
        .as("the owner's bytes")
        .isLessThan(2 * HeapShare.INSTANCES.of(heap));
  }

  /** Its other events make a successor slow to open its epochs, so fewer share an obligation. */
  @Test
  void aSuccessorNeedsLittleMoreThanItsPredecessor() {
    String rule =
        """
        rule hot on r: req at a
          expect historically[0,100] nodes(ack(k == r.k) at others) >= 2
            and eventually[0,9000] ack(k == r.k) at here
        """;
    var cluster = new SmallCluster(NODES, rule, Budget.DEFAULT);
    int keys = 20;
    for (int epoch = 0; epoch < 360; epoch++) {
      var own = new ArrayList<>(events(REQ, keys, i -> i));
      own.addAll(events(ACK, 1_000, _ -> -1));
      cluster.seal(0, epoch < 110 ? List.of() : own);
      cluster.seal(1, events(ACK, keys, i -> i));
      cluster.seal(2, events(ACK, keys, i -> i));
      cluster.tick();
    }
    long before = weigh(cluster, 0);

    cluster.failOver(0, Capacity.ONE_CORE);
    cluster.idle(100, 0, 1, 2);

    assertThat(weigh(cluster, 0)).isLessThan(before / 4 * 5);
  }

  private static String rules(Dice dice) {
    var rules = new StringBuilder("event note(k: int, n: int, body: text)\n");
    for (int family = dice.between(1, 3); family > 0; family--) {
      String rule = "on e: note at a expect " + formula(dice, 2);
      for (int copy = dice.oneOf(1, 1, 20); copy > 0; copy--) {
        rules.append("rule r%d_%d %s\n".formatted(family, copy, rule));
      }
    }
    return rules.toString();
  }

  /** No event passes the test of {@code n}, so an atom with it brings matches and stays false. */
  private static String formula(Dice dice, int depth) {
    String atom =
        "ack(k == e.k%s) at %s"
            .formatted(dice.oneOf("", ", n > e.n"), dice.oneOf("here", "s", "t", "others"));
    int window = dice.oneOf(40, 300, 36_000);
    return switch (dice.below(depth == 0 ? 4 : 6)) {
      case 0 -> "eventually[0,%d] %s".formatted(window, atom);
      case 1 -> "always[0,%d] not %s".formatted(window, atom);
      case 2 -> "count[-50,%d](%s) <= 5000".formatted(window, atom);
      case 3 -> "always[0,%d] (eventually[0,20] not %s)".formatted(window, atom);
      default ->
          "(%s) %s (%s)"
              .formatted(
                  formula(dice, depth - 1), dice.oneOf("and", "or"), formula(dice, depth - 1));
    };
  }

  private static long weigh(SmallCluster cluster, int participant) {
    return Scales.bytesReachedFrom(cluster.monitor(participant));
  }
}
