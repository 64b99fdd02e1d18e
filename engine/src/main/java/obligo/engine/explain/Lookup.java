package obligo.engine.explain;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import obligo.formats.Json;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.RuleSet;
import obligo.language.State;
import obligo.model.BadInput;
import obligo.model.Epochs;
import obligo.model.EventType;
import obligo.model.Field;
import obligo.model.Topology;

/**
 * An obligation, spelt out. It names no rule and no trigger, so a process can answer it from the
 * declarations alone, whichever versions it has heard of.
 *
 * @param query the number under which its matches come back
 * @param name an event's or a state's
 * @param conditions further tests. A state's has one only if no event can have its key
 * @param eachEvent empty if counts will do; or else one list, of the fields to give of each match
 */
public record Lookup(
    int query,
    String name,
    List<Test> tests,
    List<Term> conditions,
    List<List<String>> eachEvent,
    long from,
    long to) {
  /** Holds if the field compares so with any of the values. */
  public record Test(String field, Comparison comparison, List<String> values) {}

  public Lookup {
    if (from < 0 || from > Epochs.FOREVER || to > Epochs.FOREVER) {
      throw new BadInput("there are no epochs from " + from + " to " + to);
    }
  }

  public Lookup(int query, String name, List<Test> tests, long from, long to) {
    this(query, name, tests, List.of(), List.of(), from, to);
  }

  public static Test spelt(FieldTest.Simple test, ExplainedInstance subject) {
    return switch (test) {
      case FieldTest.Constant(var field, var comparison, var value) ->
          spelt(field, comparison, List.of(value), subject);
      case FieldTest.OneOf(var field, var values) ->
          spelt(field, Comparison.EQUAL, values, subject);
      case FieldTest.Bound(var field, var comparison, var other) ->
          spelt(field, comparison, List.of(Literal.of(subject.trigger(), other)), subject);
    };
  }

  private static Test spelt(
      Field field, Comparison comparison, List<Literal> values, ExplainedInstance subject) {
    Topology topology = subject.rule().topology();
    return new Test(
        field.name(),
        comparison,
        values.stream().map(value -> Literals.write(value, field, topology)).toList());
  }

  boolean covers(long epoch) {
    return from <= epoch && epoch <= to;
  }

  /** Empty if it is about an event. */
  Optional<StateReader.Key> stateKey(RuleSet declared) {
    return declared.states().stream()
        .filter(state -> state.name().equals(name))
        .findFirst()
        .map(state -> new StateReader.Key(state, keyOf(state, declared.topology()), from));
  }

  private List<Literal> keyOf(State state, Topology topology) {
    if (!conditions.isEmpty()) {
      // Longer than any key of this state, so that only gaps and restatements set it.
      return Collections.nCopies(state.fromKey().size() + 2, new Literal.Text(""));
    }
    List<FieldTest> key = testsOn(state.from(), topology);
    if (!key.stream().map(test -> test.simple().field()).toList().equals(state.fromKey())
        || key.stream().anyMatch(FieldTest.OneOf.class::isInstance)) {
      throw new BadInput("give one value for each key field of " + name + ", in their order");
    }
    return key.stream().map(test -> ((FieldTest.Constant) test).value()).toList();
  }

  List<FieldTest> testsOn(EventType type, Topology topology) {
    return tests.stream().map(test -> read(test, type, topology)).toList();
  }

  private static FieldTest read(Test test, EventType type, Topology topology) {
    Field field = field(type, test.field);
    List<Literal> values = test.values.stream().map(text -> read(text, field, topology)).toList();
    return values.size() == 1
        ? new FieldTest.Constant(field, test.comparison, values.getFirst())
        : new FieldTest.OneOf(field, values);
  }

  static Literal read(String text, Field field, Topology topology) {
    return Literals.read(text, field, topology).orElseThrow(() -> unknown(text));
  }

  static Field field(EventType type, String name) {
    return type.field(name).orElseThrow(() -> unknown(name));
  }

  static BadInput unknown(String word) {
    return new BadInput(Json.quote(word) + " does not fit the declarations");
  }
}
