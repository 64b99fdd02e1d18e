package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/** Two seconds of pings at one node and pongs at another, on machines of various sizes. */
class CapacityTest {
  private static final int EPOCHS = 20;
  private static final int PINGS_AN_EPOCH = 500;
  private static final long LOAD_ENDS_MS = 1_000 + EPOCHS * 100;
  private static final RuleSet RULES =
      Rules.compile(
          """
          event ping(id: int)
          event pong(id: int)
          rule answered on p: ping at a expect eventually[0,5] pong(id == p.id) at b
          """,
          new Topology(List.of("a", "b"), Map.of()));

  private record Outcome(List<Long> verdictTimesMs, long droppedPackets) {}

  @Test
  void oneCoreKeepsUpWithALightLoad() {
    assertThat(run(Capacity.ONE_CORE, false).verdictTimesMs()).last().matches(ms -> !isLate(ms));
  }

  @Test
  void aSlowProcessorMakesVerdictsLateAndLosesNone() {
    assertThat(run(Capacity.ONE_CORE.withCores(0.005), false).verdictTimesMs())
        .last()
        .matches(CapacityTest::isLate);
  }

  @Test
  void aMonitorThatTakesOverIsSlowOnlyAtFirst() {
    var capacity = new Capacity(30_000, 0, 0, 200, 8 << 20, 50_000_000);
    List<Long> warm = run(capacity, false, 0).verdictTimesMs();
    List<Long> cold = run(capacity, false, 1).verdictTimesMs();

    assertThat(cold.getFirst()).isGreaterThan(warm.getFirst() + 50);
    assertThat(cold.getLast()).isLessThan(warm.getLast() + 50);
  }

  @Test
  void aSlowLinkMakesVerdictsLateAndLosesNone() {
    assertThat(run(Capacity.ONE_CORE.withLinkMbits(0.05), false).verdictTimesMs())
        .last()
        .matches(CapacityTest::isLate);
  }

  @Test
  void aFullQueueLosesPacketsWhichAreSentAgain() {
    assertThat(run(new Capacity(0, 0, 0, 0.05, 1_000), false).droppedPackets()).isPositive();
  }

  @Test
  void aRunIsTheSameOnOneThreadAndOnMany() {
    Capacity slow = Capacity.ONE_CORE.withCores(0.01).withLinkMbits(0.1);

    assertThat(run(slow, true)).isEqualTo(run(slow, false));
  }

  private static boolean isLate(long timeMs) {
    return timeMs > LOAD_ENDS_MS + 500;
  }

  private static Outcome run(Capacity capacity, boolean parallel) {
    return run(capacity, parallel, 0);
  }

  private static Outcome run(Capacity capacity, boolean parallel, long ownersTerm) {
    var time = new VirtualTime();
    List<Long> verdictTimesMs = new ArrayList<>();
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                RULES, new Layout(List.of(0, 0), 1), Tuning.DEFAULT, 0, parallel),
            time,
            new Conditions() {
              @Override
              public Capacity capacityOf(Address seat) {
                return capacity;
              }
            },
            (_, _, _, _, _, _) -> verdictTimesMs.add(time.nowMs()));
    cluster.start();
    if (ownersTerm > 0) {
      cluster.lead(new Address(0, 0), ownersTerm);
    }
    cluster.runFor(1_000);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      cluster.runFor(100);
      cluster.save(0, batch(0, epoch));
      cluster.save(1, batch(1, epoch));
    }
    cluster.runFor(300_000);
    assertThat(verdictTimesMs.size()).isEqualTo(EPOCHS * PINGS_AN_EPOCH);
    return new Outcome(verdictTimesMs, cluster.leader(0).orElseThrow().droppedPackets());
  }

  private static Batch batch(int type, int epoch) {
    return Batch.sealed(
        epoch,
        IntStream.range(epoch * PINGS_AN_EPOCH, (epoch + 1) * PINGS_AN_EPOCH)
            .mapToObj(i -> new Event(type, new long[] {i * 0x9E3779B97F4A7C15L}, Event.NO_TEXTS))
            .toList());
  }
}
