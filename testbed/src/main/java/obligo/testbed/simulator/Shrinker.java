package obligo.testbed.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import obligo.engine.Tuning;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Position;
import obligo.testbed.oracle.RandomCase;
import obligo.testbed.oracle.Trace;

/** Takes away all that it can from a failing scenario, while the same invariant still breaks. */
final class Shrinker {
  private record Spot(int node, int batch, int event) {}

  private final Invariant broken;
  private Scenario least;

  private Shrinker(Scenario failing, Invariant broken) {
    this.least = failing;
    this.broken = broken;
  }

  static Scenario shrink(Scenario failing, Invariant broken) {
    var shrinker = new Shrinker(failing, broken);
    // What was needed at first may not be once the rest is gone.
    shrinker.shrinkOnce();
    shrinker.shrinkOnce();
    return shrinker.least;
  }

  private void shrinkOnce() {
    dropWhatCanGo(scenario -> scenario.workload().rules(), Shrinker::withRules);
    dropWhatCanGo(Scenario::changes, Scenario::with);
    for (int i = 0; i < least.changes().size(); i++) {
      int at = i;
      dropWhatCanGo(
          s -> s.changes().get(at).rules().rules(), (s, rules) -> withRules(s, at, rules));
    }
    accept(least.with(least.trouble().with(Weather.CALM)));
    dropWhatCanGo(s -> s.trouble().faults(), (s, faults) -> s.with(s.trouble().with(faults)));
    accept(least.with(least.trouble().with(Tuning.DEFAULT)));
    for (int cut = new Trace(least.workload().batches()).length(); cut > 0; cut /= 2) {
      accept(withoutLastEpochs(least, cut));
    }
    dropWhatCanGo(Shrinker::spots, Shrinker::withEvents);
  }

  private <T> void dropWhatCanGo(
      Function<Scenario, List<T>> parts, BiFunction<Scenario, List<T>, Scenario> keeping) {
    for (int chunk = parts.apply(least).size(); chunk > 0; chunk /= 2) {
      int from = 0;
      while (from < parts.apply(least).size()) {
        List<T> kept = new ArrayList<>(parts.apply(least));
        kept.subList(from, Math.min(from + chunk, kept.size())).clear();
        if (!accept(keeping.apply(least, kept))) {
          from += chunk;
        }
      }
    }
  }

  private boolean accept(Scenario smaller) {
    boolean fails =
        Simulation.run(smaller).violations().stream().anyMatch(v -> v.invariant() == broken);
    if (fails) {
      least = smaller;
    }
    return fails;
  }

  private static Scenario withRules(Scenario scenario, List<String> rules) {
    RandomCase workload = scenario.workload();
    return scenario.with(workload.with(rules, workload.batches()));
  }

  private static Scenario withRules(Scenario scenario, int change, List<String> rules) {
    List<Operators.Change> changes = new ArrayList<>(scenario.changes());
    Operators.Change old = changes.get(change);
    var fewer = old.rules().with(rules, List.of());
    changes.set(change, old.with(fewer));
    return scenario.with(changes);
  }

  private static Scenario withBatches(Scenario scenario, List<List<Batch>> batches) {
    RandomCase workload = scenario.workload();
    return scenario.with(workload.with(workload.rules(), batches));
  }

  private static Scenario withoutLastEpochs(Scenario scenario, int epochs) {
    long end = (long) new Trace(scenario.workload().batches()).length() - epochs;
    return withBatches(
        scenario, scenario.workload().batches().stream().map(own -> cutAt(own, end)).toList());
  }

  private static List<Batch> cutAt(List<Batch> batches, long end) {
    List<Batch> kept = new ArrayList<>(batches);
    if (kept.removeIf(batch -> batch.epoch() >= end)) {
      kept.add(Batch.closing(kept.isEmpty() ? Position.START : kept.getLast().next()));
    }
    return kept;
  }

  private static List<Spot> spots(Scenario scenario) {
    List<Spot> spots = new ArrayList<>();
    List<List<Batch>> batches = scenario.workload().batches();
    for (int node = 0; node < batches.size(); node++) {
      for (int batch = 0; batch < batches.get(node).size(); batch++) {
        List<Event> events = batches.get(node).get(batch).events();
        for (int event = 0; event < events.size(); event++) {
          if (!events.get(event).equals(Event.UNDECLARED)) {
            spots.add(new Spot(node, batch, event));
          }
        }
      }
    }
    return spots;
  }

  /** An event that goes becomes an undeclared one, so that the others keep their indexes. */
  private static Scenario withEvents(Scenario scenario, List<Spot> kept) {
    List<List<Batch>> full = scenario.workload().batches();
    List<List<Batch>> blank =
        full.stream().map(own -> own.stream().map(Shrinker::blank).toList()).toList();
    for (Spot spot : kept) {
      Event event = full.get(spot.node()).get(spot.batch()).events().get(spot.event());
      blank.get(spot.node()).get(spot.batch()).events().set(spot.event(), event);
    }
    return withBatches(scenario, blank);
  }

  private static Batch blank(Batch batch) {
    List<Event> events = new ArrayList<>(batch.events());
    events.replaceAll(_ -> Event.UNDECLARED);
    return new Batch(
        batch.epoch(),
        batch.offset(),
        events,
        batch.end(),
        batch.through(),
        batch.restate(),
        batch.close());
  }
}
