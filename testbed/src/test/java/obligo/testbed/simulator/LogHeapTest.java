package obligo.testbed.simulator;

import static java.util.stream.Collectors.joining;
import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.engine.heap.HeapShare;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import obligo.verdicts.VerdictStateMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a process of the log holds stays within its shares, and what does not fit comes later. */
class LogHeapTest {
  private static final long HEAP = 16 << 20;
  private static final Budget BUDGET = Budget.forHeap(HEAP);

  @Test
  void whatWaitsForASilentLedgerLeavesRoomForASnapshotAndAGrant() throws IOException {
    var cluster =
        new SmallCluster(
            List.of("a", "b", "silent"),
            copies(100, "waits", "on r: req at all expect not ack(k == r.k) at silent"),
            BUDGET);
    long empty = logBytes(cluster);
    int epochs = 600;
    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = 30L * epoch;
      cluster.seal(0, events(REQ, 30, i -> first + i));
      cluster.seal(1, events(REQ, 30, i -> first + i));
      cluster.tick();
    }
    assertThat(logBytes(cluster) - empty).isLessThan(HeapShare.PENDING_SETS.of(HEAP) / 10 * 11);

    cluster.restartAll();
    cluster.idle(epochs + 200, 2);
    assertThat(cluster.verdictsOf("waits99")).hasSize(60 * epochs).containsOnly(Verdict.MET);
  }

  @Test
  void anOwnerSaysThatTheLogIsFullAndAbandoningMakesRoom() {
    String prompt = "rule prompt on r: req at a expect not ack(k == r.k) at here\n";
    var cluster =
        new SmallCluster(
            List.of("a"),
            prompt + "rule slow on r: req at a expect eventually[0,864000] ack(k == r.k) at here",
            Budget.forHeap(1 << 18));
    cluster.storeNothing();
    cluster.failOver(0, Budget.DEFAULT);
    int epochs = 500;
    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = 10L * epoch;
      cluster.seal(0, events(REQ, 10, i -> first + i));
      cluster.tick();
    }
    assertThat(cluster.monitor(0).logIsFull()).isTrue();

    cluster.restartAll();
    cluster.idle(20, 0);
    assertThat(cluster.monitor(0).logIsFull()).isTrue();

    long start = cluster.change(prompt, "slow");
    cluster.idle(100, 0);
    assertThat(cluster.monitor(0).logIsFull()).isFalse();
    assertThat(cluster.verdictsOf("prompt")).hasSize(10 * epochs).containsOnly(Verdict.MET);
    assertThat(cluster.verdictsOf("slow")).hasSize(10 * (int) Math.min(start, epochs));
  }

  @Test
  void theOpenInstancesOfManyNodesFitInTheirPartition() throws IOException {
    List<String> nodes = IntStream.range(0, 50).mapToObj(node -> "n" + node).toList();
    var cluster =
        new SmallCluster(
            nodes,
            copies(40, "open", "on r: req at all expect always[0,60] not ack(k == r.k) at here"),
            BUDGET);
    int[] all = IntStream.range(0, nodes.size()).toArray();
    cluster.idle(1, all);
    long empty = logBytes(cluster);
    int epochs = 60;
    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = 15L * epoch;
      IntStream.of(all).forEach(node -> cluster.seal(node, events(REQ, 15, i -> first + i)));
      cluster.tick();
    }
    // Each owner also has its codec there, whose size does not depend on what is open.
    assertThat(logBytes(cluster) - empty).isLessThan(HeapShare.PENDING_SETS.of(HEAP) / 2 * 3);

    cluster.idle(200, all);
    assertThat(cluster.verdictsOf("open39")).hasSize(nodes.size() * 15 * epochs);
  }

  @Test
  void aLongWindowOfOnEpochKeepsEachEpochOnce() {
    var cluster =
        new SmallCluster(
            List.of("a"),
            """
            rule recurs on epoch expect eventually[0,36000] ack(n > 1000) at a
            rule counted on epoch expect count[0,36000](ack(n >= 0) at a) <= 300000
            """,
            Budget.DEFAULT);
    long empty = hubBytes(cluster);
    int epochs = 3_000;
    for (int epoch = 0; epoch < epochs; epoch++) {
      cluster.seal(0, events(ACK, 50, i -> i));
      cluster.tick();
    }
    assertThat(hubBytes(cluster) - empty).isLessThan(600L * epochs);

    cluster.seal(0, List.of(new Event(ACK, new long[] {0, 5_000}, Event.NO_TEXTS)));
    cluster.seal(0, events(ACK, 150_050, i -> i));
    cluster.idle(50, 0);
    assertThat(cluster.verdictsOf("recurs")).hasSize(epochs + 1).containsOnly(Verdict.MET);
    assertThat(cluster.verdictsOf("counted")).hasSize(2).containsOnly(Verdict.BROKEN);
  }

  @Test
  void rulesOfOnEpochWhoseMatchesDoNotFitTakeTurns() {
    long heap = 4 << 20;
    var cluster =
        new SmallCluster(
            List.of("a"),
            copies(
                150, "counted", "on epoch expect count[0,1500](ack(k == #, n >= 0) at a) <= 1501"),
            Budget.forHeap(heap));
    cluster.idle(1, 0);
    long empty = hubBytes(cluster);
    for (int epoch = 0; epoch < 1_400; epoch++) {
      cluster.seal(0, events(ACK, 150, i -> i));
      cluster.tick();
    }
    assertThat(hubBytes(cluster) - empty).isLessThan(HeapShare.INSTANCES.of(heap) * 2);

    cluster.idle(5_000, 0);
    for (int key = 0; key < 150; key++) {
      assertThat(cluster.verdictsOf("counted" + key, 0, 1_400))
          .hasSize(1_400)
          .containsOnly(Verdict.MET);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"once[0,36000] ack(k == r.k) at others", "acked(k == r.k) at others"})
  void whatARendezvousIsFedStaysWithinItsShare(String formula) {
    var cluster =
        new SmallCluster(
            List.of("a", "s", "t", "u"),
            "state acked(k) from ack to req\nrule seen on r: req at a expect " + formula,
            Budget.DEFAULT);
    cluster.failOver(cluster.virtual.plan().layout().hub(0), BUDGET);
    cluster.idle(20, 0, 1, 2, 3);
    long empty = hubBytes(cluster);
    int epochs = 300;
    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = 900L * epoch;
      // Every other key has come at some member, long ago or just now.
      cluster.seal(0, events(REQ, 300, i -> i % 2 == 0 ? (first + 900) * i / 300 : -first - i));
      for (int node = 1; node <= 3; node++) {
        long own = first + 300L * (node - 1);
        cluster.seal(node, events(ACK, 300, i -> own + i));
      }
      cluster.tick();
    }
    assertThat(hubBytes(cluster) - empty).isLessThan(HEAP / 100 * 6 + (3 << 20));

    cluster.idle(50, 0, 1, 2, 3);
    assertThat(cluster.verdictsOf("seen"))
        .hasSize(300 * epochs)
        .filteredOn(Verdict.MET::equals)
        .hasSize(150 * epochs);
  }

  /** So many rules, each with its number after its name and in place of any {@code #}. */
  static String copies(int count, String name, String rule) {
    return IntStream.range(0, count)
        .mapToObj(n -> ("rule " + name + "# " + rule).replace("#", String.valueOf(n)))
        .collect(joining("\n"));
  }

  /** The state machine, and two copies of its snapshot. */
  private static long logBytes(SmallCluster cluster) throws IOException {
    VerdictStateMachine stateMachine = cluster.virtual.partitionOf(0).stateMachine();
    var snapshot = new ByteArrayOutputStream();
    stateMachine.snapshot().writeTo(snapshot);
    return Scales.bytesReachedFrom(stateMachine) + 2L * snapshot.size();
  }

  private static long hubBytes(SmallCluster cluster) {
    int hub = cluster.virtual.plan().layout().hub(0);
    return Scales.bytesReachedFrom(cluster.virtual.leader(hub).orElseThrow().monitor());
  }
}
