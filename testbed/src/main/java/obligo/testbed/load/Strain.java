package obligo.testbed.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import obligo.language.BasicForms;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Formula.EventAtom;
import obligo.language.Literal;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Trigger;
import obligo.language.Window;
import obligo.model.Epochs;
import obligo.model.Field;
import obligo.model.FieldType;

/** A way to make a rule set harder for the engine, while the instances per event stay the same. */
public enum Strain {
  NONE("as written"),
  RULES("10 times the rules"),
  SHAPES("100 times the shapes"),
  DEADLINES("deadlines 1000 times longer");

  /**
   * Nine rules in ten have a trigger, so cutting each of those in eleven makes ten times as many.
   */
  private static final int BANDS = 11;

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

  /** Whether the workload's oracle still knows the verdicts. */
  boolean keepsVerdicts() {
    return this != DEADLINES;
  }

  /** The rules under this strain, and for each the number of the rule that it came from. */
  record Strained(RuleSet rules, List<Integer> origins) {}

  Strained apply(RuleSet written) {
    List<Rule> rules = new ArrayList<>();
    List<Integer> origins = new ArrayList<>();
    for (int number = 0; number < written.rules().size(); number++) {
      List<Rule> made = apply(written.rules().get(number), number % MORE_SHAPES);
      rules.addAll(made);
      origins.addAll(Collections.nCopies(made.size(), number));
    }
    return new Strained(written.withRules(rules), origins);
  }

  private List<Rule> apply(Rule rule, int variant) {
    return switch (this) {
      case NONE -> List.of(rule);
      case RULES -> cutByAmount(rule);
      case SHAPES -> List.of(new Rewrite(atom -> padded(atom, variant), w -> w).of(rule));
      case DEADLINES -> List.of(new Rewrite(atom -> atom, Strain::longer).of(rule));
    };
  }

  /** Rules that share the triggers of this one out between them. */
  private static List<Rule> cutByAmount(Rule rule) {
    if (!(rule.trigger() instanceof Trigger.OnEvent on)) {
      return List.of(rule);
    }
    Field amount = on.type().field("amount").orElseThrow();
    List<Rule> parts = new ArrayList<>();
    for (int band = 0; band < BANDS; band++) {
      List<FieldTest> tests = new ArrayList<>(on.tests());
      tests.add(new FieldTest.Constant(amount, Comparison.AT_LEAST, edge(band)));
      tests.add(new FieldTest.Constant(amount, Comparison.LESS, edge(band + 1)));
      var trigger = new Trigger.OnEvent(on.variable(), on.type(), tests, on.place());
      parts.add(new Rule(rule.name() + "_" + band, "", rule.labels(), trigger, rule.formula()));
    }
    return parts;
  }

  /** The bands double in width, and most amounts fall in the inner ones. */
  private static Literal edge(int band) {
    return new Literal.Word(
        band == 0 ? Long.MIN_VALUE : band == BANDS ? Long.MAX_VALUE : 64L << band);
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
    Rule of(Rule rule) {
      return new Rule(rule.name(), "", rule.labels(), rule.trigger(), of(rule.formula()));
    }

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
        default -> throw BasicForms.unexpected(formula);
      };
    }
  }
}
