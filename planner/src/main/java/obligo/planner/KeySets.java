package obligo.planner;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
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
 * unlikely to name anything. And it goes by the fields that join the most atoms of any type with
 * their triggers, since a key that many members have is costly there.
 */
final class KeySets {
  /** A shorter key may be a hot one, which is not worth the risk to save so few indexes. */
  private static final int FEW = 3;

  /** Stores have rows about smaller groups, under the keys that those have always had. */
  private static final int LARGE_GROUP = 9;

  private final Set<String> quantities = new HashSet<>();
  private final Map<Integer, Map<List<Field>, Integer>> usesByType = new HashMap<>();

  /** By the names of their key's fields, the atoms of any type that join with the trigger. */
  private final Map<List<String>, Integer> joins = new HashMap<>();

  KeySets(List<Rule> rules) {
    for (Rule rule : rules) {
      for (Atom atom : rule.formula().atoms().toList()) {
        if (atom instanceof EventAtom events) {
          List<Field> fields = new AtomTests(atom, key -> key).keyFields();
          usesByType
              .computeIfAbsent(events.type().id(), _ -> new LinkedHashMap<>())
              .merge(fields, 1, Integer::sum);
          if (events.tests().stream().anyMatch(KeySets::isJoin)) {
            joins.merge(namesOf(fields), 1, Integer::sum);
          }
          events.tests().forEach(this::noteQuantity);
        }
      }
    }
  }

  private static List<String> namesOf(List<Field> key) {
    return key.stream().map(Field::name).toList();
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
    ToIntFunction<List<Field>> votes =
        fields -> isOfMany ? joins.getOrDefault(namesOf(fields), 0) : uses.getOrDefault(fields, 0);
    List<Field> best = key;
    for (List<Field> other : uses.keySet()) {
      boolean fits = !other.isEmpty() && key.containsAll(other) && other.containsAll(needed);
      best = fits && votes.applyAsInt(other) > votes.applyAsInt(best) ? other : best;
    }
    return best;
  }
}
