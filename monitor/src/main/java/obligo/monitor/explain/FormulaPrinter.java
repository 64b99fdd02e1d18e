package obligo.monitor.explain;

import static java.util.stream.Collectors.joining;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.List;
import java.util.function.Function;
import obligo.formats.Json;
import obligo.language.BasicForms;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.language.Trigger;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.logic.CoreFormula.Truth;
import obligo.monitor.logic.Formulas;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.Plan;

/**
 * Puts the formulas of one rule back into the rule language. Windows count from the instance's own
 * epoch. The only words that the language lacks are {@code true}, {@code false} and {@code
 * unknown}.
 */
public final class FormulaPrinter {
  private final Plan plan;
  private final Trigger trigger;

  public FormulaPrinter(Plan plan, Trigger trigger) {
    this.plan = plan;
    this.trigger = trigger;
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

  public String of(CoreFormula formula) {
    return switch (formula) {
      case Truth.TRUE -> "true";
      case Truth.FALSE -> "false";
      case Truth.UNKNOWN -> "unknown";
      case CoreFormula.TemporalLiteral temporal -> temporal(temporal, true);
      case CoreFormula.Not(var temporal) -> temporal(temporal, false);
      case CoreFormula.And(var formulas) ->
          formulas.stream().map(this::operand).collect(joining(" and "));
      case CoreFormula.Or(var formulas) ->
          formulas.stream().map(this::operand).collect(joining(" or "));
    };
  }

  /** A query's atom as its settler sees it: with the trigger's values, and no place. */
  public String asked(AtomQuery query, Event event) {
    return query.name()
        + tests(query.atom().tests(), field -> literal(FieldTests.valueOf(event, field), field));
  }

  public String place(Place place) {
    return switch (place) {
      case Place.Here() -> "here";
      case Place.Addressed(var field) -> field(field);
      case Place.Named named -> named.name();
      default -> throw BasicForms.unexpected(place);
    };
  }

  /** A field of the triggering event. */
  public String field(Field field) {
    return ((Trigger.OnEvent) trigger).variable() + "." + field.name();
  }

  private String temporal(CoreFormula.TemporalLiteral temporal, boolean holds) {
    return switch (temporal) {
      case CoreFormula.Count(int query, long from, long to, long least)
          when least == 1 && from >= 0 ->
          ahead(from, to, holds) + not(holds) + atom(query);
      case CoreFormula.Count(int query, long from, long to, long least)
          when least == 1 && to <= 0 ->
          back(-to, -from, holds) + not(holds) + atom(query);
      case CoreFormula.Count(int query, long from, long to, long least) when to < FOREVER ->
          "count[" + from + "," + to + "](" + atom(query) + ")" + compared(least, holds);
      case CoreFormula.Count(int query, long from, _, _) ->
          of(
              signed(
                  Formulas.or(
                      new CoreFormula.Count(query, from, -1, 1),
                      new CoreFormula.Count(query, 0, FOREVER, 1)),
                  holds),
              true);
      case CoreFormula.Nodes(int query, _, long at, long least) when least == 1 ->
          after(at) + not(holds) + atom(query);
      case CoreFormula.Nodes(int query, _, long at, long least) ->
          after(at) + "nodes(" + atom(query) + ")" + compared(least, holds);
      case CoreFormula.Until(var sides, _, long from, long to) when sides.hold() == Truth.TRUE ->
          ahead(from, to, holds) + operand(signed(sides.goal(), holds));
      case CoreFormula.Since(var sides, long at, long from, long to)
          when sides.hold() == Truth.TRUE ->
          after(at) + back(from, to, holds) + operand(signed(sides.goal(), holds));
      case CoreFormula.Until(var sides, long at, long from, long to) ->
          after(at)
              + not(holds)
              + binary(sides.hold(), "until" + window(from - at, plus(to, -at)), sides.goal());
      case CoreFormula.Unless(var sides, long at) ->
          after(at) + not(holds) + binary(sides.hold(), "unless", sides.goal());
      case CoreFormula.Since(var sides, long at, long from, long to) ->
          after(at) + not(holds) + binary(sides.hold(), "since" + window(from, to), sides.goal());
    };
  }

  private String of(CoreFormula formula, boolean enclosed) {
    return enclosed ? "(" + of(formula) + ")" : of(formula);
  }

  private String operand(CoreFormula formula) {
    return of(formula, formula instanceof CoreFormula.And || formula instanceof CoreFormula.Or);
  }

  private String binary(CoreFormula hold, String operator, CoreFormula goal) {
    return "(" + operand(hold) + " " + operator + " " + operand(goal) + ")";
  }

  private static CoreFormula signed(CoreFormula formula, boolean holds) {
    return holds ? formula : Formulas.not(formula);
  }

  private static String not(boolean holds) {
    return holds ? "" : "not ";
  }

  private static String compared(long least, boolean holds) {
    return holds ? " >= " + least : " <= " + (least - 1);
  }

  private static String after(long epochs) {
    return epochs == 0 ? "" : epochs == 1 ? "next " : "eventually" + window(epochs, epochs) + " ";
  }

  private static String ahead(long from, long to, boolean some) {
    String word = some ? "eventually" : "always";
    if (to >= FOREVER) {
      return after(from) + word + " ";
    }
    return from == to ? after(from) : word + window(from, to) + " ";
  }

  private static String back(long from, long to, boolean some) {
    return (some ? "once" : "historically") + window(from, to) + " ";
  }

  private static String window(long from, long to) {
    return to >= FOREVER ? "" : "[" + from + "," + to + "]";
  }

  private String atom(int number) {
    AtomQuery query = (AtomQuery) plan.query(number);
    return query.name()
        + tests(query.atom().tests(), this::field)
        + " at "
        + place(query.atom().place());
  }

  private String tests(List<FieldTest> tests, Function<Field, String> bound) {
    return tests.isEmpty()
        ? ""
        : tests.stream().map(test -> test(test, bound)).collect(joining(", ", "(", ")"));
  }

  private String test(FieldTest test, Function<Field, String> bound) {
    Field own = test.simple().field();
    return test.simple().field().name()
        + " "
        + switch (test.simple()) {
          case FieldTest.Bound(_, var comparison, var field) ->
              comparison.symbol() + " " + bound.apply(field);
          case FieldTest.Constant(_, var comparison, var value) ->
              comparison.symbol() + " " + literal(value, own);
          case FieldTest.OneOf(_, var values) ->
              values.stream().map(each -> literal(each, own)).collect(joining(", ", "in [", "]"));
        };
  }

  private String literal(Literal value, Field field) {
    String text = Literals.write(value, field, plan.version().ruleSet().topology());
    return field.type() == FieldType.INT || field.type() == FieldType.BOOL
        ? text
        : Json.write(out -> out.writeString(text));
  }
}
