package obligo.engine.late;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import obligo.language.Conditions.Reading;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Truth;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.SavedEpochs;

/**
 * The epochs in which a node's late events happened. A sealed epoch keeps no times, so nobody knows
 * a late event's place among its events. Every other event is before or after it by its epoch.
 */
final class OwnEpochs {
  private record Key(int type, Field field) {}

  private final int node;
  private final SavedEpochs journal;

  // Only of the epoch that was read last, since late events come in the order of their times.
  private final Map<Key, Map<Object, List<Event>>> byKey = new HashMap<>();
  private Map<Integer, List<Event>> byType = Map.of();
  private long read = -1;

  OwnEpochs(int node, SavedEpochs journal) {
    this.node = node;
    this.journal = journal;
  }

  /**
   * Whether the rule may ask if some event of that epoch is before or after the trigger.
   *
   * @param mayRepeat whether a lost journal may have had that epoch. A group may still know its
   *     events
   */
  boolean mayNeedItsPlace(Rule rule, Event trigger, long epoch, boolean mayRepeat) {
    return Boundary.orderedAgainstTheTrigger(rule.formula())
        .filter(atom -> rule.mayMean(atom.place(), node))
        .anyMatch(
            atom ->
                !(atom instanceof Formula.EventAtom ofEvents)
                    || epoch < journal.first()
                    || (mayRepeat
                        && atom.place() instanceof Place.Named group
                        && group.members().size() > 1)
                    || hasAMatch(epoch, new Matcher(ofEvents, trigger)));
  }

  private boolean hasAMatch(long epoch, Matcher matcher) {
    if (epoch != read) {
      byType = journal.read(epoch).events().stream().collect(Collectors.groupingBy(Event::type));
      byKey.clear();
      read = epoch;
    }
    Matcher.Equality equality = matcher.key();
    List<Event> candidates =
        equality == null
            ? byType.getOrDefault(matcher.type(), List.of())
            : byKey
                .computeIfAbsent(new Key(matcher.type(), equality.field()), this::index)
                .getOrDefault(equality.value(), List.of());
    return candidates.stream().anyMatch(event -> matcher.matches(event) != Truth.FALSE);
  }

  private Map<Object, List<Event>> index(Key key) {
    return byType.getOrDefault(key.type, List.of()).stream()
        .collect(Collectors.groupingBy(event -> Matcher.comparable(Reading.of(event, key.field))));
  }
}
