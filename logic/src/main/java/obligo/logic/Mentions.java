package obligo.logic;

import java.util.stream.Stream;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Formula.Atom;
import obligo.language.Formula.From;
import obligo.language.Formula.Holds;
import obligo.language.Place;
import obligo.language.Value;
import obligo.language.Value.BoundField;
import obligo.language.Variable;

/** Finds where the text of a rule names bound events. */
public final class Mentions {
  private Mentions() {}

  /** A checked formula and all that are inside it. */
  public static Stream<obligo.language.Formula> parts(obligo.language.Formula formula) {
    return Stream.concat(Stream.of(formula), formula.operands().stream().flatMap(Mentions::parts));
  }

  public static Stream<BoundField> fields(obligo.language.Formula formula) {
    return parts(formula).flatMap(Mentions::ownFields);
  }

  public static Stream<BoundField> fields(Stream<Value> leaves) {
    return leaves.filter(BoundField.class::isInstance).map(BoundField.class::cast);
  }

  private static Stream<BoundField> ownFields(obligo.language.Formula part) {
    Stream<BoundField> tested = fields(conditions(part).flatMap(Condition::leaves));
    return part instanceof Atom atom && atom.place() instanceof Place.OfBound(var event, var field)
        ? Stream.concat(tested, Stream.of(new BoundField(event, field)))
        : tested;
  }

  /** The events whose node, epoch or index matters: those after "from", "before" and "after". */
  public static Stream<Variable> positions(obligo.language.Formula formula) {
    return parts(formula)
        .flatMap(
            part ->
                part instanceof From from
                    ? Stream.of(from.event())
                    : conditions(part).flatMap(Mentions::positions));
  }

  public static Stream<Variable> positions(Condition test) {
    return switch (test) {
      case Condition.Before(var event) -> Stream.of(event);
      case Condition.After(var event) -> Stream.of(event);
      case Condition.Negation(var operand) -> positions(operand);
      case Condition.All(var operands) -> operands.stream().flatMap(Mentions::positions);
      case Condition.Any(var operands) -> operands.stream().flatMap(Mentions::positions);
      case Condition.Compare _, Condition.In _, Condition.Like _, Condition.Has _ -> Stream.empty();
    };
  }

  public static boolean isNamedInBody(obligo.language.Formula.Some some) {
    return Stream.concat(fields(some.body()).map(BoundField::event), positions(some.body()))
        .anyMatch(some.variable()::equals);
  }

  /** Whether a test names the event of a "some" or an "every". */
  public static boolean goesBeyondTrigger(Condition test) {
    return !Stream.concat(fields(test.leaves()).map(BoundField::event), positions(test))
        .allMatch(Variable::isTrigger);
  }

  /** An atom's general tests, or the condition that is the formula. */
  public static Stream<Condition> conditions(obligo.language.Formula part) {
    return switch (part) {
      case Holds(var condition) -> Stream.of(condition);
      case Atom atom ->
          atom.tests().stream()
              .filter(FieldTest.General.class::isInstance)
              .map(test -> ((FieldTest.General) test).condition());
      default -> Stream.empty();
    };
  }
}
