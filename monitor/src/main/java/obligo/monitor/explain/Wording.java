package obligo.monitor.explain;

import static java.util.stream.Collectors.joining;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.List;
import java.util.function.Function;
import obligo.formats.Json;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.Place;
import obligo.language.Trigger;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;
import obligo.monitor.logic.Term;
import obligo.monitor.logic.Term.Truth;
import obligo.monitor.logic.Terms;
import obligo.monitor.plan.AtomProbe;
import obligo.monitor.plan.Plan;

/**
 * Puts the terms of one rule back into the rule language. Windows count from the instance's own
 * epoch. The only words that the language lacks are {@code true}, {@code false} and {@code
 * unknown}.
 */
public final class Wording {
  private final Plan plan;
  private final Trigger trigger;

  public Wording(Plan plan, Trigger trigger) {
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

  public String of(Term term) {
    return switch (term) {
      case Truth.TRUE -> "true";
      case Truth.FALSE -> "false";
      case Truth.UNKNOWN -> "unknown";
      case Term.Claim claim -> claim(claim, true);
      case Term.Not(var claim) -> claim(claim, false);
      case Term.And(var terms) -> terms.stream().map(this::operand).collect(joining(" and "));
      case Term.Or(var terms) -> terms.stream().map(this::operand).collect(joining(" or "));
    };
  }

  /** A probe's atom as its settler sees it: with the trigger's values, and no place. */
  public String asked(AtomProbe probe, Event event) {
    return probe.name()
        + tests(
            probe.atom().tests(), field -> literal(FieldTests.valueOf(event, field), field.type()));
  }

  public String place(Place place) {
    return switch (place) {
      case Place.Here() -> "here";
      case Place.Addressed(var field) -> field(field);
      case Place.Named named -> named.name();
    };
  }

  /** A field of the triggering event. */
  public String field(Field field) {
    return ((Trigger.OnEvent) trigger).variable() + "." + field.name();
  }

  private String claim(Term.Claim claim, boolean holds) {
    return switch (claim) {
      case Term.Count(int probe, long from, long to, long least) when least == 1 && from >= 0 ->
          ahead(from, to, holds) + not(holds) + atom(probe);
      case Term.Count(int probe, long from, long to, long least) when least == 1 && to <= 0 ->
          back(-to, -from, holds) + not(holds) + atom(probe);
      case Term.Count(int probe, long from, long to, long least) when to < FOREVER ->
          "count[" + from + "," + to + "](" + atom(probe) + ")" + compared(least, holds);
      case Term.Count(int probe, long from, _, _) ->
          of(
              signed(
                  Terms.or(
                      new Term.Count(probe, from, -1, 1), new Term.Count(probe, 0, FOREVER, 1)),
                  holds),
              true);
      case Term.Nodes(int probe, _, long at, long least) when least == 1 ->
          after(at) + not(holds) + atom(probe);
      case Term.Nodes(int probe, _, long at, long least) ->
          after(at) + "nodes(" + atom(probe) + ")" + compared(least, holds);
      case Term.Until(var sides, _, long from, long to) when sides.hold() == Truth.TRUE ->
          ahead(from, to, holds) + operand(signed(sides.goal(), holds));
      case Term.Since(var sides, long at, long from, long to) when sides.hold() == Truth.TRUE ->
          after(at) + back(from, to, holds) + operand(signed(sides.goal(), holds));
      case Term.Until(var sides, long at, long from, long to) ->
          after(at)
              + not(holds)
              + binary(sides.hold(), "until" + window(from - at, plus(to, -at)), sides.goal());
      case Term.Unless(var sides, long at) ->
          after(at) + not(holds) + binary(sides.hold(), "unless", sides.goal());
      case Term.Since(var sides, long at, long from, long to) ->
          after(at) + not(holds) + binary(sides.hold(), "since" + window(from, to), sides.goal());
    };
  }

  private String of(Term term, boolean enclosed) {
    return enclosed ? "(" + of(term) + ")" : of(term);
  }

  private String operand(Term term) {
    return of(term, term instanceof Term.And || term instanceof Term.Or);
  }

  private String binary(Term hold, String operator, Term goal) {
    return "(" + operand(hold) + " " + operator + " " + operand(goal) + ")";
  }

  private static Term signed(Term term, boolean holds) {
    return holds ? term : Terms.not(term);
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
    AtomProbe probe = (AtomProbe) plan.probe(number);
    return probe.name()
        + tests(probe.atom().tests(), this::field)
        + " at "
        + place(probe.atom().place());
  }

  private String tests(List<FieldTest> tests, Function<Field, String> bound) {
    return tests.isEmpty()
        ? ""
        : tests.stream().map(test -> test(test, bound)).collect(joining(", ", "(", ")"));
  }

  private String test(FieldTest test, Function<Field, String> bound) {
    FieldType type = test.field().type();
    return test.field().name()
        + " "
        + switch (test) {
          case FieldTest.Bound(_, var comparison, var field) ->
              comparison.symbol() + " " + bound.apply(field);
          case FieldTest.Constant(_, var comparison, var value) ->
              comparison.symbol() + " " + literal(value, type);
          case FieldTest.OneOf(_, var values) ->
              values.stream().map(each -> literal(each, type)).collect(joining(", ", "in [", "]"));
        };
  }

  private String literal(Literal value, FieldType type) {
    String text = Literals.write(value, type, plan.version().ruleSet().topology());
    return type == FieldType.INT || type == FieldType.BOOL
        ? text
        : Json.write(out -> out.writeString(text));
  }
}
