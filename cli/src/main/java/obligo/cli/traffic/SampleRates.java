package obligo.cli.traffic;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.formats.Vocabulary;
import obligo.language.FieldTest;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.language.TraceFiles;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Layout;
import obligo.node.deployment.Placement;
import obligo.verdicts.triggers.Triggers;

/**
 * What the beginning of a folder's trace says of the load.
 *
 * @param eventsPerSecond by the node's name. A node with no file has a rate of 0
 * @param searchesPerSecond the events, at all nodes together, that start a rule which looks for a
 *     key at a group
 */
public record SampleRates(Map<String, Double> eventsPerSecond, double searchesPerSecond) {
  private static final int MOST_EPOCHS = 100;

  /** A shorter sample counts as this long, so that a few large batches make no node busy. */
  private static final int LEAST_EPOCHS = 10;

  private static final double EPOCHS_PER_SECOND = 10;

  /** One event in so many is matched against the triggers. */
  private static final int MATCHED_EVERY = 16;

  private record Rates(double events, double searches) {}

  public static SampleRates of(WorkloadFolder folder) throws IOException {
    List<String> nodes = folder.topology().nodes();
    List<Boolean> searches = folder.ruleSet().rules().stream().map(SampleRates::searches).toList();
    var layout = new Layout(Collections.nCopies(nodes.size(), 0), 1);
    Rulebook rulebook = Rulebook.of(folder.ruleSet());
    var vocabulary = new Vocabulary(folder.ruleSet().schema(), folder.topology(), true);
    try (var files = new TraceFiles(folder, vocabulary)) {
      List<Iterator<Batch>> ledgers = files.ledgers();
      List<Rates> rates =
          IntStream.range(0, ledgers.size())
              .parallel()
              .mapToObj(
                  node ->
                      rates(
                          ledgers.get(node),
                          new Triggers(layout, node, rulebook, rulebook.version(1)),
                          searches))
              .toList();
      return new SampleRates(
          IntStream.range(0, nodes.size())
              .boxed()
              .collect(toMap(nodes::get, node -> rates.get(node).events)),
          rates.stream().mapToDouble(Rates::searches).sum());
    }
  }

  /** The least number of partitions that this load calls for. */
  public int partitions() {
    double events = eventsPerSecond.values().stream().mapToDouble(each -> each).sum();
    return Placement.partitionsForSearches(eventsPerSecond.size(), events, searchesPerSecond);
  }

  private static Rates rates(Iterator<Batch> batches, Triggers triggers, List<Boolean> searches) {
    long events = 0;
    long searching = 0;
    long epochs = 0;
    while (epochs < MOST_EPOCHS && batches.hasNext()) {
      Batch batch = batches.next();
      for (Event event : batch.events()) {
        if (events++ % MATCHED_EVERY == 0
            && IntStream.of(triggers.rulesOf(event)).anyMatch(searches::get)) {
          searching += MATCHED_EVERY;
        }
      }
      epochs += batch.next().epoch() - batch.epoch();
    }
    double seconds = Math.max(LEAST_EPOCHS, epochs) / EPOCHS_PER_SECOND;
    return new Rates(events / seconds, searching / seconds);
  }

  private static boolean searches(Rule rule) {
    return rule.formula()
        .atoms()
        .anyMatch(
            atom ->
                atom.place() instanceof Place.Named named
                    && named.members().size() > 1
                    && atom.tests().stream().anyMatch(FieldTest.Bound.class::isInstance));
  }
}
