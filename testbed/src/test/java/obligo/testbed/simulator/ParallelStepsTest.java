package obligo.testbed.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.backtest.Conditions;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.backtest.VirtualWorkers;
import obligo.engine.Tuning;
import obligo.engine.parallel.Workers;
import obligo.language.RuleSet;
import obligo.language.Rules;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.model.Topology;
import obligo.model.Verdict;
import obligo.node.host.WorkerThreads;
import obligo.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Longer campaigns are {@code ./obligo simulate --seed 10000000000 --seeds K}. */
class ParallelStepsTest {
  private static final int SEEDS = 2;
  private static final int EPOCHS = 12;

  /** So many events of an epoch fill several slabs. */
  private static final int BUSY = 12_000;

  private static final Workers VIRTUAL = new VirtualWorkers(4, Workers.USUAL_LEAST_WORK);
  private static final RuleSet RULES =
      Rules.compile(
          """
          event ping(id: int)
          rule at_b on p: ping at a expect eventually[0,5] ping(id == p.id) at b
          rule at_c on p: ping at a expect eventually[0,5] ping(id == p.id) at c
          rule at_a on p: ping at b expect eventually[0,5] ping(id == p.id) at a
          """,
          new Topology(List.of("a", "b", "c"), Map.of()));

  private static final RuleSet OF_ITS_OWN_NODE =
      Rules.compile(
          """
          event ping(id: int)
          rule alone on p: ping at a expect not eventually[1,50] ping(id == p.id) at a
          """,
          RULES.topology());

  /** Real threads, which count how often they are given tasks. */
  private record Threads(WorkerThreads pool, int leastWork, AtomicInteger calls)
      implements Workers {
    Threads(int leastWork) {
      this(new WorkerThreads(4), leastWork, new AtomicInteger());
    }

    @Override
    public int count() {
      return pool.count();
    }

    @Override
    public void runAll(List<Runnable> tasks) {
      calls.incrementAndGet();
      pool.runAll(tasks);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"HEALTHY", "SIEGE", "DECLARING", "HARSH_CHANGING", "LOSSES", "SITES"})
  void everyPromiseIsKept(Mode mode) {
    List<Campaign.Failure> failures = new ArrayList<>();
    var campaign = new Campaign(Optional.of(mode), failures::add);
    campaign.run(Network.FIRST_SEED_WITH_WORKERS, SEEDS);
    assertThat(failures).isEmpty();
    assertThat(campaign.verdicts()).isPositive();
  }

  /** A task that read what another writes would see it at one time here, and at another there. */
  @ParameterizedTest
  @EnumSource(names = {"DECLARING", "HARSH_CHANGING", "SITES", "LANES"})
  void underFaultsAndChangesOfRulesThreadsLogTheSameAtTheSameTimes(Mode mode) {
    var threads = new Threads(0);
    for (int i = 0; i < Integer.getInteger("parallel.seeds", 1); i++) {
      var scenario = Scenario.of(Network.FIRST_SEED_WITH_WORKERS + i, mode);
      assertThat(logOf(scenario, threads))
          .as("seed %d", scenario.trouble().seed())
          .isEqualTo(logOf(scenario, new VirtualWorkers(4, 0)));
    }
    assertThat(threads.calls()).hasPositiveValue();
  }

  @Test
  void aBusyNodeCatchesUpSoonerWithWorkersAndJustTheSameOnThreads() {
    var threads = new Threads(Workers.USUAL_LEAST_WORK);
    List<Long> alone = verdictTimesMs(BUSY, Workers.NONE);
    List<Long> helped = verdictTimesMs(BUSY, VIRTUAL);

    assertThat(helped.getLast()).isLessThan(alone.getLast() * 9 / 10);
    assertThat(verdictTimesMs(BUSY, threads)).isEqualTo(helped);
    assertThat(threads.calls()).hasPositiveValue();
  }

  /** Those are questions about the distant past, which have a queue of their own. */
  @Test
  void aLateOwnerWorksBesideWhatItAsksOfItsOwnNode() {
    List<Long> alone = backlogTimesMs(Workers.NONE);
    List<Long> helped = backlogTimesMs(VIRTUAL);

    assertThat(helped.getLast()).isLessThan(alone.getLast() * 4 / 5);
    assertThat(backlogTimesMs(new Threads(Workers.USUAL_LEAST_WORK))).isEqualTo(helped);
  }

  @Test
  void aQuietNodeWakesNoWorker() {
    var threads = new Threads(Workers.USUAL_LEAST_WORK);
    assertThat(verdictTimesMs(500, threads)).isEqualTo(verdictTimesMs(500, Workers.NONE));
    assertThat(threads.calls()).hasValue(0);
  }

  private static List<Audit.Logged> logOf(Scenario scenario, Workers workers) {
    List<Audit.Logged> logged = new ArrayList<>();
    var run =
        new Run(scenario.workload().compile(), scenario.workload().batches(), scenario.trouble());
    run.with(workers);
    Run.Result result =
        run.changing(scenario.changes())
            .run(
                (log, _, _) -> {
                  logged.addAll(log);
                  return List.of();
                });
    assertThat(result.violations()).isEmpty();
    return logged;
  }

  /** From the first epoch on. Every instance must be met. */
  private static List<Long> verdictTimesMs(int eventsAnEpoch, Workers workers) {
    List<Long> timesMs = new ArrayList<>();
    VirtualCluster cluster = start(RULES, workers, timesMs);
    for (int epoch = 0; epoch < EPOCHS; epoch++) {
      for (int node = 0; node < 3; node++) {
        cluster.save(node, pings(epoch, eventsAnEpoch));
      }
      cluster.runFor(100);
    }
    cluster.runFor(30_000);
    assertThat(timesMs.size()).isEqualTo(3 * EPOCHS * eventsAnEpoch);
    return timesMs;
  }

  /** The same for a node whose epochs all come at once. */
  private static List<Long> backlogTimesMs(Workers workers) {
    List<Long> timesMs = new ArrayList<>();
    VirtualCluster cluster = start(OF_ITS_OWN_NODE, workers, timesMs);
    for (int epoch = 0; epoch < 400; epoch++) {
      cluster.save(0, pings(epoch, epoch < 250 ? 2_000 : 0));
    }
    cluster.runFor(60_000);
    assertThat(timesMs.size()).isEqualTo(250 * 2_000);
    return timesMs;
  }

  private static Batch pings(int epoch, int count) {
    return Batch.sealed(
        epoch,
        IntStream.range(epoch * count, (epoch + 1) * count)
            .mapToObj(i -> new Event(0, new long[] {i * 0x9E3779B97F4A7C15L}, Event.NO_TEXTS))
            .toList());
  }

  private static VirtualCluster start(RuleSet rules, Workers workers, List<Long> timesMs) {
    var time = new VirtualTime();
    var cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                rules, new Layout(List.of(0, 0, 0), 1), Tuning.DEFAULT, 0, /* parallel= */ false),
            time,
            new Conditions() {
              @Override
              public Capacity capacityOf(Address seat) {
                return new Capacity(seat.participant() == 0 ? 2_000 : 0, 0, 0, 1_000, 8 << 20);
              }

              @Override
              public Workers workersOf(Address seat) {
                return workers;
              }
            },
            (_, _, _, _, verdict, _) -> {
              assertThat(verdict).isEqualTo(Verdict.MET);
              timesMs.add(time.nowMs() - 1_000);
            });
    cluster.start();
    cluster.runFor(1_000);
    return cluster;
  }
}
