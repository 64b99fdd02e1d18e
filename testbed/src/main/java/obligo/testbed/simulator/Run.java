package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.backtest.Capacity;
import obligo.backtest.Completion;
import obligo.backtest.VirtualCluster;
import obligo.backtest.VirtualTime;
import obligo.engine.parallel.Workers;
import obligo.engine.paths.WorkPath;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Trace;
import org.jspecify.annotations.Nullable;

/**
 * Takes a cluster through a trace and its trouble, from start-up until the monitors are at rest.
 */
final class Run {
  private static final long LOOK_EVERY_MS = 1_000;

  /** Long enough for every straggling packet to arrive, and do its damage. */
  private static final long AFTERMATH_MS = 10_000;

  private static final int STACK_LINES = 12;

  /** A unit of work takes a nanosecond, which is no time until a {@link Skew} multiplies it. */
  private static final Capacity METERED =
      new Capacity(1, 0, 0, Double.POSITIVE_INFINITY, Long.MAX_VALUE);

  /** What a run came to. The counts show that it did exercise something. */
  record Result(
      List<Violation> violations,
      int faults,
      long verdicts,
      long forgottenEpochs,
      long changes,
      Set<WorkPath> paths) {
    Result(
        List<Violation> violations, int faults, long verdicts, long forgottenEpochs, long changes) {
      this(violations, faults, verdicts, forgottenEpochs, changes, Set.of());
    }
  }

  private final Trouble trouble;
  private final int traceEpochs;
  private final VirtualTime time = new VirtualTime();
  private final Network network;
  private final VirtualCluster cluster;
  private final Operators operators;
  private final List<Ledger> ledgers = new ArrayList<>();
  private final List<Audit.Logged> log = new ArrayList<>();
  private @Nullable IdleCheck idleCheck;
  private Patience patience;
  private Consumer<VirtualCluster> start = VirtualCluster::start;

  Run(RuleSet rules, List<List<Batch>> batches, Trouble trouble) {
    this(rules, batches, trouble, EpochOffset.NONE);
  }

  /** Only the cluster begins later: the batches and the audited log count epochs from 0. */
  Run(RuleSet rules, List<List<Batch>> batches, Trouble trouble, EpochOffset offset) {
    Trouble.Setup setup = trouble.setup();
    this.trouble = trouble;
    this.patience = Patience.of(trouble);
    this.traceEpochs =
        (int) batches.stream().mapToLong(own -> own.getLast().next().epoch()).max().orElse(0);
    this.network =
        new Network(
            setup.sites(),
            trouble.weather(),
            setup.budget(),
            trouble.weather().skew().isNone() ? Capacity.UNLIMITED : METERED,
            new Dice(trouble.seed() + 2));
    network.varyTheStores(new Dice(~trouble.seed()));
    with(Network.workersFor(trouble.seed()));
    trouble.thresholds().ifPresent(given -> network.use(given, trouble.seed()));
    network.watchForRelays(setup.layout());
    this.cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                rules, setup.layout(), setup.tuning(), trouble.seed(), /* parallel= */ false),
            offset,
            time,
            network,
            (rule, node, epoch, index, verdict, evidence) ->
                log.add(
                    new Audit.Logged(
                        new Instance(rule, node, offset.internal(epoch), index),
                        verdict,
                        evidence,
                        time.nowMs())));
    if (!setup.replicated()) {
      cluster.useLocalJournals();
    }
    this.operators = new Operators(time, cluster);
    for (int node = 0; node < batches.size(); node++) {
      int phaseMs = trouble.weather().skew().phaseMs(node);
      ledgers.add(new Ledger(node, batches.get(node), traceEpochs, phaseMs, time, cluster));
    }
  }

  /** Finds what is amiss in the log of a run in which no monitor failed. */
  @FunctionalInterface
  interface Auditor {
    List<Violation> check(List<Audit.Logged> log, List<Ledger> ledgers, Rulebook rulebook);
  }

  Run changing(List<Operators.Change> changes) {
    changes.forEach(operators::plan);
    return this;
  }

  Run with(Patience other) {
    patience = other;
    return this;
  }

  void with(Workers ofEachNode) {
    var _ = network.with(ofEachNode);
  }

  /** In place of an empty cluster's start. It must give every participant a leader. */
  Run startingWith(Consumer<VirtualCluster> other) {
    start = other;
    return this;
  }

  void varyTheLanes() {
    network.varyTheLanes(trouble.seed());
  }

  /** Adds an {@link IdleCheck}, for a run whose rules do not change. */
  void checkIdleness(Trace trace) {
    idleCheck = new IdleCheck(time, cluster, ledgers, trace);
  }

  /** A session begins afresh after a malformed message, which would hide the defect behind it. */
  private void watchForRefusals(List<Violation> violations) {
    for (int participant = 0; participant < cluster.plan().layout().participants(); participant++) {
      var refused = cluster.leader(participant).map(each -> each.monitor().spoiled());
      if (refused.isPresent() && !refused.get().isEmpty()) {
        violations.add(
            new Violation(
                Invariant.NO_MONITOR_FAILS,
                cluster.nameOf(participant) + " refused a message: " + refused.get()));
        return;
      }
    }
    time.after(500, () -> watchForRefusals(violations));
  }

  Result run(Auditor auditor) {
    List<Violation> violations = new ArrayList<>();
    try {
      start.accept(cluster);
      ledgers.forEach(Ledger::sendFromTheStart);
      trouble.faults().forEach(new Saboteur(trouble, time, cluster, network, ledgers)::plan);
      if (trouble.faults().stream().noneMatch(fault -> fault.kind() instanceof Fault.Garble)) {
        watchForRefusals(violations);
      }
      violations.addAll(runToRest());
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      return resultOf(List.of(failure(String.valueOf(e.getMessage()), cause.getStackTrace())));
    }
    violations.addAll(0, auditor.check(log, ledgers, cluster.rulebook(0)));
    violations.addAll(network.lateMatches());
    violations.addAll(idleCheck == null ? List.of() : idleCheck.violations());
    violations.addAll(operators.check());
    return resultOf(violations);
  }

  static Violation failure(String what, StackTraceElement[] where) {
    return new Violation(
        Invariant.NO_MONITOR_FAILS,
        Arrays.stream(where)
            .limit(STACK_LINES)
            .map(frame -> "\n\tat " + frame)
            .collect(Collectors.joining("", what, "")));
  }

  private Result resultOf(List<Violation> violations) {
    long forgotten =
        IntStream.range(0, ledgers.size())
            .mapToLong(node -> cluster.offset().internal(cluster.journal(node).first()))
            .sum();
    long changes =
        cluster.rulebook(0).versions().stream()
            .skip(1)
            .filter(version -> version.start() < traceEpochs)
            .count();
    return new Result(
        violations, trouble.faults().size(), log.size(), forgotten, changes, network.pathsTaken());
  }

  private List<Violation> runToRest() {
    long traceOverMs = Ledger.START_MS + (long) traceEpochs * Ledger.EPOCH_MS;
    long faultsOverMs = trouble.faults().stream().mapToLong(Fault::overAtMs).max().orElse(0);
    cluster.runFor(Math.max(traceOverMs, faultsOverMs));
    if (idleCheck != null) {
      idleCheck.awaitVerdicts(log, patience.limitMs());
    }
    var completion = new Completion(cluster);
    for (long waitedMs = 0;
        !completion.reached() || !operators.atRest();
        waitedMs += LOOK_EVERY_MS) {
      if (patience.isOver(waitedMs, time.nowMs() - (log.isEmpty() ? 0 : log.getLast().atMs()))) {
        return List.of(new Violation(Invariant.MONITORS_COME_TO_REST, completion.whatIsLeft()));
      }
      cluster.runFor(LOOK_EVERY_MS);
    }
    int loggedAtRest = log.size();
    cluster.runFor(trouble.weather().stragglers() > 0 ? AFTERMATH_MS : LOOK_EVERY_MS);
    return log.size() == loggedAtRest
        ? List.of()
        : List.of(
            new Violation(
                Invariant.MONITORS_COME_TO_REST,
                "verdicts came after every monitor was done: " + log.get(loggedAtRest)));
  }
}
