package obligo.testbed.simulator;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import obligo.cli.backtest.Agenda;
import obligo.cli.backtest.Completion;
import obligo.cli.backtest.VirtualCluster;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.Instance;

/** One run of a scenario, from start-up until the monitors are at rest. */
final class Simulation {
  /** How long the monitors may take to finish, once the trace and the faults are over. */
  private static final long PATIENCE_MS = 300_000;

  private static final long LOOK_EVERY_MS = 1_000;

  /** Long enough for every straggling packet to arrive, and do its damage. */
  private static final long AFTERMATH_MS = 10_000;

  private static final int STACK_LINES = 12;

  /** What a run came to. The counts show that it did exercise something. */
  record Result(List<Violation> violations, long verdicts, long forgottenEpochs) {}

  private final Scenario scenario;
  private final RuleSet ruleSet;
  private final int traceEpochs;
  private final Agenda agenda = new Agenda();
  private final Network network;
  private final VirtualCluster cluster;
  private final List<Ledger> ledgers = new ArrayList<>();
  private final List<Audit.Logged> log = new ArrayList<>();

  private Simulation(Scenario scenario) {
    Scenario.Setup setup = scenario.setup();
    List<List<Batch>> batches = scenario.workload().batches();
    this.scenario = scenario;
    this.ruleSet = scenario.workload().compile();
    this.traceEpochs =
        (int) batches.stream().mapToLong(own -> own.getLast().next().epoch()).max().orElse(0);
    this.network = new Network(setup.sites(), scenario.weather(), new Dice(scenario.seed() + 2));
    this.cluster =
        new VirtualCluster(
            new VirtualCluster.Plan(
                ruleSet, setup.layout(), setup.tuning(), scenario.seed(), /* parallel= */ false),
            agenda,
            network,
            (rule, node, epoch, index, verdict, evidence) ->
                log.add(
                    new Audit.Logged(
                        new Instance(rule, node, epoch, index),
                        verdict,
                        evidence,
                        agenda.nowMs())));
    for (int node = 0; node < batches.size(); node++) {
      ledgers.add(new Ledger(node, batches.get(node), traceEpochs, agenda, cluster));
    }
  }

  static Result run(Scenario scenario) {
    return new Simulation(scenario).run();
  }

  /** What a run logs and when, unaudited. */
  static List<Audit.Logged> logOf(Scenario scenario) {
    var simulation = new Simulation(scenario);
    simulation.begin();
    simulation.runToRest();
    return simulation.log;
  }

  private Result run() {
    List<Violation> violations = new ArrayList<>();
    try {
      begin();
      violations.addAll(runToRest());
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      return new Result(List.of(new Violation(Invariant.NO_MONITOR_FAILS, told(e))), log.size(), 0);
    }
    violations.addAll(0, new Audit(scenario, ruleSet, ledgers).check(log));
    long forgotten =
        IntStream.range(0, ledgers.size()).mapToLong(node -> cluster.journal(node).first()).sum();
    return new Result(violations, log.size(), forgotten);
  }

  private void begin() {
    cluster.start();
    ledgers.forEach(Ledger::sendFromTheStart);
    scenario.faults().forEach(new Saboteur(scenario, agenda, cluster, network, ledgers)::plan);
  }

  private List<Violation> runToRest() {
    long traceOverMs = Scenario.START_MS + (long) traceEpochs * Scenario.EPOCH_MS;
    long faultsOverMs = scenario.faults().stream().mapToLong(Fault::overAtMs).max().orElse(0);
    cluster.runFor(Math.max(traceOverMs, faultsOverMs));
    var completion = new Completion(cluster);
    for (long waitedMs = 0; !completion.reached(); waitedMs += LOOK_EVERY_MS) {
      if (waitedMs >= PATIENCE_MS) {
        return List.of(new Violation(Invariant.MONITORS_COME_TO_REST, completion.whatIsLeft()));
      }
      cluster.runFor(LOOK_EVERY_MS);
    }
    int loggedAtRest = log.size();
    cluster.runFor(scenario.weather().stragglers() > 0 ? AFTERMATH_MS : LOOK_EVERY_MS);
    return log.size() == loggedAtRest
        ? List.of()
        : List.of(
            new Violation(
                Invariant.MONITORS_COME_TO_REST,
                "verdicts came after every monitor was done: " + log.get(loggedAtRest)));
  }

  private static String told(Throwable failure) {
    Throwable cause = failure.getCause() == null ? failure : failure.getCause();
    var text = new StringWriter();
    cause.printStackTrace(new PrintWriter(text));
    return failure.getMessage()
        + "\n"
        + text.toString().lines().skip(1).limit(STACK_LINES).collect(Collectors.joining("\n"));
  }
}
