package obligo.monitor.explain;

import static java.util.stream.Collectors.joining;
import static obligo.engine.explain.Phrases.after;
import static obligo.engine.explain.Phrases.ahead;
import static obligo.engine.explain.Phrases.back;
import static obligo.engine.explain.Phrases.compared;
import static obligo.engine.explain.Phrases.not;
import static obligo.engine.explain.Phrases.window;
import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import obligo.engine.explain.Phrases;
import obligo.language.Place;
import obligo.language.Trigger;
import obligo.model.Event;
import obligo.model.Field;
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
  private final Phrases phrases;

  public FormulaPrinter(Plan plan, Trigger trigger) {
    this.plan = plan;
    phrases = new Phrases(plan.version().ruleSet().topology(), trigger);
  }

  /** What follows {@code on}. */
  public String trigger() {
    return phrases.trigger();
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
    return phrases.asked(query.name(), query.atom().tests(), event);
  }

  public String place(Place place) {
    return phrases.place(place);
  }

  /** A field of the triggering event. */
  public String field(Field field) {
    return phrases.field(field);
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

  private String atom(int number) {
    return phrases.atom(((AtomQuery) plan.query(number)).atom());
  }
}
