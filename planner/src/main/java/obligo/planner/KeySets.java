package obligo.planner;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.language.Formula.Atom;
import obligo.language.Formula.EventAtom;
import obligo.language.Rule;
import obligo.model.EventType;
import obligo.model.Field;

/**
 * Keeps the number of indexes down. Every event is filed in each index of its type, and rules can
 * equate its fields in dozens of combinations. So where there are many, an atom goes by the subset
 * of its key that the most atoms use by itself, and its other equalities become a filter.
 */
final class KeySets {
  /** A shorter key may be a hot one, which is not worth the risk to save so few indexes. */
  private static final int FEW = 3;

  private final Map<Integer, Map<List<Field>, Integer>> usesByType = new HashMap<>();

  KeySets(List<Rule> rules) {
    for (Rule rule : rules) {
      for (Atom atom : rule.formula().atoms().toList()) {
        if (atom instanceof EventAtom events) {
          usesByType
              .computeIfAbsent(events.type().id(), _ -> new LinkedHashMap<>())
              .merge(new AtomTests(atom, key -> key).keyFields(), 1, Integer::sum);
        }
      }
    }
  }

  List<Field> shorten(EventType type, List<Field> key) {
    Map<List<Field>, Integer> uses = usesByType.getOrDefault(type.id(), Map.of());
    if (uses.size() <= FEW) {
      return key;
    }
    List<Field> best = key;
    for (var other : uses.entrySet()) {
      boolean fits = !other.getKey().isEmpty() && key.containsAll(other.getKey());
      best = fits && other.getValue() > uses.getOrDefault(best, 0) ? other.getKey() : best;
    }
    return best;
  }
}
