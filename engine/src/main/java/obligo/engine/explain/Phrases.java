package obligo.engine.explain;

import static java.util.stream.Collectors.joining;
import static obligo.model.Epochs.FOREVER;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import obligo.formats.Json;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.language.TextPattern;
import obligo.language.Trigger;
import obligo.language.Value;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.model.Topology;

/** Writes atoms, conditions and windows in the rule language. */
public final class Phrases {
  private final Topology topology;
  private final Trigger trigger;

  /** The names of the bound events, by depth. */
  private final Map<Integer, String> names = new HashMap<>();

  public Phrases(Topology topology, Trigger trigger) {
    this.topology = topology;
    this.trigger = trigger;
    if (trigger instanceof Trigger.OnEvent on) {
      names.put(0, on.variable());
    }
  }

  /** The same inside a {@code some} or an {@code every}. */
  Phrases binding(int depth, String name) {
    Phrases inner = new Phrases(topology, trigger);
    inner.names.putAll(names);
    inner.names.put(depth, name);
    return inner;
  }

  String nameAt(int depth) {
    return Objects.requireNonNull(names.get(depth));
  }

  /** What follows {@code on}. */
  public String trigger() {
    return switch (trigger) {
      case Trigger.OnStart _ -> "start";
      case Trigger.OnEpoch _ -> "epoch";
      case Trigger.OnEvent(var variable, var type, var tests, var place) ->
          variable + ": " + type.name() + tests(tests, this::field) + " at " + place.name();
    };
  }

  public String atom(Formula.Atom atom) {
    return subjectOf(atom) + tests(atom.tests(), this::field) + " at " + place(atom.place());
  }

  /** An atom as its nodes see it: with the trigger's values, and no place. */
  public String asked(String subject, List<FieldTest> tests, Event event) {
    return subject + tests(tests, field -> literal(Literal.of(event, field), field));
  }

  static String subjectOf(Formula.Atom atom) {
    return switch (atom) {
      case Formula.EventAtom events -> events.type().name();
      case Formula.StateAtom state -> state.state().name();
    };
  }

  public String place(Place place) {
    return switch (place) {
      case Place.Here() -> "here";
      case Place.Addressed(var field) -> field(field);
      case Place.Named named -> named.name();
      case Place.OfBound(var event, var field) -> nameAt(event.depth()) + "." + field.name();
    };
  }

  /** A field of the triggering event. */
  public String field(Field field) {
    return nameAt(0) + "." + field.name();
  }

  private String tests(List<FieldTest> tests, Function<Field, String> bound) {
    return tests.isEmpty()
        ? ""
        : tests.stream().map(test -> test(test, bound)).collect(joining(", ", "(", ")"));
  }

  private String test(FieldTest test, Function<Field, String> bound) {
    return switch (test) {
      case FieldTest.Bound(var own, var comparison, var field) ->
          own.name() + " " + comparison.symbol() + " " + bound.apply(field);
      case FieldTest.Constant(var own, var comparison, var value) ->
          own.name() + " " + comparison.symbol() + " " + literal(value, own);
      case FieldTest.OneOf(var own, var values) ->
          own.name() + " in " + listed(values.stream().map(each -> literal(each, own)));
      case FieldTest.General(var condition) -> condition(condition);
    };
  }

  String condition(Condition condition) {
    return switch (condition) {
      case Condition.Compare(var left, var comparison, var right) ->
          value(left) + " " + comparison.symbol() + " " + value(right);
      case Condition.In(var value, boolean negated, var options) ->
          value(value) + " " + not(!negated) + "in " + listed(options.stream().map(this::value));
      case Condition.Like(var field, TextPattern(String pattern, boolean anyCase)) ->
          value(field) + " like " + quoted(pattern) + (anyCase ? " ignoring case" : "");
      case Condition.Has(var field) -> "has " + value(field);
      case Condition.Before(var event) -> "before " + nameAt(event.depth());
      case Condition.After(var event) -> "after " + nameAt(event.depth());
      case Condition.Negation(var operand) -> "not " + condition(operand);
      case Condition.All(var operands) -> joined(operands, " and ", "true");
      case Condition.Any(var operands) -> joined(operands, " or ", "false");
    };
  }

  private String joined(List<Condition> operands, String word, String ofNone) {
    return operands.isEmpty()
        ? ofNone
        : operands.stream().map(this::condition).collect(joining(word, "(", ")"));
  }

  private String value(Value value) {
    return switch (value) {
      case Value.Numeral(var number) -> number.toPlainString();
      case Value.Constant(var type, var literal) -> literal(literal, Literals.of(type));
      case Value.OwnField(var field) -> field.name();
      case Value.BoundField(var event, var field) -> nameAt(event.depth()) + "." + field.name();
      case Value.Arithmetic(var left, var operator, var right) ->
          factor(left) + " " + operator.symbol() + " " + factor(right);
      case Value.NodeCount(var atom) -> "nodes(" + atom(atom) + ")";
      case Value.EventCount(var window, var atom) ->
          "count" + window(window.from(), window.to()) + "(" + atom(atom) + ")";
      case Value.FieldSummary(var summary, var window, var field, var atom) ->
          summary.name().toLowerCase(Locale.ROOT)
              + window(window.from(), window.to())
              + ("(" + field.name() + " of " + atom(atom) + ")");
    };
  }

  private String factor(Value value) {
    return value instanceof Value.Arithmetic ? "(" + value(value) + ")" : value(value);
  }

  private String literal(Literal value, Field field) {
    String text = Literals.write(value, field, topology);
    return field.type() == FieldType.INT || field.type() == FieldType.BOOL ? text : quoted(text);
  }

  private static String quoted(String text) {
    return Json.write(out -> out.writeString(text));
  }

  private static String listed(Stream<String> values) {
    return values.collect(joining(", ", "[", "]"));
  }

  public static String not(boolean holds) {
    return holds ? "" : "not ";
  }

  public static String compared(long least, boolean holds) {
    return holds ? " >= " + least : " <= " + (least - 1);
  }

  public static String after(long epochs) {
    return epochs == 0 ? "" : epochs == 1 ? "next " : "eventually" + window(epochs, epochs) + " ";
  }

  public static String ahead(long from, long to, boolean some) {
    String word = some ? "eventually" : "always";
    if (to >= FOREVER) {
      return after(from) + word + " ";
    }
    return from == to ? after(from) : word + window(from, to) + " ";
  }

  public static String back(long from, long to, boolean some) {
    return (some ? "once" : "historically") + window(from, to) + " ";
  }

  public static String window(long from, long to) {
    return to >= FOREVER ? "" : "[" + from + "," + to + "]";
  }
}
