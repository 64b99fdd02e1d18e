package obligo.monitor.plan;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Rule;
import obligo.language.Trigger;
import obligo.model.FieldType;

/**
 * Chooses the tests of an atom by which its events are looked up. Atoms with the same key share an
 * obligation, so a narrow rule that also compares the currency should still ride on the broad
 * rule's id, and check the currency after a match.
 */
final class KeyChooser {
  /** The names of fields that some rule compares with a constant. They likely have few values. */
  private final Set<String> attributes = new HashSet<>();

  /** For each atom, the names of the trigger's fields that it compares for equality. */
  private final Set<Set<String>> keysInUse = new HashSet<>();

  KeyChooser(List<Rule> rules) {
    for (Rule rule : rules) {
      if (rule.trigger() instanceof Trigger.OnEvent event) {
        noteAttributes(event.tests());
      }
      rule.formula()
          .atoms()
          .forEach(
              atom -> {
                noteAttributes(atom.tests());
                keysInUse.add(namesOf(boundEqualities(atom)));
              });
    }
  }

  /** The tests that make the key, in an order that is the same for all atoms that share it. */
  List<FieldTest> keyOf(Formula.Atom atom) {
    if (atom instanceof Formula.StateAtom) {
      return atom.tests();
    }
    List<FieldTest.Bound> bound = boundEqualities(atom);
    if (bound.isEmpty()) {
      return atom.tests().stream()
          .filter(
              test -> test instanceof FieldTest.Constant it && it.comparison() == Comparison.EQUAL)
          .sorted(Comparator.comparing(test -> test.simple().field().name()))
          .toList();
    }
    List<FieldTest.Bound> selective =
        bound.stream().filter(test -> !attributes.contains(test.triggerField().name())).toList();
    boolean isShared = !selective.isEmpty() && keysInUse.contains(namesOf(selective));
    return List.copyOf(isShared ? selective : bound);
  }

  private void noteAttributes(List<FieldTest> tests) {
    tests.stream()
        .filter(
            test ->
                !(test instanceof FieldTest.Bound)
                    && test.simple().field().type() != FieldType.UUID)
        .forEach(test -> attributes.add(test.simple().field().name()));
  }

  private static List<FieldTest.Bound> boundEqualities(Formula.Atom atom) {
    return atom.tests().stream()
        .filter(FieldTest.Bound.class::isInstance)
        .map(FieldTest.Bound.class::cast)
        .filter(test -> test.comparison() == Comparison.EQUAL)
        .sorted(Comparator.comparing(test -> test.triggerField().name()))
        .toList();
  }

  private static Set<String> namesOf(List<FieldTest.Bound> tests) {
    return tests.stream().map(test -> test.triggerField().name()).collect(Collectors.toSet());
  }
}
