package obligo.testbed.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.engine.heap.HeapShare;
import obligo.golden.OldCoreOnly;
import obligo.model.Event;
import obligo.monitor.Budget;
import obligo.testbed.load.Scales;
import obligo.testbed.oracle.Dice;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Weighs every monitor against what it has charged, under random rules that keep much open and
 * ledgers that ignore every refusal. Whatever an estimate leaves out should show here.
 */
@OldCoreOnly("charging a process's pooled shares")
class HeapEstimateTest {
  private static final long HEAP = 32 << 20;
  private static final List<String> NODES = List.of("a", "s", "t");
  private static final int NOTE = 2;
  private static final int EPOCHS = 360;
  private static final int WEIGH_EVERY_EPOCHS = 90;

  /** The shares that each seat has a part of are not charged. */
  private static final long UNCHARGED_BYTES =
      HeapShare.SPILLED_INSTANCES.of(HEAP) + HeapShare.SETTLED_EPOCHS.of(HEAP);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void noMonitorHoldsMuchMoreThanItHasCharged(long seed) {
    var dice = new Dice(seed);
    String rules = rules(dice);
    var cluster = new SmallCluster(NODES, rules, Budget.forHeap(HEAP));
    List<Budget> budgets = new ArrayList<>();
    for (int participant = 0; participant <= NODES.size(); participant++) {
      budgets.add(Budget.forHeap(HEAP));
      cluster.failOver(participant, budgets.getLast());
    }
    cluster.idle(20, 0, 1, 2);
    long[] empty = weigh(cluster);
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
        cluster.seal(node, SmallCluster.events(SmallCluster.ACK, 30, _ -> dice.below(keys)));
      }
      cluster.tick();
      if (epoch % WEIGH_EVERY_EPOCHS == 0) {
        long[] held = weigh(cluster);
        for (int participant = 0; participant < held.length; participant++) {
          long charged = budgets.get(participant).heap().heldBytes();
          assertThat(held[participant] - empty[participant])
              .as("participant %d in epoch %d, under\n%s", participant, epoch, rules)
              .isLessThan(charged / 10 * 11 + UNCHARGED_BYTES);
        }
      }
    }
  }

  /** The obligations outweigh all else here, so little can hide behind the margin. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          20 | always[0,900] not ack(k == r.k) at n0
          2  | always[0,900] not ack(k == r.k) at n0
          20 | always[500,900] not held(k == r.k) at n0
          20 | always[0,30] not ack(k == r.k) at all
          20 | always[0,900] not (ack(k == r.k) at all or held(k == r.k) at all)
          """)
  void obligationsTakeNoMoreThanTheyAreCharged(int rate, String formula) {
    int[] nodes = IntStream.range(0, 9).toArray();
    var cluster =
        new SmallCluster(
            IntStream.of(nodes).mapToObj(node -> "n" + node).toList(),
            "state held(k) from ack to req rule r on r: req at others expect " + formula,
            Budget.DEFAULT);
    Map<Integer, Budget> peers =
        Map.of(0, Budget.forHeap(8 * HEAP), nodes.length, Budget.forHeap(8 * HEAP));
    new TreeMap<>(peers).forEach(cluster::failOver);
    cluster.idle(20, nodes);
    long[] empty = weigh(cluster);

    for (int epoch = 1; epoch <= 240; epoch++) {
      for (int node : nodes) {
        long first = rate * ((long) epoch * nodes.length + node);
        cluster.seal(
            node, SmallCluster.events(SmallCluster.REQ, node == 0 ? 0 : rate, i -> first + i));
      }
      cluster.tick();
      for (int peer : epoch > 150 && epoch % 30 == 0 ? peers.keySet() : Set.<Integer>of()) {
        long charged = requireNonNull(peers.get(peer)).heap().heldBytes();
        assertThat(weigh(cluster, peer) - empty[peer])
            .as("participant %d in epoch %d", peer, epoch)
            .isLessThan(charged / 10 * 11 + (64 << 10));
      }
    }
  }

  @Test
  void epochsThatWaitForAnAbsentNodeStayWithinTheirShares() {
    long heap = HEAP / 4;
    var cluster =
        new SmallCluster(
            NODES,
            "rule r on r: req at a expect eventually[0,5] ack(k == r.k) at s",
            Budget.DEFAULT);
    cluster.failOver(0, Budget.forHeap(heap));
    cluster.idle(20, 0, 1, 2);
    long empty = weigh(cluster, 0);

    for (int epoch = 0; epoch < 15_000; epoch++) {
      long key = epoch;
      cluster.seal(0, SmallCluster.events(SmallCluster.REQ, 1, _ -> key));
      cluster.virtual.runFor(epoch < 200 ? Ledger.EPOCH_MS : 1);
    }
    cluster.virtual.runFor(5_000);

    long shares =
        Stream.of(HeapShare.INSTANCES, HeapShare.SPILLED_INSTANCES, HeapShare.SETTLED_EPOCHS)
            .mapToLong(share -> share.of(heap))
            .sum();
    assertThat(weigh(cluster, 0) - empty).isBetween(shares / 2, shares / 10 * 11);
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

  private static long[] weigh(SmallCluster cluster) {
    return IntStream.range(0, cluster.virtual.plan().layout().participants())
        .mapToLong(participant -> weigh(cluster, participant))
        .toArray();
  }

  private static long weigh(SmallCluster cluster, int participant) {
    return Scales.bytesReachedFrom(cluster.virtual.leader(participant).orElseThrow().monitor());
  }
}
