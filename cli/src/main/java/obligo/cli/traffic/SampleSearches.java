package obligo.cli.traffic;

import java.io.IOException;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import obligo.cli.trace.Trace;
import obligo.engine.rules.Plans;
import obligo.formats.Vocabulary;
import obligo.language.Rulebook;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.planner.Plan;
import obligo.planner.RulePlan;
import obligo.verdicts.triggers.Triggers;

/** What the beginning of a folder's trace says of the work that the hubs' routers will have. */
public final class SampleSearches {
  private static final int MOST_EPOCHS = 30;

  private SampleSearches() {}

  /** The share of the events that trigger a rule which searches a group; 0 if there are none. */
  public static double shareIn(WorkloadFolder folder) throws IOException {
    BitSet searching =
        Plan.of(folder.ruleSet()).rules().stream()
            .filter(Plans::searchesAGroup)
            .mapToInt(RulePlan::number)
            .collect(BitSet::new, BitSet::set, BitSet::or);
    Rulebook rules = Rulebook.of(folder.ruleSet());
    var layout = new Layout(Collections.nCopies(folder.topology().nodes().size(), 0), 1);
    var vocabulary = new Vocabulary(folder.ruleSet().schema(), folder.topology(), true);
    try (var files = new Trace(folder, vocabulary, EpochOffset.NONE)) {
      List<Iterator<Batch>> ledgers = files.ledgers();
      return IntStream.range(0, layout.nodes())
          .parallel()
          .mapToObj(
              node ->
                  count(
                      ledgers.get(node),
                      new Triggers(layout, node, rules, rules.version(1)),
                      searching))
          .reduce(new Count(0, 0), Count::plus)
          .share();
    }
  }

  private static Count count(Iterator<Batch> batches, Triggers triggers, BitSet searching) {
    long events = 0;
    long searches = 0;
    for (long epochs = 0; epochs < MOST_EPOCHS && batches.hasNext(); ) {
      Batch batch = batches.next();
      for (Event event : batch.events()) {
        searches += IntStream.of(triggers.rulesOf(event)).anyMatch(searching::get) ? 1 : 0;
      }
      events += batch.events().size();
      epochs += batch.next().epoch() - batch.epoch();
    }
    return new Count(events, searches);
  }

  private record Count(long events, long searches) {
    Count plus(Count other) {
      return new Count(events + other.events, searches + other.searches);
    }

    double share() {
      return (double) searches / (double) Math.max(1, events);
    }
  }
}
