package obligo.language.compiler;

import static obligo.language.compiler.Tokens.word;

import java.util.List;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.TextPattern;
import obligo.language.Value;
import obligo.language.Variable;
import obligo.language.compiler.ValueChecker.Typed;
import obligo.language.syntax.OblParser;
import obligo.language.syntax.OblParser.BothContext;
import obligo.language.syntax.OblParser.CheckContext;
import obligo.language.syntax.OblParser.ComparisonContext;
import obligo.language.syntax.OblParser.ConditionContext;
import obligo.language.syntax.OblParser.TestContext;
import obligo.language.syntax.OblParser.ValueContext;
import obligo.model.FieldType;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks conditions, and the tests that join them. */
record ConditionChecker(Scope scope) {
  Condition test(TestContext test) {
    List<BothContext> options = test.both();
    return options.size() == 1
        ? both(options.getFirst())
        : new Condition.Any(options.stream().map(this::both).toList());
  }

  Condition condition(ConditionContext condition) {
    if (condition.HAS() != null) {
      return new Condition.Has(scope.field(condition.path()));
    }
    var values = new ValueChecker(scope, scope.tested() == null ? null : condition.getStart());
    if (condition.comparison() != null) {
      return compare(values, condition);
    }
    Typed left = values.value(condition.left);
    if (condition.list() == null) {
      return like(left, condition);
    }
    return new Condition.In(
        left.value(),
        condition.NOT() != null,
        condition.list().literal().stream()
            .map(
                option ->
                    values.literalFor(left, scope.parameters().resolve(Tokens.literal(option))))
            .toList());
  }

  private Condition both(BothContext both) {
    List<CheckContext> parts = both.check();
    return parts.size() == 1
        ? check(parts.getFirst())
        : new Condition.All(parts.stream().map(this::check).toList());
  }

  private Condition check(CheckContext check) {
    if (check.check() != null) {
      return new Condition.Negation(check(check.check()));
    }
    if (check.ORDER() != null) {
      Variable event = scope.variable(check.name());
      return word(check).equals("before")
          ? new Condition.Before(event)
          : new Condition.After(event);
    }
    return check.test() == null ? condition(check.condition()) : test(check.test());
  }

  private Condition like(Typed left, ConditionContext condition) {
    if (!(left.value() instanceof Value.FieldValue field) || left.type() != FieldType.TEXT) {
      throw new Mistake(
          condition,
          left.describe() + ", but 'like' takes a field of type text; compare it with ==");
    }
    Token pattern = scope.parameters().resolve(condition.pattern);
    if (pattern.getType() != OblParser.STRING) {
      throw new Mistake(
          pattern, "this parameter is " + pattern.getText() + "; list strings for it");
    }
    return new Condition.Like(
        field, new TextPattern(Tokens.string(pattern), condition.folding != null));
  }

  private Condition compare(ValueChecker values, ConditionContext condition) {
    Comparison comparison = comparison(condition.comparison());
    Token leftLiteral = values.loneLiteral(condition.left);
    Token rightLiteral = literalOrSlip(values, condition.right);
    boolean rightDecides = leftLiteral != null && rightLiteral == null;
    Typed typed = values.value(rightDecides ? condition.right : condition.left);
    if (typed.type() != FieldType.INT
        && comparison != Comparison.EQUAL
        && comparison != Comparison.NOT_EQUAL) {
      throw new Mistake(
          condition.comparison(),
          typed.describe() + ", and only numbers are ordered; use ==, != or in");
    }
    Token literal = rightDecides ? leftLiteral : rightLiteral;
    Value other =
        literal == null
            ? alike(typed, values.value(condition.right))
            : values.literalFor(typed, literal);
    Value left = rightDecides ? other : typed.value();
    Value right = rightDecides ? typed.value() : other;
    return right instanceof Value.OwnField && !(left instanceof Value.OwnField)
        ? new Condition.Compare(right, comparison.mirrored(), left)
        : new Condition.Compare(left, comparison, right);
  }

  /** A lone word that is no field was most likely meant as a literal, and is refused as one. */
  private @Nullable Token literalOrSlip(ValueChecker values, ValueContext value) {
    Token first = value.getStart();
    boolean slip =
        first.equals(value.getStop())
            && first.getType() == OblParser.NAME
            && scope.tested() != null
            && !first.getText().contains("-")
            && scope.tested().field(first.getText()).isEmpty();
    return slip ? first : values.loneLiteral(value);
  }

  private static Value alike(Typed left, Typed right) {
    if (left.type() != right.type()) {
      throw new Mistake(
          right.source(),
          left.describe() + ", but " + right.describe() + "; compare fields of one type");
    }
    return right.value();
  }

  private static Comparison comparison(ComparisonContext comparison) {
    String symbol = word(comparison);
    for (Comparison each : Comparison.values()) {
      if (each.symbol().equals(symbol)) {
        return each;
      }
    }
    throw new AssertionError("the grammar has a comparison that the language lacks: " + symbol);
  }
}
