package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.Tuning;
import obligo.golden.TakesMinutes;
import obligo.language.Amendment;
import obligo.language.RuleFile;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;

/**
 * The cases of bugs about work or disk that never ends, as they were reported. Those that take half
 * a minute need {@code -Dlong=true}.
 */
class ReportedCostsTest {
  /** H1. Rates, processors and budgets are a 120th of the usual. */
  @Test
  @TakesMinutes
  void hubsThatWerePausedForAMinuteCatchUp() {
    int nodes = 48;
    int sales = 6;
    int back = 800;
    RuleSet rules =
        Rules.compile(
            """
            event sale(id: int)
            event recall(id: int)
            rule not_recalled on s: sale at all expect always[0,5] not recall(id == s.id) at all
            """,
            new Topology(
                IntStream.range(0, nodes).mapToObj("n%02d"::formatted).toList(), Map.of()));
    var layout = new Layout(IntStream.range(0, nodes).mapToObj(node -> node % 2).toList(), 2);
    var slow =
        new Conditions() {
          @Override
          public Capacity capacityOf(Address seat) {
            return new Capacity(1_500.0 * 120, 30_000, 100, 200, 8 << 20);
          }

          @Override
          public Budget budget() {
            return new Budget(3L << 30, 1_000_000 / 120);
          }

          @Override
          public void carry(Address from, Address to, byte[] packet, LongConsumer arriveAfterMs) {
            arriveAfterMs.accept(1);
          }
        };
    int[] verdicts = new int[back + 1_500];
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(rules, layout, Tuning.DEFAULT, 0, false),
            new VirtualTime(),
            slow,
            (_, _, epoch, _, _, _) -> verdicts[(int) epoch]++);
    start(cluster);

    int oldest = 0;
    boolean isOnTime = false;
    for (int epoch = 0; epoch < verdicts.length && !isOnTime; epoch++) {
      cluster.runFor(100);
      for (int hub = nodes; epoch == 200 && hub < layout.participants(); hub++) {
        cluster.leader(hub).orElseThrow().pause(60_000);
      }
      for (int node = 0; node < nodes; node++) {
        long first = ((long) epoch * nodes + node) * sales;
        cluster.save(node, Batch.sealed(epoch, events(0, first, sales)));
      }
      while (verdicts[oldest] == nodes * sales) {
        oldest++;
      }
      isOnTime = epoch > back && epoch - oldest < 20;
    }

    assertThat(isOnTime).as("epoch %d is open 150 s after the pause", oldest).isTrue();
  }

  /** H19. From second 10 the shop asks a busy node about a type that nobody has asked about. */
  @Test
  void oneNewQuestionDoesNotOverloadABusyNode() {
    assertThat(askABusyNode(1_500 / 0.24, 700).lateEpochs()).isLessThanOrEqualTo(50);
  }

  /** At the price that makes the node 88% busy beforehand. */
  @Test
  void norDoesItIfTheNodeIsNearlyFull() {
    double nanosAUnit = 0.88 * 10e9 / askABusyNode(0, 100).work();

    assertThat(askABusyNode(nanosAUnit, 700).lateEpochs()).isLessThanOrEqualTo(50);
  }

  /** The busy node's work, and the age of the newest verdict of the later of the two owners. */
  private record Outcome(double work, long lateEpochs) {}

  private static Outcome askABusyNode(double nanosAUnit, int epochs) {
    int sales = 5_000;
    RuleSet rules =
        Rules.compile(
            """
            event sale(id: int)
            event paid(id: int)
            event order(id: int)
            event shipped(id: int)
            rule is_paid on s: sale at busy expect eventually[0,5] paid(id == s.id) at bank
            rule is_shipped on o: order at shop expect eventually[0,2] shipped(id == o.id) at busy
            """,
            new Topology(List.of("busy", "shop", "bank"), Map.of()));
    var oneIsBusy =
        new Conditions() {
          @Override
          public Capacity capacityOf(Address seat) {
            return seat.participant() == 0
                ? new Capacity(nanosAUnit, 30_000, 100, 200, 8 << 20)
                : Capacity.UNLIMITED;
          }
        };
    long[] newest = {-1, -1};
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                rules, new Layout(List.of(0, 0, 0), 1), Tuning.DEFAULT, 0, false),
            new VirtualTime(),
            oneIsBusy,
            (_, node, epoch, _, _, _) -> newest[node] = Math.max(newest[node], epoch));
    start(cluster);

    for (long epoch = 0; epoch < epochs; epoch++) {
      cluster.runFor(100);
      List<Event> ofTheBusy = new ArrayList<>(events(3, epoch, 1));
      ofTheBusy.addAll(events(0, epoch * sales, sales));
      cluster.save(0, Batch.sealed(epoch, ofTheBusy));
      cluster.save(2, Batch.sealed(epoch, events(1, epoch * sales, sales)));
      cluster.save(1, Batch.sealed(epoch, events(2, epoch, epoch >= 100 ? 1 : 0)));
    }

    return new Outcome(
        (double) cluster.leader(0).orElseThrow().monitor().workDone(),
        epochs - 1L - Math.min(newest[0], newest[1]));
  }

  /** P4. The look-back of 30 days is removed at epoch 100, and the nodes restart at 3,000. */
  @Test
  void removingARuleFreesTheJournals() {
    String kept =
        """
        event hold(id: int)
        event capture(id: int)
        rule settled on h: hold at a expect eventually[0,30] capture(id == h.id) at b
        """;
    String removed = "rule held on c: capture at b expect once[0,25920000] hold(id == c.id) at a";
    var topology = new Topology(List.of("a", "b"), Map.of());
    RuleSet rules = Rules.compile(kept + removed, topology);
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(rules, new Layout(List.of(0, 0), 1), Tuning.DEFAULT, 1, false),
            new VirtualTime(),
            Conditions.IDEAL,
            (_, _, _, _, _, _) -> {});
    start(cluster);

    for (int epoch = 0; epoch < 6_000; epoch++) {
      if (epoch == 100) {
        var base = cluster.rulebook(0).versions().getLast();
        var change = Amendment.of(rules, List.of(new RuleFile("rules.obl", kept)), topology);
        cluster.amend(cluster.proposal(base, change), _ -> {});
      }
      for (int node = 0; node < 2; node++) {
        if (epoch == 3_000) {
          cluster.lead(new Address(node, 0), 1);
        }
        cluster.save(node, Batch.sealed(epoch, List.of()));
      }
      cluster.runFor(100);
    }

    assertThat(cluster.rulebook(0).version()).isEqualTo(2);
    assertThat(cluster.journal(0).first()).isGreaterThanOrEqualTo(4_000);
  }

  private static void start(VirtualCluster cluster) {
    cluster.start();
    cluster.runFor(1_000);
  }

  private static List<Event> events(int type, long firstId, int count) {
    return LongStream.range(firstId, firstId + count)
        .mapToObj(id -> new Event(type, new long[] {id}, Event.NO_TEXTS))
        .toList();
  }
}
