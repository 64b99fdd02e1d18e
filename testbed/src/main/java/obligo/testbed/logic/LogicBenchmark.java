package obligo.testbed.logic;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import obligo.formats.Vocabulary;
import obligo.language.RuleSet;
import obligo.language.TraceFiles;
import obligo.language.WorkloadFolder;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.planner.Lookup;
import obligo.planner.Need;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.planner.RulePlan;
import obligo.planner.Triggers;

/**
 * Takes a workload folder, and times planning it, finding what its events trigger, and forecasts.
 * Each forecast is for a rule drawn at random, with none to two matches for each of its lookups,
 * and its time includes putting those in.
 */
public final class LogicBenchmark {
  private static final int LAPS = 9;
  private static final int EVENTS_AT_ONCE = 500;
  private static final int FORECASTS = 200_000;
  private static final long EPOCH = 1_000;

  private LogicBenchmark() {}

  public static void main(String[] args) throws IOException {
    WorkloadFolder folder = WorkloadFolder.load(Path.of(args[0]));
    RuleSet rules = folder.ruleSet();
    long start = System.nanoTime();
    Plan plan = Plan.of(rules);
    System.out.printf(
        "first plan: %d ms; %d queries, %d indexes%n",
        (System.nanoTime() - start) / 1_000_000, plan.queries().size(), plan.indexes().size());
    time("rule planned", rules.rules().size(), () -> Plan.of(rules).queries().size());
    time("rule planned with parts", rules.rules().size(), () -> Plan.of(rules).queries().size());
    timeTriggers(folder, plan);
    timeForecasts("flat forecast", plan.rules().stream().filter(LogicBenchmark::isFlat).toList());
    timeForecasts("other forecast", plan.rules().stream().filter(rule -> !isFlat(rule)).toList());
  }

  private static boolean isFlat(RulePlan rule) {
    return rule.lookups().stream()
        .allMatch(lookup -> lookup.need() == Need.ANY || lookup.need() == Need.COUNTS);
  }

  private static void timeTriggers(WorkloadFolder folder, Plan plan) throws IOException {
    record Node(Triggers triggers, List<Event> events) {}
    List<Node> nodes = new ArrayList<>();
    var vocabulary = new Vocabulary(folder.ruleSet().schema(), folder.topology(), true);
    try (var files = new TraceFiles(folder, vocabulary)) {
      for (Iterator<Batch> ledger : files.ledgers()) {
        nodes.add(new Node(plan.triggersAt(nodes.size()), new ArrayList<>()));
        ledger.forEachRemaining(batch -> nodes.getLast().events().addAll(batch.events()));
      }
    }
    int[] found = new int[plan.rules().size()];
    long[] nanos = new long[LAPS];
    long check = 0;
    for (int lap = 0; lap < LAPS; lap++) {
      for (Node node : nodes) {
        for (int from = 0; from < node.events().size(); from += EVENTS_AT_ONCE) {
          List<Event> some =
              node.events().subList(from, Math.min(node.events().size(), from + EVENTS_AT_ONCE));
          // A monitor has just decoded its events, so they are brought into the cache untimed.
          check += some.hashCode();
          long start = System.nanoTime();
          for (Event event : some) {
            check += node.triggers().match(event, found);
          }
          nanos[lap] += System.nanoTime() - start;
        }
      }
    }
    report(
        "event matched with triggers",
        nodes.stream().mapToInt(node -> node.events().size()).sum(),
        nanos,
        check);
  }

  private static void timeForecasts(String what, List<RulePlan> rules) {
    long[] draws = new Random(1).longs(FORECASTS).toArray();
    Evaluator evaluator = new Evaluator();
    Facts facts = new Facts();
    time(
        what,
        FORECASTS,
        () -> {
          long proved = 0;
          for (long draw : draws) {
            RulePlan rule = rules.get((int) (draw >>> 40) % rules.size());
            answer(rule, facts, draw);
            proved += evaluator.forecast(rule.formula(), EPOCH, facts).isProved() ? 1 : 0;
          }
          return proved;
        });
  }

  private static void answer(RulePlan rule, Facts facts, long bits) {
    rule.begin(facts, null, 0, EPOCH, 0);
    for (Lookup lookup : rule.lookups()) {
      facts.heard(lookup.slot(), EPOCH + 8);
      long epoch = EPOCH + Math.max(-8, lookup.first());
      for (int left = Long.bitCount(bits & 3), change = 1; left > 0; left--, change = -change) {
        bits >>>= 2;
        epoch += 1 + (bits & 3);
        if (lookup.query() instanceof Query.States) {
          facts.state(lookup.slot(), 0, epoch, change, 0);
        } else {
          facts.match(lookup.slot(), 0, epoch, 1);
        }
      }
      bits >>>= 2;
    }
  }

  private static void time(String what, int count, LongSupplier lap) {
    long[] nanos = new long[LAPS];
    long result = 0;
    for (int i = 0; i < LAPS; i++) {
      long start = System.nanoTime();
      result = lap.getAsLong();
      nanos[i] = System.nanoTime() - start;
    }
    report(what, count, nanos, result);
  }

  private static void report(String what, int count, long[] nanos, long result) {
    Arrays.sort(nanos);
    System.out.printf("%s: %d ns (check %d)%n", what, nanos[LAPS / 2] / count, result);
  }
}
