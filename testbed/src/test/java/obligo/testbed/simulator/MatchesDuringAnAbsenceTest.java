package obligo.testbed.simulator;

import static obligo.testbed.simulator.LogHeapTest.copies;
import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last node's ledger is silent, and the matches of the others pile up. */
class MatchesDuringAnAbsenceTest {
  private static final int SMALL_HEAP = 4 << 20;
  private static final int EPOCHS_A_TICK = 20;
  private static final int SILENT = 21;
  private static final List<Event> ONE_ACK = events(ACK, 1, _ -> 0);

  /** The second instance begins when the node is known to be away. */
  @ParameterizedTest
  @ValueSource(ints = {SMALL_HEAP, 1 << 30})
  void theInstancesOfABusyKeyAreBrokenByAHealthyNode(int heapBytes) {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            "rule limit on r: req at a expect always[0,36000] not ack(k == r.k, n > r.n) at all",
            Budget.forHeap(heapBytes));
    cluster.seal(0, events(REQ, 1, _ -> 0));
    cluster.idle(10, 0, 1);
    cluster.idle(200, 0);
    cluster.seal(0, events(REQ, 1, _ -> 0));
    long before = Scales.bytesReachedFrom(cluster.monitor(0));
    for (int epoch = 0; epoch < 500; epoch++) {
      cluster.seal(0, events(ACK, 300, _ -> 0));
      cluster.tick();
    }
    assertThat(Scales.bytesReachedFrom(cluster.monitor(0)) - before).isLessThan(heapBytes / 2);
    assertThat(cluster.verdictsOf("limit")).isEmpty();

    cluster.seal(0, List.of(new Event(ACK, new long[] {0, 1}, Event.NO_TEXTS)));
    cluster.idle(5, 0);

    assertThat(cluster.verdictsOf("limit")).containsExactly(Verdict.BROKEN, Verdict.BROKEN);
  }

  /** Each node's acks are matches of their own, 120,000 in all. */
  @ParameterizedTest
  @ValueSource(strings = {"on start", "on epoch"})
  void soAreThoseThatNoEventTriggers(String trigger) {
    SmallCluster cluster =
        manyNodes(
            "rule most " + trigger + " expect always[0,20000] nodes(ack at others) >= 15",
            Budget.DEFAULT);
    ackWithoutTheLast(cluster, 6_000);
    cluster.idle(20);
    assertThat(cluster.verdictsOf("most")).isEmpty();

    cluster.idle(10, IntStream.range(0, SILENT).toArray());

    assertThat(cluster.verdictsOf("most", 0, 6_000))
        .hasSize(trigger.equals("on start") ? 1 : 6_000)
        .containsOnly(Verdict.BROKEN);
  }

  /** Each instance fits by itself, and together they would fill the room. */
  @Test
  void instancesThatWaitForTheNodeLeaveRoomForNewOnes() {
    int keys = 40;
    var cluster =
        new SmallCluster(
            List.of("a", "b", "c"),
            """
            rule few on r: req(n == 0) at a expect count[0,8000](ack(k == r.k) at others) <= 8000
            rule quick on r: req(n == 1) at a expect eventually[0,3] req(k == 0) at b
            """,
            Budget.forHeap(4 * SMALL_HEAP));
    cluster.seal(0, events(REQ, keys, i -> i));
    cluster.idle(10, 0, 1, 2);
    for (int epoch = 1; epoch <= 7_000; epoch++) {
      assertThat(cluster.offer(0, List.of(new Event(REQ, new long[] {0, 1}, Event.NO_TEXTS))))
          .as("room in epoch %d", epoch)
          .isTrue();
      cluster.seal(1, events(ACK, keys, i -> i));
      if (epoch % 5 == 0) {
        cluster.tick();
      }
    }
    cluster.idle(20, 0, 1);
    assertThat(cluster.verdictsOf("quick").size()).isEqualTo(7_000);

    cluster.seal(1, events(ACK, 1_001, _ -> 0));
    cluster.idle(30, 0, 1);
    assertThat(cluster.verdictsOf("few")).containsExactly(Verdict.BROKEN);

    cluster.idle(1_000, 0, 1);
    IntStream.range(0, 8_100).forEach(_ -> cluster.seal(2, List.of()));
    cluster.idle(100, 0, 1);
    assertThat(cluster.verdictsOf("few")).hasSize(keys).containsOnlyOnce(Verdict.BROKEN);
  }

  /** Each has too few counts for slices to take less, and would have ended but for the node. */
  @Test
  void soDoVeryManyWithFewCountsEach() {
    assertThatSmallOnesLeaveRoom(400, 1_000);
  }

  @Test
  void soDoTheyIfTheirWindowIsShort() {
    assertThatSmallOnesLeaveRoom(800, 500);
  }

  private static void assertThatSmallOnesLeaveRoom(int keys, int window) {
    var cluster =
        new SmallCluster(
            List.of("a", "b", "c"),
            """
            rule few on r: req(n == 0) at a expect count[0,%d](ack(k == r.k) at others) <= 2000
            rule quick on r: req(n == 1) at a expect eventually[0,3] req(k == 0) at b
            """
                .formatted(window),
            Budget.forHeap(4 * SMALL_HEAP));
    cluster.seal(0, events(REQ, keys, i -> i));
    cluster.idle(10, 0, 1, 2);
    for (int epoch = 1; epoch <= window; epoch++) {
      cluster.seal(0, List.of());
      cluster.seal(1, events(ACK, keys, i -> i));
      cluster.idle(epoch % EPOCHS_A_TICK == 0 ? 1 : 0);
    }
    cluster.idle(100, 0, 1);

    cluster.seal(0, List.of(new Event(REQ, new long[] {0, 1}, Event.NO_TEXTS)));
    cluster.idle(1_200, 0, 1);

    assertThat(cluster.verdictsOf("quick")).containsExactly(Verdict.BROKEN);
  }

  /** The blocks that began before the absence cannot end, and between them they fill the room. */
  @Test
  void blocksThatWaitForTheNodeLeaveOtherRulesTheirTurns() {
    int rules = 30;
    SmallCluster cluster = withBlocksThatFillTheRoom(rules);
    for (int epoch = 1; epoch <= 2_500; epoch++) {
      cluster.seal(0, events(ACK, rules + 1, i -> i));
      if (epoch % EPOCHS_A_TICK == 0) {
        cluster.tick();
      }
    }
    cluster.idle(1_000);
    assertThat(cluster.verdictsOf("own").size()).isEqualTo(510);

    // Only the instances from epoch 510 on can read these.
    cluster.seal(0, events(ACK, 5_001 * rules / 2, i -> 2 * (i / 5_001)));
    cluster.idle(1_000);
    for (int key = 0; key < rules; key += 2) {
      assertThat(cluster.verdictsOf("both" + key)).hasSize(2_001).containsOnly(Verdict.BROKEN);
    }

    IntStream.range(0, 2_500).forEach(_ -> cluster.seal(1, List.of()));
    cluster.idle(1_000);
    for (int key = 0; key < rules; key++) {
      assertThat(cluster.verdictsOf("both" + key, 0, 510)).hasSize(510).containsOnly(Verdict.MET);
    }
  }

  /** No epoch ends after the restart, so none makes the hub look for nodes that lag. */
  @Test
  void soTheyDoAtAHubThatRestartsWhileAllLedgersAreIdle() {
    int rules = 30;
    SmallCluster cluster = withBlocksThatFillTheRoom(rules);
    for (int epoch = 1; epoch <= 2_500; epoch++) {
      cluster.seal(0, events(ACK, rules + 1, i -> i));
      if (epoch % EPOCHS_A_TICK == 0) {
        cluster.tick();
      }
    }
    cluster.seal(0, events(ACK, 5_001 * rules / 2, i -> 2 * (i / 5_001)));
    cluster.idle(3);

    cluster.failOver(cluster.virtual.plan().layout().hub(0), Budget.forHeap(SMALL_HEAP));
    cluster.idle(2_000);

    assertThat(cluster.verdictsOf("own").size()).isEqualTo(511);
    for (int key = 0; key < rules; key += 2) {
      assertThat(cluster.verdictsOf("both" + key).size()).isEqualTo(2_001);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10_000})
  void soTheyDoWhileEpochsGoByAndTheNodeIsSlow(int epochsForOne) {
    int rules = 30;
    SmallCluster cluster = withBlocksThatFillTheRoom(rules);
    for (int epoch = 1; epoch <= 2_700; epoch++) {
      cluster.seal(0, events(ACK, rules + 1, i -> i));
      if (epoch % epochsForOne == 0 && epoch > 2_000) {
        cluster.seal(1, List.of());
      }
      cluster.tick();
    }

    assertThat(cluster.verdictsOf("own", 0, 700).size()).isEqualTo(700);
  }

  private static SmallCluster withBlocksThatFillTheRoom(int rules) {
    var cluster =
        new SmallCluster(
            List.of("a", "b"),
            copies(rules, "both", "on epoch expect count[0,2000](ack(k == #) at all) <= 5000")
                + "\nrule own on epoch expect count[0,2000](ack(k == 30) at a) <= 5000",
            Budget.forHeap(SMALL_HEAP));
    cluster.idle(10, 0, 1);
    return cluster;
  }

  private static SmallCluster manyNodes(String rules, Budget budget) {
    List<String> nodes = IntStream.rangeClosed(0, SILENT).mapToObj(node -> "n" + node).toList();
    var cluster = new SmallCluster(nodes, rules, budget);
    for (int epoch = 0; epoch < 10; epoch++) {
      IntStream.rangeClosed(0, SILENT).forEach(node -> cluster.seal(node, ONE_ACK));
      cluster.tick();
    }
    return cluster;
  }

  private static void ackWithoutTheLast(SmallCluster cluster, int epochs) {
    for (int epoch = 1; epoch <= epochs; epoch++) {
      IntStream.range(0, SILENT).forEach(node -> cluster.seal(node, ONE_ACK));
      if (epoch % EPOCHS_A_TICK == 0) {
        cluster.tick();
      }
    }
  }
}
