package obligo.testbed.simulator;

import static obligo.testbed.simulator.Ledger.EPOCH_MS;
import static obligo.testbed.simulator.Ledger.START_MS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.backtest.Budget;
import obligo.backtest.Capacity;
import obligo.backtest.Completion;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.cli.traffic.Sites;
import obligo.engine.Tuning;
import obligo.model.Batch;
import obligo.model.Layout;
import obligo.model.Position;
import obligo.model.Verdict;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.IndexedOracle;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Oracle;
import obligo.transport.Address;

/**
 * Looks for a cycle of waiting. Heaps are too small for a {@link CrampedCase}, its ledgers are
 * refused by the code that a process uses, and they send the same batch until it is saved. Ledgers
 * pause and monitors restart, but no node closes, since a close would end whatever is stuck.
 */
final class CrampedRun {
  /** For so long it may go without one more epoch saved or one more verdict. */
  private static final long PATIENCE_MS = 30_000;

  private static final int SEND_EVERY_MS = 20;

  private final Dice dice;
  private final CrampedCase workload;
  private final VirtualTime time = new VirtualTime();
  private final VirtualCluster cluster;
  private final Budget budget;
  private final Gates gates = new Gates(time);
  private final long[] pausedUntilMs;
  private final List<Function<Instance, Optional<Oracle.Ruling>>> judges;
  private final Set<Instance> decided = new HashSet<>();
  private final List<Violation> violations = new ArrayList<>();
  private long progressedAtMs = START_MS;
  private long term;

  CrampedRun(long seed) {
    dice = new Dice(seed);
    workload = CrampedCase.of(dice);
    int nodes = workload.batches().size();
    int partitions = dice.between(1, 2);
    var layout =
        new Layout(
            IntStream.range(0, nodes).mapToObj(node -> node % partitions).toList(), partitions);
    var sites =
        new Sites(Stream.generate(() -> dice.below(3)).limit(layout.participants()).toList());
    budget = Budget.forHeap(dice.oneOf(100_000, 1_000_000, 4_000_000));
    cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                workload.rules(), layout, Tuning.DEFAULT, seed, /* parallel= */ false),
            time,
            new Network(sites, Weather.CALM, budget, Capacity.UNLIMITED, dice)
                .with(Network.workersFor(seed)),
            (rule, node, epoch, index, verdict, _) ->
                audit(new Instance(rule, node, epoch, index), verdict));

    pausedUntilMs = new long[nodes];
    var oracle =
        new IndexedOracle(
            workload.rules(), workload.batches().stream().map(List::iterator).toList());
    judges = IntStream.range(0, workload.rules().rules().size()).mapToObj(oracle::judgeOf).toList();
  }

  Run.Result run() {
    int faults = dice.oneOf(0, 1, 4);
    for (int left = faults; left > 0; left--) {
      time.at(START_MS + dice.below(workload.epochs() * EPOCH_MS), this::strike);
    }
    try {
      cluster.start();
      runToTheEnd();
    } catch (RuntimeException | AssertionError e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      violations.add(Run.failure(String.valueOf(e.getMessage()), cause.getStackTrace()));
    }
    return new Run.Result(violations, faults, decided.size(), 0, 0);
  }

  private void runToTheEnd() {
    long instances = workload.instances();
    while (violations.isEmpty() && (decided.size() < instances || !unsent().isEmpty())) {
      cluster.runFor(SEND_EVERY_MS);
      unsent().forEach(this::send);
      if (time.nowMs() > progressedAtMs + PATIENCE_MS) {
        report(
            Invariant.FULL_HEAPS_COST_ONLY_TIME,
            "nothing has moved since %d ms, with %d of %d verdicts, and epochs unsent at %s%n%s%n%s"
                .formatted(
                    progressedAtMs,
                    decided.size(),
                    instances,
                    unsent(),
                    new Completion(cluster).whatIsLeft(),
                    workload.rules().sources().getFirst().text()));
      }
    }
  }

  /** The nodes whose ledgers have more to send. */
  private List<Integer> unsent() {
    return IntStream.range(0, pausedUntilMs.length)
        .filter(node -> cluster.journal(node).position().epoch() < workload.epochs())
        .boxed()
        .toList();
  }

  private void send(int node) {
    Position saved = cluster.journal(node).position();
    if (time.nowMs() >= Math.max(pausedUntilMs[node], Ledger.endMs(saved.epoch()))) {
      Batch batch = workload.batches().get(node).get((int) saved.epoch());
      if (gates.admit(cluster, node, budget, batch)) {
        cluster.save(node, batch);
        progressedAtMs = time.nowMs();
      }
    }
  }

  private void strike() {
    Layout layout = cluster.plan().layout();
    if (dice.chance(0.5)) {
      pausedUntilMs[dice.below(layout.nodes())] = time.nowMs() + dice.oneOf(500, 4_000, 15_000);
    } else {
      cluster.lead(new Address(dice.below(layout.participants()), 0), ++term);
    }
  }

  private void audit(Instance instance, Verdict verdict) {
    if (instance.epoch() >= workload.busyEpochs()) {
      return;
    }
    progressedAtMs = time.nowMs();
    if (!decided.add(instance)) {
      report(Invariant.EXACTLY_ONE_VERDICT, instance + " has two");
    } else if (judges
        .get(instance.rule())
        .apply(instance)
        .filter(right -> right.verdict() == verdict)
        .isEmpty()) {
      report(Invariant.VERDICTS_ARE_RIGHT, instance + " is " + verdict);
    }
  }

  private void report(Invariant invariant, String what) {
    violations.add(new Violation(invariant, what));
  }
}
