package obligo.language;

import java.util.List;
import java.util.stream.Stream;
import obligo.model.Epochs;
import obligo.model.EventType;

/**
 * A checked formula, with every name resolved. {@code next} and {@code previous} appear as {@link
 * Eventually} and {@link Once}.
 */
public sealed interface Formula {
  /** Every atom in it, in the order of the text. */
  default Stream<Atom> atoms() {
    return switch (this) {
      case Atom atom -> Stream.of(atom);
      case Nodes nodes -> Stream.of(nodes.atom());
      case Count count -> Stream.of(count.atom());
      case Not(var operand) -> operand.atoms();
      case And(var operands) -> operands.stream().flatMap(Formula::atoms);
      case Or(var operands) -> operands.stream().flatMap(Formula::atoms);
      case Implies(var premise, var conclusion) ->
          Stream.concat(premise.atoms(), conclusion.atoms());
      case Eventually(_, var operand) -> operand.atoms();
      case Always(_, var operand) -> operand.atoms();
      case Once(_, var operand) -> operand.atoms();
      case Historically(_, var operand) -> operand.atoms();
      case Until(var hold, _, var goal) -> Stream.concat(hold.atoms(), goal.atoms());
      case Unless(var hold, var goal) -> Stream.concat(hold.atoms(), goal.atoms());
      case Since(var hold, _, var goal) -> Stream.concat(hold.atoms(), goal.atoms());
    };
  }

  /** Whether each window that looks ahead has an end, as it is written. */
  default boolean hasDeadline() {
    return switch (this) {
      case Atom _, Nodes _ -> true;
      case Count count -> count.window().to() < Epochs.FOREVER;
      case Not(var operand) -> operand.hasDeadline();
      case And(var operands) -> operands.stream().allMatch(Formula::hasDeadline);
      case Or(var operands) -> operands.stream().allMatch(Formula::hasDeadline);
      case Implies(var premise, var conclusion) ->
          premise.hasDeadline() && conclusion.hasDeadline();
      case Eventually(var window, var operand) ->
          window.to() < Epochs.FOREVER && operand.hasDeadline();
      case Always(var window, var operand) -> window.to() < Epochs.FOREVER && operand.hasDeadline();
      case Once(_, var operand) -> operand.hasDeadline();
      case Historically(_, var operand) -> operand.hasDeadline();
      case Until(var hold, var window, var goal) ->
          window.to() < Epochs.FOREVER && hold.hasDeadline() && goal.hasDeadline();
      case Unless _ -> false;
      case Since(var hold, _, var goal) -> hold.hasDeadline() && goal.hasDeadline();
    };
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
}
