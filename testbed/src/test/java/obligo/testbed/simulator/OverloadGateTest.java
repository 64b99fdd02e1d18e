package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.engine.NodeMonitor;
import obligo.model.Epochs;
import obligo.model.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A ledger is slowed if its own monitor or a hub is short of processor time, and only then. */
class OverloadGateTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final int RATE = 4;
  private static final List<String> NODES = List.of("a", "b", "c");

  /** The participant can take about half of the load. Number 3 is the hub. */
  @ParameterizedTest
  @CsvSource({"0, b, 9000", "3, others, 40000"})
  void underTwiceTheLoadVerdictsKeepTheirPaceAndTheLedgerIsHeldToIt(
      int slow, String place, int microsAUnit) {
    SmallCluster cluster = start(place);
    cluster.failOver(slow, withMicrosAUnit(microsAUnit));
    cluster.failOver(slow, new Budget(Budget.DEFAULT.heapBytes(), 2_000));

    insist(cluster, 1_000);
    int early = cluster.verdicts();
    insist(cluster, 2_500);
    int before = cluster.verdicts();
    insist(cluster, 1_000);

    assertThat(early).as("verdicts of the first 1,000 epochs").isLessThan(RATE * 650);
    assertThat(cluster.verdicts() - before).as("the last").isGreaterThan(early * 9 / 10);
    assertThat(cluster.nextEpoch(A) - cluster.verdicts() / RATE).as("its lead").isLessThan(1_400);
  }

  /** The owner probes only for instances that it has opened, and that have waited for 30 s. */
  @Test
  void theProbesOfALargeGroupCostASlowHubLittle() {
    int[] members = IntStream.range(1, 40).toArray();
    var cluster =
        new SmallCluster(
            IntStream.range(0, 40).mapToObj(node -> "n" + node).toList(),
            "rule r on r: req at n0 expect not ack(k == r.k) at others",
            Budget.DEFAULT);
    cluster.failOver(40, withMicrosAUnit(4_000));
    cluster.failOver(40, new Budget(Budget.DEFAULT.heapBytes(), 10_000));
    long[] probes = {0};
    cluster.beforeAnOwnerAsks(batch -> probes[0] += batch.lastEpoch() == Epochs.FOREVER ? 1 : 0);

    for (int epoch = 0; epoch < 900; epoch++) {
      cluster.seal(A, requests(cluster, 50));
      cluster.idle(1, members);
    }

    assertThat(cluster.nextEpoch(A) - cluster.verdicts() / 50).as("its lag").isGreaterThan(300);

    // A hub that is merely slow is not probed at all, but one with a silent member is.
    int[] allButOne = IntStream.range(1, 39).toArray();
    for (int epoch = 0; epoch < 1_600; epoch++) {
      cluster.seal(A, requests(cluster, epoch < 900 ? 50 : 0));
      cluster.idle(1, allButOne);
    }

    assertThat(probes[0]).isBetween(1L, 32L);
  }

  @Test
  void aLedgerThatLagsFurtherAndFurtherGetsNoOtherRefused() {
    SmallCluster cluster = start("b");

    for (int epoch = 0; epoch < 3_000; epoch++) {
      assertThat(cluster.offer(A, requests(cluster, RATE))).as("epoch %d", epoch).isTrue();
      cluster.idle(1, epoch % 2 == 0 ? new int[] {B, C} : new int[] {C});
    }
  }

  /** The monitor works flat out on a backlog, until it finds that all of that awaits b. */
  @Test
  void earlierWorkGetsNoLedgerRefusedOnceItsMonitorIsHeldUpByASilentNode() {
    SmallCluster cluster = start("b");
    cluster.failOver(A, withMicrosAUnit(15));
    cluster.idle(10, A, B, C);
    for (int epoch = 0; epoch < 3_000; epoch++) {
      cluster.seal(A, requests(cluster, 100));
    }
    var monitor = (NodeMonitor) cluster.monitor(A);

    boolean wasRefused = false;
    for (int ms = 0; ms < 20_000 && !monitor.isHeldUpByAnAbsentNode(); ms += 10) {
      wasRefused = !cluster.hasRoom(A, requests(cluster, 1));
      cluster.virtual.runFor(10);
    }

    assertThat(wasRefused).as("it was refused until then").isTrue();
    for (int ms = 0; ms < 2_000; ms += 10) {
      assertThat(cluster.hasRoom(A, requests(cluster, 1))).as("after %d ms", ms).isTrue();
      cluster.virtual.runFor(10);
    }
  }

  private static SmallCluster start(String place) {
    String rule = "rule r on r: req at a expect always[0,5] not ack(k == r.k) at " + place;
    return new SmallCluster(NODES, rule, Budget.DEFAULT);
  }

  private static Capacity withMicrosAUnit(int micros) {
    return new Capacity(micros * 1_000.0, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE);
  }

  /** For so many epochs' time, node a's ledger sends all that it owes, until it is refused. */
  private static void insist(SmallCluster cluster, int epochs) {
    for (int epoch = 0; epoch < epochs; epoch++) {
      for (int sent = 0; sent < 3 && cluster.nextEpoch(A) <= cluster.nextEpoch(B); sent++) {
        var _ = cluster.offer(A, requests(cluster, RATE));
      }
      cluster.idle(1, B, C);
    }
  }

  private static List<Event> requests(SmallCluster cluster, int count) {
    long first = 1_000 * cluster.nextEpoch(A);
    return events(REQ, count, i -> first + i);
  }
}
