package obligo.engine.shapes;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import obligo.language.Place;
import obligo.planner.KeyPart;
import obligo.planner.Lookup;
import obligo.planner.Parameters;
import obligo.planner.Query;

/**
 * Numbers the asks of some lookups. Those of one key are neighbours, as are those of one target.
 */
final class Asks {

  /** The same values have one digest as the key of a state, and another as that of an event. */
  private record Key(List<KeyPart> parts, boolean isOfAState) {}

  /** Lookups of one target that one obligation may serve. The window is 0 to 0 for near ones. */
  private record Alike(int query, Parameters parameters, long first, long last) {}

  /** A window that reaches further from its instance is merged only with its equals. */
  private static final int NEAR_EPOCHS = 128;

  private final List<Ask> all = new ArrayList<>();
  private final IdentityHashMap<Lookup, Integer> numbers = new IdentityHashMap<>();
  private final Map<List<Integer>, int[]> places = new HashMap<>();
  private final Map<Parameters, Lookup> byParameters = new HashMap<>();

  Asks(List<Lookup> lookups) {
    for (List<Lookup> ofKey : groups(lookups, Asks::keyOf)) {
      for (List<Lookup> ofTarget : groups(ofKey, Lookup::place)) {
        Ask.Target target = targetOf(ofTarget.getFirst(), ofKey.getFirst());
        groups(ofTarget, Asks::likenessOf).forEach(alike -> add(target, alike));
      }
    }
  }

  Ask[] all() {
    return all.toArray(Ask[]::new);
  }

  int numberOf(Lookup lookup) {
    return Objects.requireNonNull(numbers.get(lookup));
  }

  private void add(Ask.Target target, List<Lookup> alike) {
    Lookup any = alike.getFirst();
    alike.forEach(lookup -> numbers.put(lookup, all.size()));
    all.add(
        new Ask(
            target,
            any.query().id(),
            any.parameters().isEmpty()
                ? null
                : byParameters.computeIfAbsent(any.parameters(), _ -> any)));
  }

  private Ask.Target targetOf(Lookup any, Lookup keyedLike) {
    return new Ask.Target(
        any,
        keyedLike,
        any.place() instanceof Place.Named named
            ? places.computeIfAbsent(named.members(), nodes -> new IntArrayList(nodes).toIntArray())
            : null,
        any.place() instanceof Place.Addressed(var field) ? field.slot() : -1);
  }

  private static Key keyOf(Lookup lookup) {
    return new Key(lookup.keyParts(), lookup.query() instanceof Query.States);
  }

  private static Alike likenessOf(Lookup lookup) {
    boolean isNear = lookup.first() >= -NEAR_EPOCHS && lookup.last() <= NEAR_EPOCHS;
    return new Alike(
        lookup.query().id(),
        lookup.parameters(),
        isNear ? 0 : lookup.first(),
        isNear ? 0 : lookup.last());
  }

  private static Collection<List<Lookup>> groups(List<Lookup> all, Function<Lookup, Object> by) {
    return all.stream().collect(groupingBy(by, LinkedHashMap::new, toList())).values();
  }
}
