package obligo.testbed.load;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Formula.EventAtom;
import obligo.language.Literal;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Window;
import obligo.model.Epochs;
import obligo.model.Field;
import obligo.model.FieldType;

/** A way to make a rule set harder for the engine, while the instances per event stay the same. */
enum Strain {
  NONE("as written"),
  RULES("10 times the rules"),
  SHAPES("100 times the shapes"),
  DEADLINES("deadlines 1000 times longer");

  private static final int MORE_RULES = 10;
  private static final int MORE_SHAPES = 100;
  private static final int LONGER_DEADLINES = 1000;

  private static final List<Comparison> HARMLESS =
      List.of(
          Comparison.NOT_EQUAL,
          Comparison.LESS,
          Comparison.AT_MOST,
          Comparison.GREATER,
          Comparison.AT_LEAST);

  final String description;

  Strain(String description) {
    this.description = description;
  }

  int rules(int asWritten) {
    return this == RULES ? asWritten * MORE_RULES : asWritten;
  }

  /** Whether the workload's oracle still knows the verdicts. */
  boolean keepsVerdicts() {
    return this != DEADLINES;
  }

  RuleSet apply(RuleSet written) {
    List<Rule> rules = new ArrayList<>();
    for (Rule rule : written.rules()) {
      int variant = rules.size() % MORE_SHAPES;
      Formula formula =
          switch (this) {
            case NONE, RULES -> rule.formula();
            case SHAPES ->
                new Rewrite(atom -> padded(atom, variant), window -> window).of(rule.formula());
            case DEADLINES -> new Rewrite(atom -> atom, Strain::longer).of(rule.formula());
          };
      rules.add(new Rule(rule.name(), rule.description(), rule.labels(), rule.trigger(), formula));
    }
    return new RuleSet(written.topology(), written.schema(), written.states(), rules);
  }

  private static Window longer(Window window) {
    return window.to() <= window.from() || window.to() <= 0 || window.to() == Epochs.FOREVER
        ? window
        : new Window(window.from(), window.to() * LONGER_DEADLINES);
  }

  /**
   * Adds tests that every event of the workload passes. The variant's digits in base 3 say how many
   * there are of each comparison, so no two variants are alike even with their constants lifted
   * out.
   */
  private static EventAtom padded(EventAtom atom, int variant) {
    Field number =
        atom.type().fields().stream()
            .filter(field -> field.type() == FieldType.INT)
            .findFirst()
            .orElseThrow();
    List<FieldTest> tests = new ArrayList<>(atom.tests());
    int digits = variant;
    for (Comparison comparison : HARMLESS) {
      for (int i = 1; i <= digits % 3; i++) {
        long unreached = comparison.holds(0, -i) ? -i : Long.MAX_VALUE - i;
        tests.add(new FieldTest.Constant(number, comparison, new Literal.Word(unreached)));
      }
      digits /= 3;
    }
    return new EventAtom(atom.type(), tests, atom.place());
  }

  /** Replaces a formula's event atoms, and its windows that look ahead. */
  private record Rewrite(UnaryOperator<EventAtom> atoms, UnaryOperator<Window> deadlines) {
    Formula of(Formula formula) {
      return switch (formula) {
        case EventAtom atom -> atoms.apply(atom);
        case Formula.StateAtom _, Formula.Nodes _ -> formula;
        case Formula.Count(var w, var atom, var comparison, var bound) ->
            new Formula.Count(deadlines.apply(w), atoms.apply(atom), comparison, bound);
        case Formula.Not(var f) -> new Formula.Not(of(f));
        case Formula.And(var parts) -> new Formula.And(parts.stream().map(this::of).toList());
        case Formula.Or(var parts) -> new Formula.Or(parts.stream().map(this::of).toList());
        case Formula.Implies(var f, var g) -> new Formula.Implies(of(f), of(g));
        case Formula.Eventually(var w, var f) -> new Formula.Eventually(deadlines.apply(w), of(f));
        case Formula.Always(var w, var f) -> new Formula.Always(deadlines.apply(w), of(f));
        case Formula.Once(var w, var f) -> new Formula.Once(w, of(f));
        case Formula.Historically(var w, var f) -> new Formula.Historically(w, of(f));
        case Formula.Until(var f, var w, var g) ->
            new Formula.Until(of(f), deadlines.apply(w), of(g));
        case Formula.Unless(var f, var g) -> new Formula.Unless(of(f), of(g));
        case Formula.Since(var f, var w, var g) -> new Formula.Since(of(f), w, of(g));
      };
    }
  }
}
