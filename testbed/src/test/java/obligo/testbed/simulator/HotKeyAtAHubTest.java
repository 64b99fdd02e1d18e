package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.backtest.Budget;
import obligo.model.Event;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Many owners ask a group about the same keys, so a hub has many obligations for each event. The
 * counts are exact, so a match that is lost or comes twice breaks the rule.
 */
class HotKeyAtAHubTest {
  private static final long HEAP = 64 << 20;
  private static final int NODES = 24;
  private static final int MEMBERS = 3;
  private static final int KEYS = 50;
  private static final int INSTANCES = NODES * KEYS;
  private static final int WEIGH_EVERY_MS = 10;

  @ParameterizedTest
  @ValueSource(strings = {"k == r.k", "k == r.k, n >= r.n"})
  void theCandidatesOfEventsThatCameFirstStayWithinTheShare(String tests) {
    SmallCluster cluster = start("count[-100,0](ack(" + tests + ") at others) == " + 101 * MEMBERS);
    feed(cluster, 150);

    assertThat(growthWhileAllAsk(cluster, 1)).isLessThan(HEAP / 10);
    assertAllAreMet(cluster);
  }

  @ParameterizedTest
  @ValueSource(strings = {"k == r.k", "k == r.k, n >= r.n"})
  void soDoThoseOfEventsThatComeLater(String tests) {
    SmallCluster cluster =
        start("count[0,5](ack(" + tests + ") at others) == " + (5 + 100) * MEMBERS);
    feed(cluster, 30);

    assertThat(growthWhileAllAsk(cluster, 100)).isLessThan(HEAP / 10);
    assertAllAreMet(cluster);
  }

  @Test
  void countsThatFillTheirRoomDoNotWaitForTheirRound() {
    SmallCluster cluster =
        start("historically[0,250] nodes(ack(k == r.k) at others) >= " + MEMBERS);
    feed(cluster, 280);

    assertThat(growthWhileAllAsk(cluster, 1)).isLessThan(HEAP / 10);
    assertAllAreMet(cluster);
  }

  @Test
  void theCountsOfNodesWithLargerHeapsDoNotFillTheHubs() {
    assertThat(growthAmongLargerNodes(HotKeyAtAHubTest::hubBytes)).isBetween(0L, HEAP / 5);
  }

  @Test
  void andAreAllAnsweredOnceTheOverloadEnds() {
    SmallCluster cluster = overloadATinyHubFor(6);

    cluster.idle(300, IntStream.range(0, NODES).toArray());

    assertThat(cluster.verdictsOf("hot")).containsOnly(Verdict.MET);
    assertThat(cluster.verdicts()).isEqualTo(6 * 4 * KEYS);
  }

  @Test
  void theOldestOfThemAreAnsweredWhileItLasts() {
    SmallCluster cluster = overloadATinyHubFor(50);

    assertThat(cluster.verdictsOf("hot", 0, 311).size()).isEqualTo(4 * KEYS);
  }

  /** From epoch 310 on, each epoch's requests bring more counts than the hub keeps of a message. */
  private static SmallCluster overloadATinyHubFor(int epochs) {
    SmallCluster cluster =
        start("count[-300,0](ack(k == r.k) at others) == " + 301 * MEMBERS, 32 * HEAP);
    cluster.failOver(cluster.virtual.plan().layout().hub(0), Budget.forHeap(HEAP / 16));
    for (int epoch = 0; epoch < 310 + epochs; epoch++) {
      for (int node = 0; node < NODES; node++) {
        boolean isMember = node >= 1 && node <= MEMBERS;
        boolean asks = epoch >= 310 && node == NODES - 1 - epoch % 20;
        cluster.seal(node, events(isMember ? ACK : REQ, isMember || asks ? 4 * KEYS : 0, i -> i));
      }
      cluster.tick();
    }
    return cluster;
  }

  private static long growthAmongLargerNodes(ToLongFunction<SmallCluster> weight) {
    int epochs = 1_000;
    SmallCluster cluster =
        start("count[0,1000](ack(k == r.k) at others) == " + epochs * MEMBERS, 32 * HEAP);
    cluster.failOver(cluster.virtual.plan().layout().hub(0), Budget.forHeap(HEAP));
    cluster.virtual.runFor(1_000);
    List<Event> requests = events(REQ, KEYS, i -> i);
    cluster.seal(0, requests);
    sealOthers(cluster, 0, requests);
    cluster.virtual.runFor(1_000);

    long emptyBytes = weight.applyAsLong(cluster);
    var growth = new LongSummaryStatistics();
    cluster.beforeHubAnswers(() -> growth.accept(weight.applyAsLong(cluster) - emptyBytes));
    // A member's successor finds all these epochs in its journal, and answers for them at once.
    for (int epoch = 0; epoch < epochs; epoch++) {
      cluster.seal(0, List.of());
      sealOthers(cluster, 1, List.of());
    }
    IntStream.rangeClosed(1, MEMBERS)
        .forEach(member -> cluster.failOver(member, Budget.forHeap(32 * HEAP)));

    assertAllAreMet(cluster);
    return growth.getMax();
  }

  private static SmallCluster start(String formula) {
    return start(formula, HEAP);
  }

  private static SmallCluster start(String formula, long heap) {
    return new SmallCluster(
        IntStream.range(0, NODES).mapToObj(node -> "n" + node).toList(),
        "rule hot on r: req at all expect " + formula,
        Budget.forHeap(heap),
        5);
  }

  /** Requests about keys that have no events keep the rendezvous open meanwhile. */
  private static void feed(SmallCluster cluster, int epochs) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = -1 - 10L * epoch;
      cluster.seal(0, events(REQ, 10, i -> first - i));
      sealOthers(cluster, 1, List.of());
      cluster.tick();
    }
  }

  /** Three epochs after the requests, each member has a {@code burst} of events for each key. */
  private static long growthWhileAllAsk(SmallCluster cluster, int burst) {
    long emptyBytes = hubBytes(cluster);
    long heaviest = 0;
    for (int epoch = 0; epoch < 10; epoch++) {
      List<Event> requests = events(REQ, epoch == 0 ? KEYS : 0, i -> i);
      cluster.seal(0, requests);
      sealOthers(cluster, epoch == 3 ? burst : 1, requests);
      for (int ms = 0; ms < Ledger.EPOCH_MS; ms += WEIGH_EVERY_MS) {
        cluster.virtual.runFor(WEIGH_EVERY_MS);
        heaviest = Math.max(heaviest, hubBytes(cluster));
      }
    }
    return heaviest - emptyBytes;
  }

  private static void sealOthers(SmallCluster cluster, int acksAKey, List<Event> requests) {
    for (int node = 1; node < NODES; node++) {
      List<Event> acks = events(ACK, node <= MEMBERS ? acksAKey * KEYS : 0, i -> i % KEYS);
      cluster.seal(node, Stream.concat(acks.stream(), requests.stream()).toList());
    }
  }

  private static void assertAllAreMet(SmallCluster cluster) {
    cluster.idle(200, IntStream.range(0, NODES).toArray());
    assertThat(cluster.verdictsOf("hot")).filteredOn(Verdict.MET::equals).hasSize(INSTANCES);
  }

  private static long hubBytes(SmallCluster cluster) {
    return Scales.bytesReachedFrom(hubOf(cluster));
  }

  private static Object hubOf(SmallCluster cluster) {
    int hub = cluster.virtual.plan().layout().hub(0);
    return cluster.virtual.leader(hub).orElseThrow().monitor();
  }
}
