package obligo.testbed.simulator;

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
import org.junit.jupiter.params.provider.CsvSource;

/** Many owners have backlogs, since their ledgers were let in while their one settler was full. */
class BacklogTest {
  private static final int SETTLER = 0;
  private static final int OWNERS = 16;
  private static final int RATE = 20;
  private static final int HEAP_BYTES = 8 << 20;
  private static final int SMALL_HEAP_BYTES = 2 << 20;
  private static final int THIN_RATE = 5;
  private static final int PAUSED_EPOCHS = 60;
  private static final List<String> NODES =
      IntStream.rangeClosed(0, OWNERS).mapToObj(node -> "n" + node).toList();

  private record Relayed(long heaviest, List<Verdict> verdicts) {}

  private final SmallCluster cluster =
      new SmallCluster(
          NODES,
          """
          rule long on r: req at others
            expect always[0,300] not ack(k == r.k) at n0 and always[0,300] not ack(k == r.k) at here
          """,
          Budget.forHeap(HEAP_BYTES));

  @Test
  void theyDoNotFloodItWhenItHasRoomAgain() {
    assertThat(heaviestWhileLedgersInsist(450)).isLessThan(HEAP_BYTES / 2);
    assertThat(cluster.verdictsOf("long", 0, 50))
        .hasSize(OWNERS * RATE * 50)
        .containsOnly(Verdict.MET);
  }

  @Test
  void theyDoNotFloodItWhenTheyRestart() {
    heaviestWhileLedgersInsist(200);

    cluster.restartAll();

    assertThat(heaviestWhileLedgersInsist(50)).isLessThan(HEAP_BYTES / 2);
  }

  @Test
  void theyDoNotFloodItWithBacklogsThatCameWhileItWasEmpty() {
    for (int owner = 1; owner <= OWNERS; owner++) {
      while (cluster.nextEpoch(owner) < 200) {
        cluster.seal(owner, requestsOf(owner));
      }
    }

    assertThat(heaviestWhileLedgersInsist(50)).isLessThan(HEAP_BYTES / 2);
  }

  /** A single epoch of each is too much, so no word that the peer is full could come in time. */
  @ParameterizedTest
  @CsvSource({"n0, 0", "all, 17"})
  void theyDoNotFloodItOrTheHubWithOneLargeEpochEach(String place, int peer) {
    int heap = 32 << 20;
    int requests = 5_000;
    var burst =
        new SmallCluster(
            NODES,
            "rule long on r: req at others expect always[0,20] not ack(k == r.k) at " + place,
            Budget.forHeap(heap));
    int[] nodes = IntStream.rangeClosed(0, OWNERS).toArray();
    burst.idle(20, nodes);
    for (int node : nodes) {
      burst.seal(node, events(REQ, node == SETTLER ? 0 : requests, i -> i * NODES.size() + node));
    }

    for (int epoch = 0; epoch < 10; epoch++) {
      burst.idle(1, nodes);
      assertThat(Scales.bytesReachedFrom(burst.virtual.leader(peer).orElseThrow().monitor()))
          .isLessThan(heap / 3);
    }
    burst.idle(100, nodes);
    assertThat(burst.verdictsOf("long")).hasSize(OWNERS * requests).containsOnly(Verdict.MET);
  }

  @Test
  void theyDoNotFloodItWithWhatTheyAskedWhileItWasPaused() {
    int[] nodes = IntStream.rangeClosed(0, OWNERS).toArray();
    cluster.idle(20, nodes);
    cluster.virtual.leader(SETTLER).orElseThrow().pause(6_000);

    assertThat(heaviestWhileLedgersInsist(100)).isLessThan(HEAP_BYTES / 2);
  }

  @Test
  void norDoesAHubWithWhatItTookMeanwhile() {
    assertThat(relayWhileItIsPaused().heaviest).isLessThan(SMALL_HEAP_BYTES / 2);
  }

  @Test
  void noWatermarkCoversWhatAHubWithholds() {
    Relayed relayed = relayWhileItIsPaused();

    assertThat(relayed.verdicts)
        .hasSize(PAUSED_EPOCHS * OWNERS * THIN_RATE)
        .filteredOn(Verdict.BROKEN::equals)
        .hasSize(PAUSED_EPOCHS);
  }

  /** Each flow is too thin to go direct, and only the settler has a small heap. */
  private static Relayed relayWhileItIsPaused() {
    int[] owners = IntStream.rangeClosed(1, OWNERS).toArray();
    int rate = THIN_RATE;
    int epochs = PAUSED_EPOCHS;
    var relayed =
        new SmallCluster(
            NODES,
            "rule long on r: req at others expect always[0,100] not ack(k == r.k) at n0",
            Budget.DEFAULT);
    relayed.failOver(SETTLER, Budget.forHeap(SMALL_HEAP_BYTES));
    relayed.seal(1, events(REQ, 1, _ -> -1));
    relayed.seal(SETTLER, events(ACK, 1, _ -> -1)); // Its answer brings the hub its credit.
    relayed.idle(20, IntStream.rangeClosed(0, OWNERS).toArray());
    relayed.virtual.leader(SETTLER).orElseThrow().pause((long) epochs * Ledger.EPOCH_MS);

    for (int epoch = 0; epoch < epochs; epoch++) {
      long first = (long) epoch * OWNERS * rate;
      for (int owner : owners) {
        relayed.seal(owner, events(REQ, rate, i -> first + (owner - 1L) * rate + i));
      }
      relayed.seal(SETTLER, events(ACK, 1, _ -> first));
      relayed.tick();
    }
    long heaviest = 0;
    for (int second = 0; second < 30; second++) {
      relayed.idle(10, IntStream.rangeClosed(0, OWNERS).toArray());
      heaviest = Math.max(heaviest, Scales.bytesReachedFrom(relayed.monitor(SETTLER)));
    }
    return new Relayed(heaviest, relayed.verdictsOf("long", 1, Long.MAX_VALUE));
  }

  private List<Event> requestsOf(int owner) {
    long first = RATE * (OWNERS * cluster.nextEpoch(owner) + owner);
    return events(REQ, RATE, i -> first + i);
  }

  private long heaviestWhileLedgersInsist(int epochs) {
    long heaviest = 0;
    for (int epoch = 0; epoch < epochs; epoch++) {
      for (int owner = 1; owner <= OWNERS; owner++) {
        var _ = cluster.offer(owner, requestsOf(owner));
      }
      cluster.idle(1, SETTLER);
      if (epoch % 10 == 0) {
        heaviest = Math.max(heaviest, Scales.bytesReachedFrom(cluster.monitor(SETTLER)));
      }
    }
    return heaviest;
  }
}
