package obligo.planner;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Formula.Atom;
import obligo.language.Formula.EventAtom;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.model.Field;

/**
 * Keeps the number of indexes down. Every event is filed in each index of its type, and rules can
 * equate its fields in dozens of combinations. So where there are many, an atom goes by the subset
 * of its key that the most atoms use by itself, and its other equalities become a filter.
 *
 * <p>A large group also feeds each index to the hubs. So an atom about one does the same wherever
 * that drops only <b>quantities</b>: fields that some atom compares by order, and that are thus
 * unlikely to name anything. Nor do atoms with constant keys count for it. Theirs are the fields
 * with few values, under which every member has events all the time.
 */
final class KeySets {
  /** A shorter key may be a hot one, which is not worth the risk to save so few indexes. */
  private static final int FEW = 3;

  /** Stores have rows about smaller groups, under the keys that those have always had. */
  private static final int LARGE_GROUP = 9;

  private final Set<String> quantities = new HashSet<>();
  private final Map<Integer, Map<List<Field>, Integer>> usesByType = new HashMap<>();

  /** The same, of the atoms that equate some field with the trigger's. */
  private final Map<Integer, Map<List<Field>, Integer>> joinsByType = new HashMap<>();

  KeySets(List<Rule> rules) {
    for (Rule rule : rules) {
      for (Atom atom : rule.formula().atoms().toList()) {
        if (atom instanceof EventAtom events) {
          List<Field> fields = new AtomTests(atom, key -> key).keyFields();
          count(usesByType, events, fields);
          if (events.tests().stream().anyMatch(KeySets::isJoin)) {
            count(joinsByType, events, fields);
          }
          events.tests().forEach(this::noteQuantity);
        }
      }
    }
  }

  private static void count(
      Map<Integer, Map<List<Field>, Integer>> byType, EventAtom atom, List<Field> key) {
    byType
        .computeIfAbsent(atom.type().id(), _ -> new LinkedHashMap<>())
        .merge(key, 1, Integer::sum);
  }

  private static boolean isJoin(FieldTest test) {
    return test instanceof FieldTest.Bound bound && bound.comparison() == Comparison.EQUAL;
  }

  private void noteQuantity(FieldTest test) {
    if (test instanceof FieldTest.Bound(var field, var comparison, _)
        && comparison != Comparison.EQUAL
        && comparison != Comparison.NOT_EQUAL) {
      quantities.add(field.name());
    }
  }

  List<Field> shorten(EventAtom atom, List<Field> key) {
    Map<List<Field>, Integer> uses = usesByType.getOrDefault(atom.type().id(), Map.of());
    boolean isOfMany =
        atom.place() instanceof Place.Named group && group.members().size() >= LARGE_GROUP;
    List<Field> needed =
        key.stream()
            .filter(field -> uses.size() <= FEW && !(isOfMany && quantities.contains(field.name())))
            .toList();
    Map<List<Field>, Integer> votes =
        isOfMany ? joinsByType.getOrDefault(atom.type().id(), Map.of()) : uses;
    List<Field> best = key;
    for (var other : votes.entrySet()) {
      boolean fits =
          !other.getKey().isEmpty()
              && key.containsAll(other.getKey())
              && other.getKey().containsAll(needed);
      best = fits && other.getValue() > votes.getOrDefault(best, 0) ? other.getKey() : best;
    }
    return best;
  }
}
