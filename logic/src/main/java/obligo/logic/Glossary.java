package obligo.logic;

import java.util.List;
import java.util.Map;
import obligo.language.Condition;
import obligo.language.Conditions.Reading;
import obligo.language.Place;
import obligo.language.Value;
import obligo.language.Variable;

/**
 * What the numbers in a rule's formula stand for, where the evaluator must know. A rule whose
 * answers speak for themselves needs none.
 *
 * @param conditions in the order of the rule's text
 * @param aggregates those of each condition
 * @param atoms by slot
 * @param nodes how many there are in all
 * @param steps for one instance, the slot of its facts that has the answers for each step
 */
public record Glossary(
    List<Condition> conditions,
    List<List<Value.Aggregate>> aggregates,
    List<Entry> atoms,
    int nodes,
    Map<Step, Integer> steps) {
  /** That of a rule, before any instance has added a step. */
  public Glossary(List<Condition> conditions, List<Entry> atoms, int nodes) {
    this(
        conditions,
        conditions.stream().map(Glossary::aggregatesOf).toList(),
        atoms,
        nodes,
        Map.of());
  }

  private static List<Value.Aggregate> aggregatesOf(Condition condition) {
    return new obligo.language.Formula.Holds(condition).aggregates().toList();
  }

  public Glossary with(Map<Step, Integer> allSteps) {
    return new Glossary(conditions, aggregates, atoms, nodes, allSteps);
  }

  /**
   * One atom.
   *
   * @param tests those that can rule out a stand-in
   * @param ownersTests those that settlers do not apply, since they name an inner bound event
   * @param named the inner bound events whose fields it names
   * @param follows the parts of its key and place that those give. If there are any, its own slot
   *     is never asked: each {@link Step} is
   * @param leaders the inner bound events that give what it follows
   * @param isOrdered whether a test says "before" or "after"
   */
  public record Entry(
      List<Condition> tests,
      List<Condition> ownersTests,
      Place place,
      List<Variable> named,
      List<Value> follows,
      List<Variable> leaders,
      boolean isOrdered) {
    public Entry(
        List<Condition> tests,
        List<Condition> ownersTests,
        Place place,
        List<Variable> named,
        List<Value> follows) {
      this(
          tests,
          ownersTests,
          place,
          named,
          follows,
          Mentions.fields(follows.stream().flatMap(Value::leaves))
              .map(Value.BoundField::event)
              .filter(variable -> !variable.isTrigger())
              .distinct()
              .toList(),
          tests.stream().flatMap(Mentions::positions).findAny().isPresent());
    }
  }

  /** The atom of a slot, with these values for what it follows. */
  public record Step(int slot, List<Reading> values) {}

  /** Whether a formula over these atoms reads a bound event, or can rule out a stand-in. */
  public static boolean isNeeded(Formula formula, List<Entry> atoms) {
    return readsBoundEvents(formula)
        || atoms.stream()
            .anyMatch(
                atom ->
                    !atom.tests().isEmpty()
                        || (atom.place() instanceof Place.Addressed(var field)
                            && field.isOptional()));
  }

  private static boolean readsBoundEvents(Formula formula) {
    return switch (formula) {
      case Formula.Holds _, Formula.Some _, Formula.From _ -> true;
      default -> formula.operands().stream().anyMatch(Glossary::readsBoundEvents);
    };
  }

  public Step step(int slot, Bindings bindings) {
    List<Value> follows = atoms.get(slot).follows();
    var values = new Reading[follows.size()];
    for (int i = 0; i < values.length; i++) {
      values[i] = bindings.read(follows.get(i));
    }
    return new Step(slot, List.of(values));
  }
}
