package obligo.language;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The part of the language that rehearsals and the indexed oracle know: {@linkplain
 * FieldTest.Simple simple tests}, counts that are compared with an int, and no bound event but the
 * trigger.
 */
public final class BasicForms {
  private BasicForms() {}

  /** The first thing in a rule that goes beyond them, in words. */
  public static Optional<String> otherFormIn(Rule rule) {
    List<FieldTest> tests = rule.trigger() instanceof Trigger.OnEvent on ? on.tests() : List.of();
    return Stream.concat(others(tests), others(rule.formula())).findFirst();
  }

  /** For code that is given only rules of these forms to throw. */
  public static IllegalArgumentException unexpected(Object form) {
    return new IllegalArgumentException("Only the basic forms may come here: " + form);
  }

  private static Stream<String> others(Formula formula) {
    return switch (formula) {
      case Formula.Atom atom
          when atom.place() instanceof Place.Addressed(var field) && field.isOptional() ->
          Stream.of("an optional field as a place");
      case Formula.Atom atom -> others(atom.tests());
      case Formula.Constant(boolean value) -> Stream.of("'" + value + "'");
      case Formula.Holds _ -> Stream.of("a condition on fields or aggregates");
      case Formula.Some _ -> Stream.of("'some' or 'every'");
      case Formula.From _ -> Stream.of("'from'");
      default -> formula.operands().stream().flatMap(BasicForms::others);
    };
  }

  private static Stream<String> others(List<FieldTest> tests) {
    return tests.stream()
        .filter(FieldTest.General.class::isInstance)
        .map(_ -> "a test that does more than compare a required field with a value of its type");
  }
}
