package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.golden.KnownBug;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.state.Table;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What stored instances send in a steady state, with the usual limits and with random keys. */
class LastingTrafficTest {
  private static final int HUBS = 4;
  private static final int SALE = 0;
  private static final int RECALL = 1;
  private static final int DATAGRAM_HEADER_BYTES = 47;
  private static final int WARM_EPOCHS = 650;
  private static final int COUNTED_EPOCHS = 100;

  @ParameterizedTest(name = "at {0}")
  @ValueSource(strings = {"all", "n0"})
  void aStoredInstanceCostsAtMostHalfAsMuchAgainAsOneInTheHeap(String place) {
    var inTheHeap = new Traffic(10, 10, "always[0,590] not recall(id == s.id) at " + place);
    var stored = new Traffic(10, 10, "always[0,610] not recall(id == s.id) at " + place);

    assertThat(inTheHeap.storedInstances).isZero();
    assertThat(stored.storedInstances).isGreaterThan(20_000);
    assertThat(stored.verdicts).isGreaterThan(10_000);
    assertThat(stored.bytes).isLessThan(inTheHeap.bytes * 3 / 2);
  }

  @Test
  @KnownBug(value = "stored-bytes", fails = "bytes of stored instances")
  void atASmallGroupItCostsNoMore() {
    var inTheHeap = new Traffic(4, 10, "always[0,590] not recall(id == s.id) at all");
    var stored = new Traffic(4, 10, "always[0,610] not recall(id == s.id) at all");

    assertThat(stored.bytes).as("bytes of stored instances").isLessThan(inTheHeap.bytes * 11 / 10);
  }

  @Test
  void whatNodesSendEachOtherGrowsNoFasterThanTheirGroup() {
    String formula = "always[0,610] not recall(id == s.id) at all";
    var small = new Traffic(10, 1, formula);
    var large = new Traffic(30, 1, formula);

    assertThat(large.bytesBetweenNodes / 30).isLessThan(small.bytesBetweenNodes / 10 * 5 / 4);
  }

  @Test
  void anOwnerWithNoDeadlineInSightIsToldOfSilenceOnlyRarely() {
    var traffic = new Traffic(4, 1, "always[0,30d] not recall(id == s.id) at n0");

    assertThat(traffic.storedInstances).isGreaterThan(1_000);
    assertThat(traffic.packetsBetweenNodes / 3).isLessThan(COUNTED_EPOCHS / 10);
  }

  /** Every node has so many events in each epoch, of which one in a hundred is a recall. */
  private static final class Traffic implements Conditions {
    private final int nodes;
    private boolean isCounting;
    final int storedInstances;
    long verdicts;
    long bytes;
    long bytesBetweenNodes;
    long packetsBetweenNodes;

    Traffic(int nodes, int eventsAnEpoch, String formula) {
      this.nodes = nodes;
      var topology =
          new Topology(IntStream.range(0, nodes).mapToObj(node -> "n" + node).toList(), Map.of());
      String rules =
          "event sale(id: int)\nevent recall(id: int)\nrule r on s: sale at all expect " + formula;
      var layout =
          new Layout(IntStream.range(0, nodes).mapToObj(node -> node % HUBS).toList(), HUBS);
      var cluster =
          new VirtualCluster(
              new VirtualCluster.Plan(
                  Rules.compile(rules, topology), layout, Tuning.DEFAULT, 0, false),
              new VirtualTime(),
              this,
              (_, _, _, _, _, _) -> verdicts++);
      cluster.start();
      cluster.runFor(1_000);
      var random = new Random(0);
      for (int epoch = 0; epoch < WARM_EPOCHS + COUNTED_EPOCHS; epoch++) {
        isCounting = epoch >= WARM_EPOCHS;
        for (int node = 0; node < nodes; node++) {
          List<Event> events = new ArrayList<>();
          while (events.size() < eventsAnEpoch) {
            int type = random.nextInt(100) == 0 ? RECALL : SALE;
            events.add(new Event(type, new long[] {random.nextLong()}, Event.NO_TEXTS));
          }
          cluster.save(node, Batch.sealed(epoch, events));
        }
        cluster.runFor(100);
      }
      storedInstances =
          IntStream.range(0, nodes)
              .map(node -> cluster.stores().of(node).rows(Table.INSTANCES))
              .sum();
    }

    @Override
    public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
      if (isCounting) {
        bytes += DATAGRAM_HEADER_BYTES + packet.length;
      }
      if (isCounting && from.participant() < nodes && to.participant() < nodes) {
        bytesBetweenNodes += DATAGRAM_HEADER_BYTES + packet.length;
        packetsBetweenNodes++;
      }
      arriveAfterMs.accept(10);
    }
  }
}
