package obligo.language;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.Epochs;
import obligo.model.EventType;

/**
 * A checked formula, with every name resolved. {@code next} and {@code previous} appear as {@link
 * Eventually} and {@link Once}, and {@code every} as the negation of a {@link Some}.
 */
public sealed interface Formula {
  /** The formulas directly inside it, in the order of the text. */
  default List<Formula> operands() {
    return switch (this) {
      case Atom _, Constant _ -> List.of();
      case Nodes nodes -> List.of(nodes.atom());
      case Count count -> List.of(count.atom());
      case Holds holds -> holds.aggregates().<Formula>map(Value.Aggregate::atom).toList();
      case Not(var operand) -> List.of(operand);
      case And(var operands) -> operands;
      case Or(var operands) -> operands;
      case Implies(var premise, var conclusion) -> List.of(premise, conclusion);
      case Eventually(_, var operand) -> List.of(operand);
      case Always(_, var operand) -> List.of(operand);
      case Once(_, var operand) -> List.of(operand);
      case Historically(_, var operand) -> List.of(operand);
      case Until(var hold, _, var goal) -> List.of(hold, goal);
      case Unless(var hold, var goal) -> List.of(hold, goal);
      case Since(var hold, _, var goal) -> List.of(hold, goal);
      case Some some -> List.of(some.atom(), some.body());
      case From(_, var operand) -> List.of(operand);
    };
  }

  /** Every atom in it, in the order of the text. */
  default Stream<Atom> atoms() {
    return this instanceof Atom atom
        ? Stream.of(atom)
        : operands().stream().flatMap(Formula::atoms);
  }

  /** Whether each window that looks ahead has an end, as it is written. */
  default boolean hasDeadline() {
    long end =
        switch (this) {
          case Eventually(var window, _) -> window.to();
          case Always(var window, _) -> window.to();
          case Until(_, var window, _) -> window.to();
          case Some some -> some.window().to();
          case Unless _ -> Epochs.FOREVER;
          default -> 0;
        };
    return end < Epochs.FOREVER && operands().stream().allMatch(Formula::hasDeadline);
  }

  /** Something that holds or not at each node in each epoch. */
  sealed interface Atom extends Formula {
    List<FieldTest> tests();

    Place place();
  }

  record EventAtom(EventType type, List<FieldTest> tests, Place place) implements Atom {}

  /** The tests are one equality for each field of {@link State#fromKey}, in that order. */
  record StateAtom(State state, List<FieldTest> tests, Place place) implements Atom {}

  record Nodes(Atom atom, Comparison comparison, long bound) implements Formula {}

  record Count(Window window, EventAtom atom, Comparison comparison, long bound)
      implements Formula {}

  record Not(Formula operand) implements Formula {}

  record And(List<Formula> operands) implements Formula {}

  record Or(List<Formula> operands) implements Formula {}

  record Implies(Formula premise, Formula conclusion) implements Formula {}

  record Eventually(Window window, Formula operand) implements Formula {}

  record Always(Window window, Formula operand) implements Formula {}

  record Once(Window window, Formula operand) implements Formula {}

  record Historically(Window window, Formula operand) implements Formula {}

  record Until(Formula hold, Window window, Formula goal) implements Formula {}

  record Unless(Formula hold, Formula goal) implements Formula {}

  record Since(Formula hold, Window window, Formula goal) implements Formula {}

  record Constant(boolean value) implements Formula {}

  /** A condition, unless it compares a lone count with an int: see {@link Nodes}, {@link Count}. */
  record Holds(Condition condition) implements Formula {
    public Stream<Value.Aggregate> aggregates() {
      return condition
          .leaves()
          .filter(Value.Aggregate.class::isInstance)
          .map(Value.Aggregate.class::cast);
    }
  }

  /** The body is judged at the epoch of each match, with the variable bound to that match. */
  record Some(Window window, Variable variable, EventAtom atom, Formula body) implements Formula {}

  /** The operand is judged at the epoch of a bound event. */
  record From(Variable event, Formula operand) implements Formula {}
}
