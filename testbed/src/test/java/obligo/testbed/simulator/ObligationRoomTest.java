package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.testbed.load.Scales;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many owners, each far from full, ask one settler about a long future. */
class ObligationRoomTest {
  private static final long HEAP_BYTES = 8 << 20;

  /** A process needs the last third of its heap for itself. */
  private static final long MOST_BYTES = HEAP_BYTES / 3 * 2;

  private static final int SETTLER = 0;
  private static final int QUIET = 1;
  private static final int NODES = 42;
  private static final int BUSY_EPOCHS = 600;

  private final List<Verdict> verdicts = new ArrayList<>();
  private long saved;

  /** A thin flow goes through the hub, and a heavy one goes straight to its settler. */
  @ParameterizedTest
  @CsvSource({"4, 1, 600", "4, 8, 600", "10, 1, 600", "4, 1, 700", "4, 8, 700", "10, 1, 700"})
  void neitherASettlerNorAHubIsFilled(int requestsAnEpoch, int hubs, int deadline) {
    VirtualCluster cluster = start(hubs, deadline);

    for (int epoch = 0; epoch < BUSY_EPOCHS + deadline + 50; epoch++) {
      cluster.save(SETTLER, Batch.sealed(epoch, List.of()));
      seal(cluster, QUIET, epoch, 1, 1);
      for (int node = QUIET + 1; node < NODES; node++) {
        seal(cluster, node, epoch, 0, epoch < BUSY_EPOCHS ? requestsAnEpoch : 0);
      }
      cluster.runFor(Ledger.EPOCH_MS);
      if (epoch == BUSY_EPOCHS) {
        assertThat(verdicts.size()).as("the canary is on time").isGreaterThan(epoch - 5);
        assertThat(weigh(cluster, SETTLER)).isLessThan(MOST_BYTES);
        assertThat(weigh(cluster, NODES)).isLessThan(MOST_BYTES);
      }
    }
    cluster.runFor(10_000);

    assertThat(verdicts).hasSize((int) saved).containsOnly(Verdict.MET);
  }

  private void seal(VirtualCluster cluster, int node, long epoch, int type, int count) {
    long first = saved;
    Batch batch =
        Batch.sealed(
            epoch,
            LongStream.range(first, first + count)
                .mapToObj(key -> new Event(type, new long[] {key}, Event.NO_TEXTS))
                .toList());
    cluster.save(node, batch);
    saved += count;
  }

  private static long weigh(VirtualCluster cluster, int participant) {
    return Scales.bytesReachedFrom(cluster.leader(participant).orElseThrow().monitor());
  }

  private VirtualCluster start(int hubs, int deadline) {
    String rules =
        """
      event req(k: int) event ping(k: int) event ack(k: int)
      rule lasting on r: req at all_nodes expect always[0,%d] not ack(k == r.k) at n0
      rule canary on p: ping at n1 expect not ack(k == p.k) at n0
      """
            .formatted(deadline);
    List<String> names = IntStream.range(0, NODES).mapToObj(n -> "n" + n).toList();
    var topology = new Topology(names, Map.of("all_nodes", names));
    var layout = new Layout(IntStream.range(0, NODES).mapToObj(n -> n % hubs).toList(), hubs);
    var plan =
        new VirtualCluster.Plan(Rules.compile(rules, topology), layout, Tuning.DEFAULT, 0, false);
    var conditions =
        new Conditions() {
          @Override
          public Budget budget() {
            return Budget.forHeap(HEAP_BYTES);
          }
        };
    var cluster =
        new VirtualCluster(
            plan, new VirtualTime(), conditions, (_, _, _, _, verdict, _) -> verdicts.add(verdict));
    cluster.start();
    cluster.runFor(1_000);
    return cluster;
  }
}
