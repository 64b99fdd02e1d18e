package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.language.RuleSet;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Verdict;
import obligo.testbed.oracle.Dice;
import obligo.testbed.oracle.Instance;
import obligo.testbed.oracle.Knowledge;
import obligo.testbed.oracle.Oracle;
import obligo.testbed.oracle.Trace;

/**
 * A run whose log is held against a list of verdicts, for the cases that an {@link Audit} cannot
 * judge. It checks that each comes once and is right, but not when it comes.
 */
public final class ListedRun {
  private final RuleSet rules;
  private final Map<Instance, Verdict> expected;

  /** These lose events for good, so any verdict may be undecided, and theirs may be missing. */
  private final Set<Integer> losers;

  private ListedRun(RuleSet rules, Map<Instance, Verdict> expected, Set<Integer> losers) {
    this.rules = rules;
    this.expected = expected;
    this.losers = losers;
  }

  /** Takes a trace, in which every node closes, through the harsh faults of a seed. */
  public static List<Violation> underFaults(
      long seed, RuleSet rules, List<List<Batch>> batches, Map<Instance, Verdict> expected) {
    int epochs = new Trace(batches).length();
    Trouble usual = Trouble.of(seed, Mode.HARSH, batches.size(), epochs);
    var run = new Run(rules, batches, HarshFaults.addTo(usual, epochs, /* losesForGood= */ false));
    return new ListedRun(rules, expected, Set.of()).audit(run).violations();
  }

  /** The oracle is given the time before the first epoch as a gap at every node. */
  static Run.Result startingLate(Scenario scenario) {
    RuleSet rules = scenario.workload().compile();
    List<List<Batch>> batches = scenario.workload().batches();
    long first = new Dice(scenario.trouble().seed() + 6).oneOf(3, 200);
    var offset = new EpochOffset(first, /* hasPast= */ true);
    var gap = new Batch(0, 0, List.of(), Batch.End.GAP, first - 1, false, false);
    List<List<Batch>> whole =
        batches.stream()
            .map(own -> own.stream().map(batch -> Ledger.moved(batch, offset)))
            .map(later -> Stream.concat(Stream.of(gap), later).toList())
            .toList();
    return new ListedRun(rules, verdicts(rules, batches, whole, offset), Set.of())
        .audit(new Run(rules, batches, scenario.trouble(), offset));
  }

  /** Met and broken must be true of the events that there were, lost or not. */
  static Run.Result withLosses(Scenario scenario) {
    RuleSet rules = scenario.workload().compile();
    List<List<Batch>> batches = scenario.workload().batches();
    Set<Integer> losers =
        scenario.trouble().faults().stream()
            .flatMap(
                fault ->
                    fault.kind() instanceof Fault.LossForGood(int node)
                        ? Stream.of(node)
                        : Stream.empty())
            .collect(Collectors.toSet());
    return new ListedRun(rules, verdicts(rules, batches, batches, EpochOffset.NONE), losers)
        .audit(new Run(rules, batches, scenario.trouble()));
  }

  /** The instances of one trace, with the verdicts that they have in another that is moved. */
  private static Map<Instance, Verdict> verdicts(
      RuleSet rules, List<List<Batch>> batches, List<List<Batch>> moved, EpochOffset offset) {
    var oracle = new Oracle(rules, new Trace(moved), Knowledge.BY_EPOCH);
    Map<Instance, Verdict> verdicts = new LinkedHashMap<>();
    for (Instance each : new Oracle(rules, new Trace(batches), Knowledge.BY_EPOCH).instances()) {
      var later =
          new Instance(each.rule(), each.node(), offset.external(each.epoch()), each.index());
      verdicts.put(each, oracle.rule(later).verdict());
    }
    return verdicts;
  }

  private Run.Result audit(Run run) {
    return run.run((log, _, _) -> check(log));
  }

  private List<Violation> check(List<Audit.Logged> log) {
    Map<Instance, Verdict> awaited = new LinkedHashMap<>(expected);
    List<Violation> violations = new ArrayList<>();
    for (Audit.Logged logged : log) {
      Verdict right = awaited.remove(logged.instance());
      boolean isExcused = !losers.isEmpty() && logged.verdict() == Verdict.UNDECIDED;
      if (right == null) {
        violations.add(violation(Invariant.EXACTLY_ONE_VERDICT, logged, "none was due"));
      } else if (right != logged.verdict() && !isExcused) {
        violations.add(violation(Invariant.VERDICTS_ARE_RIGHT, logged, "it is " + right));
      }
    }
    for (Instance lost : awaited.keySet()) {
      // A loser may have been the only node to end some epoch.
      if (lost.triggered() ? !losers.contains(lost.node()) : losers.isEmpty()) {
        violations.add(
            new Violation(
                Invariant.NOTHING_SAVED_IS_DROPPED, lost.describe(rules) + " has no verdict"));
      }
    }
    return violations;
  }

  private Violation violation(Invariant invariant, Audit.Logged logged, String truth) {
    return new Violation(
        invariant,
        "%s was logged %s at %d ms, but %s"
            .formatted(logged.instance().describe(rules), logged.verdict(), logged.atMs(), truth));
  }
}
