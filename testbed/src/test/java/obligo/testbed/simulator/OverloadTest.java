package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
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

/** One monitor has more work than it can do. Node a has many pings, and node b has one an epoch. */
class OverloadTest {
  private static final int EPOCHS = 200;
  private static final int PINGS_AN_EPOCH = 200;
  private static final int START_MS = 1_000;
  private static final int A = 0;
  private static final int B = 1;
  private static final int HUB = 3;
  private static final RuleSet RULES =
      Rules.compile(
          """
          event ping(id: int)
          event pong(id: int)
          rule unanswered on p: ping at all expect not eventually[0,2] pong(id == p.id) at all
          """,
          new Topology(List.of("a", "b", "c"), Map.of()));

  private final long[] longestDelayMs = new long[2];
  private int verdicts;

  @Test
  void aNodeThatFallsBehindMakesOnlyItsOwnInstancesLate() {
    run(participant -> participant == A ? withMicrosAUnit(400) : Capacity.UNLIMITED);

    assertThat(longestDelayMs[A]).isGreaterThan(5_000);
    assertThat(longestDelayMs[B]).isLessThan(2_000);
  }

  @Test
  void aHubThatFallsBehindGivesItsOwnersNoMoreWork() {
    long usualWork = run(_ -> Capacity.UNLIMITED);
    long work =
        run(participant -> participant == HUB ? withMicrosAUnit(1_500) : Capacity.UNLIMITED);

    assertThat(longestDelayMs[A]).isGreaterThan(10_000);
    assertThat(work).isLessThan(usualWork + usualWork / 10);
  }

  private static Capacity withMicrosAUnit(int micros) {
    return new Capacity(micros * 1_000.0, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE);
  }

  /** Returns the work of node a. */
  private long run(IntFunction<Capacity> capacities) {
    verdicts = 0;
    var time = new VirtualTime();
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                RULES, new Layout(List.of(0, 0, 0), 1), Tuning.DEFAULT, 0, false),
            time,
            new Conditions() {
              @Override
              public Capacity capacityOf(Address replica) {
                return capacities.apply(replica.participant());
              }

              // The processors are very slow, so a step must take few events.
              @Override
              public Budget budget() {
                return new Budget(3L << 30, 10_000);
              }
            },
            (_, node, epoch, _, _, _) -> {
              verdicts++;
              long decidableMs = START_MS + (epoch + 3) * 100;
              longestDelayMs[node] = Math.max(longestDelayMs[node], time.nowMs() - decidableMs);
            });
    cluster.start();
    cluster.runFor(START_MS);
    for (int epoch = 0; epoch < EPOCHS + 2; epoch++) {
      cluster.runFor(100);
      cluster.save(A, pings(A, epoch, PINGS_AN_EPOCH));
      cluster.save(B, pings(B, epoch, 1));
      cluster.save(2, pings(2, epoch, 0));
    }
    cluster.runFor(300_000);
    assertThat(verdicts).isEqualTo(EPOCHS * (PINGS_AN_EPOCH + 1));
    return cluster.leader(A).orElseThrow().monitor().workDone();
  }

  private static Batch pings(int node, int epoch, int count) {
    long first = (2L * epoch + node) * PINGS_AN_EPOCH;
    return Batch.sealed(
        epoch,
        LongStream.range(first, first + (epoch < EPOCHS ? count : 0))
            .mapToObj(id -> new Event(0, new long[] {id}, Event.NO_TEXTS))
            .toList());
  }
}
