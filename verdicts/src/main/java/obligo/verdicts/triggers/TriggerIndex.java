package obligo.verdicts.triggers;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.language.FieldTest;
import obligo.language.Trigger;

/**
 * The triggers of one type of event: a dimension for each tested field, and a condition tree for
 * each place.
 */
final class TriggerIndex {
  /** The tests that share a dimension: those of one field, or equal general ones. */
  private record Key(Object subject, boolean ordered) {
    static Key of(FieldTest test) {
      return new Key(
          test instanceof FieldTest.Simple simple ? simple.field().name() : test,
          PredicateClasses.ordered(test));
    }
  }

  private record Placed(List<Integer> members, ConditionTree tree) {}

  private final List<PredicateClasses> dimensions;
  private final List<Placed> places = new ArrayList<>();

  /** Takes the triggers by the numbers of their rules. */
  TriggerIndex(SortedMap<Integer, Trigger.OnEvent> triggers) {
    Map<Key, PredicateClasses> byKey = axesFor(triggers);
    // Tests for equality come first, because they separate the rules best and copy none.
    dimensions =
        byKey.values().stream()
            .sorted(
                Comparator.comparingInt(
                        (PredicateClasses dimension) ->
                            dimension instanceof PredicateClasses.Names ? 0 : 1)
                    .thenComparingInt(dimension -> -dimension.classIds()))
            .toList();
    Map<String, List<Integer>> members = new HashMap<>();
    Map<String, List<ConditionTree.Candidate>> candidates = new TreeMap<>();
    triggers.forEach(
        (rule, trigger) -> {
          members.put(trigger.place().name(), trigger.place().members());
          candidates
              .computeIfAbsent(trigger.place().name(), _ -> new ArrayList<>())
              .add(new ConditionTree.Candidate(rule, conditions(trigger, byKey), 1));
        });
    candidates.forEach(
        (place, rules) ->
            places.add(
                new Placed(members.getOrDefault(place, List.of()), new ConditionTree(rules))));
  }

  PredicateClasses[] dimensions() {
    return dimensions.toArray(PredicateClasses[]::new);
  }

  /** The condition trees of the places that a node is in. */
  ConditionTree[] treesAt(int node) {
    return places.stream()
        .filter(place -> Collections.binarySearch(place.members, node) >= 0)
        .map(Placed::tree)
        .toArray(ConditionTree[]::new);
  }

  private static Map<Key, PredicateClasses> axesFor(SortedMap<Integer, Trigger.OnEvent> triggers) {
    Map<Key, List<FieldTest>> tests = new LinkedHashMap<>();
    for (Trigger.OnEvent trigger : triggers.values()) {
      for (FieldTest test : trigger.tests()) {
        tests.computeIfAbsent(Key.of(test), _ -> new ArrayList<>()).add(test);
      }
    }
    Map<Key, PredicateClasses> byKey = new LinkedHashMap<>();
    tests.forEach((key, sharing) -> byKey.put(key, PredicateClasses.of(sharing)));
    return byKey;
  }

  private List<ConditionTree.Condition> conditions(
      Trigger.OnEvent trigger, Map<Key, PredicateClasses> byKey) {
    Map<Integer, int[]> edges = new TreeMap<>();
    for (FieldTest test : trigger.tests()) {
      int dimension = dimensions.indexOf(byKey.get(Key.of(test)));
      edges.merge(dimension, dimensions.get(dimension).passing(test), PredicateClasses::intersect);
    }
    return edges.entrySet().stream()
        .map(entry -> new ConditionTree.Condition(entry.getKey(), entry.getValue()))
        .toList();
  }
}
