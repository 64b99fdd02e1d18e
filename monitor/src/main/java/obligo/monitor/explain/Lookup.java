package obligo.monitor.explain;

import java.util.List;
import java.util.Map;
import obligo.formats.Json;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.State;
import obligo.language.Trigger;
import obligo.model.BadInput;
import obligo.model.Epochs;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Topology;
import obligo.monitor.plan.AtomQuery;

/**
 * An obligation, spelt out. It names no rule and no trigger, so a process can answer it from the
 * declarations alone, whichever versions it has heard of.
 *
 * @param query the number under which its matches come back
 * @param name an event's or a state's
 */
public record Lookup(int query, String name, List<Test> tests, long from, long to) {
  /** Holds if the field compares so with any of the values. */
  public record Test(String field, Comparison comparison, List<String> values) {}

  public Lookup {
    if (from < 0 || from > Epochs.FOREVER || to > Epochs.FOREVER) {
      throw new BadInput("there are no epochs from " + from + " to " + to);
    }
  }

  static Lookup of(ExplainedInstance subject, AtomQuery query) {
    List<Test> tests = query.atom().tests().stream().map(test -> spelt(test, subject)).toList();
    return new Lookup(query.id(), query.name(), tests, subject.first(query), subject.last(query));
  }

  private static Test spelt(FieldTest test, ExplainedInstance subject) {
    return switch (test.simple()) {
      case FieldTest.Constant(var field, var comparison, var value) ->
          spelt(field, comparison, List.of(value), subject.topology());
      case FieldTest.OneOf(var field, var values) ->
          spelt(field, Comparison.EQUAL, values, subject.topology());
      case FieldTest.Bound(var field, var comparison, var other) ->
          spelt(
              field,
              comparison,
              List.of(FieldTests.valueOf(subject.trigger(), other)),
              subject.topology());
    };
  }

  private static Test spelt(
      Field field, Comparison comparison, List<Literal> values, Topology topology) {
    return new Test(
        field.name(),
        comparison,
        values.stream().map(value -> Literals.write(value, field, topology)).toList());
  }

  boolean covers(long epoch) {
    return from <= epoch && epoch <= to;
  }

  /** A rule with just this atom, whose one query a settler can watch. */
  SingleRulePlan compile(RuleSet declared) {
    Place anywhere = new Place.Named("all", List.of(0));
    Formula atom =
        declared.states().stream()
            .filter(state -> state.name().equals(name))
            .<Formula>map(state -> new Formula.StateAtom(state, keyOf(state, declared), anywhere))
            .findFirst()
            .orElseGet(
                () -> {
                  EventType type = declared.schema().type(name).orElseThrow(() -> unknown(name));
                  return new Formula.EventAtom(type, testsOn(type, declared), anywhere);
                });
    return new SingleRulePlan(declared, new Rule(name, "", Map.of(), new Trigger.OnStart(), atom));
  }

  private List<FieldTest> keyOf(State state, RuleSet declared) {
    List<FieldTest> key = testsOn(state.from(), declared);
    if (!key.stream().map(test -> test.simple().field()).toList().equals(state.fromKey())
        || key.stream().anyMatch(FieldTest.OneOf.class::isInstance)) {
      throw new BadInput("give one value for each key field of " + name + ", in their order");
    }
    return key;
  }

  private List<FieldTest> testsOn(EventType type, RuleSet declared) {
    return tests.stream().map(test -> read(test, type, declared.topology())).toList();
  }

  private static FieldTest read(Test test, EventType type, Topology topology) {
    Field field = type.field(test.field).orElseThrow(() -> unknown(test.field));
    List<Literal> values =
        test.values.stream()
            .map(text -> Literals.read(text, field, topology).orElseThrow(() -> unknown(text)))
            .toList();
    return values.size() == 1
        ? new FieldTest.Constant(field, test.comparison, values.getFirst())
        : new FieldTest.OneOf(field, values);
  }

  private static BadInput unknown(String word) {
    return new BadInput(Json.quote(word) + " does not fit the declarations");
  }
}
