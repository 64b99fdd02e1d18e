package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import obligo.backtest.Budget;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.Position;
import obligo.testbed.bench.check.Scorecard;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Reign;
import obligo.testbed.oracle.Trace;
import obligo.testbed.workload.Meridian;
import obligo.testbed.workload.Sheet;
import obligo.testbed.workload.Sizing;
import obligo.testbed.workload.Variant;

/** Joins a workload, its trouble and the oracle that suits it into one audited {@link Run}. */
final class Simulation {
  private Simulation() {}

  static Run.Result run(long seed, Mode mode) {

    return switch (mode) {
      case LOADED -> runLoaded(seed);
      case HOSTILE -> new HostileRun(seed).run();
      case CRAMPED -> new CrampedRun(seed).run();
      default -> run(Scenario.of(seed, mode));
    };
  }

  /** Monitors with a tiny heap must keep going in any weather, and must be quick in a calm. */
  static Run.Result run(Scenario scenario) {
    Trouble trouble = scenario.trouble();
    long heapBytes = trouble.setup().budget().heapBytes();
    if (scenario.mode() != Mode.STARVED || heapBytes >= Budget.DEFAULT.heapBytes()) {
      return run(scenario, Patience.of(trouble));
    }
    Run.Result inCalm =
        run(scenario.with(trouble.with(Weather.CALM)), Patience.ONE_AT_A_TIME_IN_CALM);
    long events =
        scenario.workload().batches().stream()
            .flatMap(List::stream)
            .mapToLong(batch -> batch.events().size())
            .sum();
    return inCalm.violations().isEmpty()
        ? run(scenario, Patience.oneAtATime(events, heapBytes))
        : inCalm;
  }

  static Run.Result run(Scenario scenario, Patience patience) {
    if (scenario.mode() == Mode.LATE_START) {
      return ListedRun.startingLate(scenario);
    } else if (scenario.mode().losesJournals()) {
      return ListedRun.withLosses(scenario);
    }
    RuleSet rules = scenario.workload().compile();
    var run = new Run(rules, scenario.workload().batches(), scenario.trouble()).with(patience);

    if (scenario.mode() == Mode.LANES) {
      run.varyTheLanes();
    }
    if (scenario.mode().isSkewed()) {
      run.checkIdleness(new Trace(scenario.workload().batches()));
    }
    return run.changing(scenario.changes())
        .run(
            (log, ledgers, rulebook) ->
                rulebook.versions().stream()
                    .flatMap(
                        version ->
                            new Audit(scenario, new Reign(rulebook, version), ledgers)
                                .check(log).stream())
                    .sorted(Comparator.comparing(Violation::invariant))
                    .toList());
  }

  /** The naive oracle is too slow for so many events, so the workload's own is used. */
  private static Run.Result runLoaded(long seed) {
    Dice dice = new Dice(seed);

    var sizing =
        new Sizing(
            dice.oneOf(Variant.values()),
            dice.between(4, 12),
            dice.oneOf(4_000, 20_000, 60_000),
            dice.oneOf(50, 500),
            dice.between(4, 10),
            seed);
    var workload = new Meridian(sizing);
    var scorecard = new Scorecard(workload, 0, _ -> 0);
    IntStream.range(0, sizing.epochs()).forEach(scorecard::expectEpoch);
    List<List<Batch>> batches =
        IntStream.range(0, sizing.nodes())
            .mapToObj(node -> batchesOf(node, workload, scorecard))
            .toList();
    Trouble trouble = Trouble.of(seed, Mode.LOADED, sizing.nodes(), sizing.epochs());
    return new Run(workload.rules(), batches, trouble)
        .run((log, _, _) -> check(log, scorecard, sizing + "\n  " + trouble));
  }

  private static List<Batch> batchesOf(int node, Meridian workload, Scorecard scorecard) {
    var sheets = workload.ledger(node);
    List<Batch> batches = new ArrayList<>();
    while (batches.size() < workload.sizing().epochs()) {
      Sheet sheet = sheets.next();
      scorecard.expect(node, sheet);
      batches.add(sheet.batch());
    }
    batches.add(Batch.closing(new Position(batches.size(), 0)));
    return batches;
  }

  private static List<Violation> check(
      List<Audit.Logged> log, Scorecard scorecard, String setting) {
    for (Audit.Logged logged : log) {
      Instance at = logged.instance();
      scorecard.note(at.rule(), at.node(), at.epoch(), at.index(), logged.verdict(), 0);
    }
    scorecard.check();
    if (scorecard.wrong() == 0) {
      return List.of();
    }
    Invariant broken =
        scorecard.wrong() == scorecard.instances() - log.size()
            ? Invariant.NOTHING_SAVED_IS_DROPPED
            : Invariant.VERDICTS_ARE_RIGHT;
    return List.of(new Violation(broken, scorecard.verdicts() + "\n  " + setting));
  }
}
