package obligo.planner;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Formula.Atom;
import obligo.language.Formula.EventAtom;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.Trigger;
import obligo.language.Value;
import obligo.language.Window;
import obligo.model.Field;

/**
 * Keeps the number of indexes down. Every event is filed in each index of its type, and rules can
 * equate its fields in dozens of combinations. So where there are many, an atom goes by the subset
 * of its key that the most atoms use by itself, and its other equalities become a filter. That
 * spares the atoms of long rules: one key of so many stored rows would have them all read.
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

  /** A rule whose windows add up to so many epochs may have rows in state stores. */
  private static final int LONG_EPOCHS = 600;

  private final Set<Atom> ofLongRules = new HashSet<>();
  private final Set<String> quantities = new HashSet<>();
  private final Map<Integer, Map<List<Field>, Integer>> usesByType = new HashMap<>();

  /** By the names of their key's fields, the atoms of any type that join with the trigger. */
  private final Map<List<String>, Integer> joins = new HashMap<>();

  KeySets(List<Rule> rules) {
    for (Rule rule : rules) {
      boolean isLong =
          rule.trigger() instanceof Trigger.OnEvent && reachOf(rule.formula()) >= LONG_EPOCHS;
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
          // The row of a step holds the digest of its key, so that key must stay as it is.
          if (isLong && !(events.place() instanceof Place.OfBound)) {
            ofLongRules.add(events);
          }
        }
      }
    }
  }

  /** How far its nested windows reach, ahead or back. None counts as more than a long one. */
  private static long reachOf(Formula formula) {
    Stream<Window> windows =
        switch (formula) {
          case Formula.Count count -> Stream.of(count.window());
          case Formula.Eventually(var window, _) -> Stream.of(window);
          case Formula.Always(var window, _) -> Stream.of(window);
          case Formula.Once(var window, _) -> Stream.of(window);
          case Formula.Historically(var window, _) -> Stream.of(window);
          case Formula.Until(_, var window, _) -> Stream.of(window);
          case Formula.Since(_, var window, _) -> Stream.of(window);
          case Formula.Some some -> Stream.of(some.window());
          case Formula.Unless _ -> Stream.of(Window.UNBOUNDED);
          case Formula.Holds holds -> holds.aggregates().map(KeySets::windowOf);
          default -> Stream.empty();
        };
    long own = windows.mapToLong(each -> Math.max(-each.from(), each.to())).reduce(0, Math::max);
    long inner = formula.operands().stream().mapToLong(KeySets::reachOf).reduce(0, Math::max);
    return Math.min(own, LONG_EPOCHS) + inner;
  }

  private static Window windowOf(Value.Aggregate aggregate) {
    return switch (aggregate) {
      case Value.EventCount count -> count.window();
      case Value.FieldSummary summary -> summary.window();
      case Value.NodeCount _ -> new Window(0, 0);
    };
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
    boolean keepsItsKey = uses.size() <= FEW || ofLongRules.contains(atom);
    List<Field> needed =
        key.stream()
            .filter(field -> keepsItsKey && !(isOfMany && quantities.contains(field.name())))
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
