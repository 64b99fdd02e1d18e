package obligo.cli.traffic;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import obligo.cli.trace.Trace;
import obligo.formats.Vocabulary;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.language.WorkloadFolder;
import obligo.model.Batch;
import obligo.model.EpochOffset;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.Layout;
import obligo.verdicts.triggers.Triggers;

/**
 * What the beginning of a folder's trace says of the load.
 *
 * @param eventsPerSecond by the node's name. A node with no file has a rate of 0
 * @param routedPerSecond about how many obligations will pass through hubs: those about a group,
 *     and those about a node that their owner seldom asks
 */
public record SampleRates(Map<String, Double> eventsPerSecond, double routedPerSecond) {
  private static final int MOST_EPOCHS = 100;

  /** A shorter sample counts as this long, so that a few large batches make no node busy. */
  private static final int LEAST_EPOCHS = 10;

  private static final double EPOCHS_PER_SECOND = 10;

  /** One event in so many is matched against the triggers. */
  private static final int MATCHED_EVERY = 16;

  /** A node that is asked about so many keys in an epoch is asked without a hub. */
  private static final double DIRECT_FROM = 6;

  private static final int A_GROUP = -1;

  private record Rates(double events, double routed) {}

  public static SampleRates of(WorkloadFolder folder) throws IOException {
    List<String> nodes = folder.topology().nodes();
    List<List<Place>> places =
        folder.ruleSet().rules().stream().map(SampleRates::keyedPlaces).toList();
    var layout = new Layout(Collections.nCopies(nodes.size(), 0), 1);
    Rulebook rulebook = Rulebook.of(folder.ruleSet());
    var vocabulary = new Vocabulary(folder.ruleSet().schema(), folder.topology(), true);
    try (var files = new Trace(folder, vocabulary, EpochOffset.NONE)) {
      List<Iterator<Batch>> ledgers = files.ledgers();
      List<Rates> rates =
          IntStream.range(0, ledgers.size())
              .parallel()
              .mapToObj(
                  node ->
                      rates(
                          node,
                          ledgers.get(node),
                          new Triggers(layout, node, rulebook, rulebook.version(1)),
                          places))
              .toList();
      return new SampleRates(
          IntStream.range(0, nodes.size())
              .boxed()
              .collect(toMap(nodes::get, node -> rates.get(node).events)),
          rates.stream().mapToDouble(Rates::routed).sum());
    }
  }

  private static Rates rates(
      int node, Iterator<Batch> batches, Triggers triggers, List<List<Place>> places) {
    Map<Integer, Long> asked = new HashMap<>();
    long events = 0;
    long epochs = 0;
    while (epochs < MOST_EPOCHS && batches.hasNext()) {
      Batch batch = batches.next();
      for (Event event : batch.events()) {
        if (events++ % MATCHED_EVERY == MATCHED_EVERY - 1) {
          IntStream.of(triggers.rulesOf(event))
              .boxed()
              .flatMap(rule -> places.get(rule).stream())
              .distinct()
              .map(place -> settlerOf(place, event, node))
              .filter(settler -> settler != node)
              .forEach(settler -> asked.merge(settler, (long) MATCHED_EVERY, Long::sum));
        }
      }
      epochs += batch.next().epoch() - batch.epoch();
    }
    double direct = DIRECT_FROM * Math.max(LEAST_EPOCHS, epochs);
    asked.entrySet().removeIf(each -> each.getKey() != A_GROUP && each.getValue() >= direct);
    double seconds = Math.max(LEAST_EPOCHS, epochs) / EPOCHS_PER_SECOND;
    return new Rates(
        events / seconds, asked.values().stream().mapToLong(each -> each).sum() / seconds);
  }

  private static int settlerOf(Place place, Event trigger, int owner) {
    return switch (place) {
      case Place.Here() -> owner;
      case Place.Addressed(Field field) ->
          field.isAbsentIn(trigger) ? owner : (int) trigger.words()[field.slot()];
      case Place.Named(_, List<Integer> members) ->
          members.size() == 1 ? members.getFirst() : A_GROUP;
      case Place.OfBound _ -> A_GROUP;
    };
  }

  /** Atoms with no key are asked about once for many instances. */
  private static List<Place> keyedPlaces(Rule rule) {
    return rule.formula()
        .atoms()
        .filter(
            atom ->
                atom.tests().stream()
                    .anyMatch(
                        test ->
                            test instanceof FieldTest.Bound || test instanceof FieldTest.General))
        .map(Formula.Atom::place)
        .distinct()
        .toList();
  }
}
