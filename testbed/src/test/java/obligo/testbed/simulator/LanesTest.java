package obligo.testbed.simulator;

import static obligo.testbed.simulator.SmallCluster.ACK;
import static obligo.testbed.simulator.SmallCluster.REQ;
import static obligo.testbed.simulator.SmallCluster.events;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualMonitor;
import obligo.backtest.VirtualTime;
import obligo.engine.LaneHost;
import obligo.engine.Tuning;
import obligo.golden.KnownBug;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** Two owners search a group of six, through two hubs whose threads are too slow for that. */
class LanesTest {
  private static final int NODES = 8;
  private static final int OWNERS = 2;
  private static final int ASKS = 150;
  private static final Layout LAYOUT = new Layout(List.of(0, 1, 0, 1, 0, 1, 0, 1), 2);
  private static final List<String> NAMES =
      IntStream.range(0, NODES).mapToObj(i -> "n" + i).toList();
  private static final String RULES =
      """
      event req(k: int, n: int) event ack(k: int, n: int)
      rule r on r: req at all expect count[-1,0](ack(k == r.k) at others) == 1
      """;

  private record Logged(long epoch, Verdict verdict, long atMs) {}

  private final VirtualTime time = new VirtualTime();
  private final List<Logged> log = new ArrayList<>();
  private final VirtualCluster cluster =
      new VirtualCluster(
          new VirtualCluster.Plan(
              Rules.compile(
                  RULES, new Topology(NAMES, Map.of("others", NAMES.subList(OWNERS, NODES)))),
              LAYOUT,
              Tuning.DEFAULT,
              0,
              false),
          time,
          new SlowHubs(),
          (_, _, epoch, _, verdict, _) -> log.add(new Logged(epoch, verdict, time.nowMs())));
  private int lanesSet = LaneHost.AS_NEEDED;
  private Capacity capacity = new Capacity(600_000, 0, 0, 200, 8 << 20);
  private int epoch;
  private boolean isLinkLost;

  LanesTest() {
    cluster.start();
    cluster.runFor(1_000);
  }

  @Test
  void oneThreadFallsBehind() {
    lanesSet = 0;
    run(100);

    assertThat(log.size()).isLessThan(80 * OWNERS * ASKS);
    assertThat(threadsOf(0)).hasSize(1);
  }

  @Test
  void hubsTakeTheLanesThatKeepThemOnTime() {
    run(500);

    assertOnTimeFrom(450);
  }

  @Test
  @KnownBug(value = "lanes-anew", fails = "the hub's threads")
  void andKeepThemThroughARestartOfTheCluster() {
    run(200);
    int threads = threadsOf(0).size();
    assertThat(threads).isGreaterThan(1);

    for (int participant = 0; participant < LAYOUT.participants(); participant++) {
      cluster.leader(participant).orElseThrow().stop();
    }
    for (int participant = 0; participant < LAYOUT.participants(); participant++) {
      cluster.lead(new Address(participant, 0), 1);
    }
    run(10);

    assertThat(threadsOf(0).size()).as("the hub's threads").isGreaterThan(1);
  }

  @Test
  void lanesAreReplacedWithTheirHub() {
    lanesSet = 4;
    run(100);
    VirtualMonitor lost = cluster.leader(LAYOUT.hub(0)).orElseThrow();
    lost.stop();
    run(10);
    cluster.partitionOf(LAYOUT.hub(0)).endTerm(0);
    cluster.lead(new Address(LAYOUT.hub(0), 1), 1);
    run(100);

    assertOnTimeFrom(170);
  }

  /** More routers would each have all the packets, so these are divided by node. */
  @Test
  void aLanesThreadsShareItsPackets() {
    capacity = new Capacity(0, 1_000, 0, 200, 8 << 20);
    cluster.partitionOf(LAYOUT.hub(0)).endTerm(0);
    cluster.lead(new Address(LAYOUT.hub(0), 1), 1);
    lanesSet = 1;
    run(50);

    List<Long> nanos = threadsOf(0).stream().skip(1).map(VirtualMonitor::chargedNanos).toList();
    assertThat(nanos).hasSize(3).first().isEqualTo(0L);
    assertThat(nanos.get(1)).isPositive().isCloseTo(nanos.get(2), withinPercentage(25));
  }

  /** A lane has nothing to say to a member that only feeds it, so it must hear of its lease. */
  @Test
  void aLaneNoticesThatAMemberHasRestarted() {
    lanesSet = 4;
    run(50);
    cluster.lead(new Address(NODES - 1, 1), 1);
    run(40);

    assertOnTimeFrom(57);
  }

  @Test
  void aLaneFindsItsWayRoundALostLink() {
    lanesSet = 4;
    run(50);
    isLinkLost = true;
    run(150);

    assertOnTimeFrom(170);
  }

  @Test
  void lanesThatAreNoLongerAskedComeToRest() {
    lanesSet = 4;
    run(50);
    List<VirtualMonitor> former = threadsOf(0).stream().skip(1).toList();
    lanesSet = 8;
    run(100);
    long work = former.stream().mapToLong(lane -> lane.monitor().workDone()).sum();
    run(20);

    assertThat(former.stream().mapToLong(lane -> lane.monitor().workDone()).sum()).isEqualTo(work);
    assertOnTimeFrom(20);
  }

  private List<VirtualMonitor> threadsOf(int partition) {
    return cluster.leader(LAYOUT.hub(partition)).orElseThrow().threads().toList();
  }

  private void run(int epochs) {
    for (int end = epoch + epochs; epoch < end; epoch++) {
      int members = NODES - OWNERS;
      long first = (long) epoch * OWNERS * ASKS;
      for (int node = 0; node < NODES; node++) {
        int own = node;
        cluster.save(
            node,
            Batch.sealed(
                epoch,
                node < OWNERS
                    ? events(REQ, ASKS, i -> first + i * OWNERS + own)
                    : events(
                        ACK, OWNERS * ASKS / members, i -> first + i * members + own - OWNERS)));
      }
      cluster.runFor(Ledger.EPOCH_MS);
    }
  }

  private void assertOnTimeFrom(long firstEpoch) {
    cluster.runFor(1_000);
    assertThat(log).hasSize(epoch * OWNERS * ASKS).allMatch(each -> each.verdict == Verdict.MET);
    assertThat(
            log.stream()
                .filter(each -> each.epoch >= firstEpoch)
                .mapToLong(each -> each.atMs - 1_000 - each.epoch * Ledger.EPOCH_MS)
                .max()
                .orElseThrow())
        .as("the longest delay")
        .isLessThan(500);
  }

  private final class SlowHubs implements Conditions {
    @Override
    public Capacity capacityOf(Address seat) {
      return LAYOUT.isHub(seat.participant()) ? capacity : Capacity.UNLIMITED;
    }

    @Override
    public long rowsALane() {
      return 1_000;
    }

    @Override
    public int lanesSet(Address hub, long nowMs) {
      return lanesSet;
    }

    @Override
    public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
      var ends = List.of(new Address(NODES - 2, 0), new Address(LAYOUT.hub(1), 0));
      if (!(isLinkLost && ends.contains(from) && ends.contains(to))) {
        arriveAfterMs.accept(2);
      }
    }
  }
}
