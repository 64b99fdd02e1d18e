package obligo.language.compiler;

import java.util.Arrays;
import java.util.Locale;
import obligo.language.Formula;
import obligo.language.Value;
import obligo.language.Value.Operator;
import obligo.language.Window;
import obligo.language.syntax.OblParser;
import obligo.language.syntax.OblParser.AggregateContext;
import obligo.language.syntax.OblParser.FactorContext;
import obligo.language.syntax.OblParser.ProductContext;
import obligo.language.syntax.OblParser.ValueContext;
import obligo.model.Field;
import obligo.model.FieldType;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/**
 * Checks values: their fields, arithmetic and aggregates.
 *
 * @param firstWord of a test, where {@code true} and {@code false} are fields
 */
record ValueChecker(Scope scope, @Nullable Token firstWord) {
  /** A value, with the text that it was read from. Every number is of type int. */
  record Typed(Value value, FieldType type, boolean decimal, ParserRuleContext source) {
    String typeName() {
      return decimal ? "decimal" : type.name().toLowerCase(Locale.ROOT);
    }

    String describe() {
      return "'" + Tokens.source(source) + "' is of type " + typeName();
    }
  }

  Typed value(ValueContext value) {
    Typed left = product(value.product(0));
    for (int i = 0; i < value.operators.size(); i++) {
      left = calculate(left, value.operators.get(i), product(value.product(i + 1)), value);
    }
    return left;
  }

  /**
   * The token of a value that is a lone literal, whose type depends on what it is compared with.
   */
  @Nullable Token loneLiteral(ValueContext value) {
    if (!value.operators.isEmpty() || !value.product(0).operators.isEmpty()) {
      return null;
    }
    FactorContext factor = value.product(0).factor(0);
    return factor.value() == null ? literalIn(factor) : loneLiteral(factor.value());
  }

  /** A literal that is compared with another value. */
  Value literalFor(Typed other, Token token) {
    var literals = new LiteralChecker(scope.declared().topology(), other::describe);
    return other.type == FieldType.INT
        ? new Value.Numeral(literals.number(token))
        : new Value.Constant(other.type, literals.literal(other.type, token));
  }

  private Typed product(ProductContext product) {
    Typed left = factor(product.factor(0));
    for (int i = 0; i < product.operators.size(); i++) {
      left = calculate(left, product.operators.get(i), factor(product.factor(i + 1)), product);
    }
    return left;
  }

  private static Typed calculate(Typed left, Token symbol, Typed right, ParserRuleContext whole) {
    requireNumber(left, symbol.getText());
    requireNumber(right, symbol.getText());
    Operator operator =
        Arrays.stream(Operator.values())
            .filter(each -> each.symbol().equals(symbol.getText()))
            .findFirst()
            .orElseThrow();
    if (operator == Operator.DIVIDE || operator == Operator.REMAINDER) {
      if (left.decimal) {
        throw new Mistake(
            symbol,
            "'" + symbol.getText() + "' would round a decimal; multiply the other side instead");
      }
      if (right.decimal || !(right.value instanceof Value.Numeral(var by)) || by.signum() <= 0) {
        throw new Mistake(
            right.source,
            "'"
                + symbol.getText()
                + "' takes a whole number above 0 here; write one, or multiply the other side instead");
      }
    }
    var result = new Value.Arithmetic(left.value, operator, right.value);
    if (depth(result) > DeclarationReader.MAX_NESTING) {
      throw new Mistake(
          symbol,
          "this calculation is more than "
              + DeclarationReader.MAX_NESTING
              + " steps deep; shorten it");
    }
    return new Typed(result, FieldType.INT, left.decimal || right.decimal, whole);
  }

  private static int depth(Value value) {
    return value instanceof Value.Arithmetic(var left, _, var right)
        ? 1 + Math.max(depth(left), depth(right))
        : 0;
  }

  private Typed factor(FactorContext factor) {
    if (factor.value() != null) {
      return value(factor.value());
    }
    if (factor.aggregate() != null) {
      return aggregate(factor.aggregate());
    }
    Token literal = literalIn(factor);
    if (literal == null) {
      Value.FieldValue value = scope.field(factor.reference());
      return typed(value, value.field(), factor);
    }
    if (Tokens.isNumber(literal)) {
      boolean decimal = literal.getType() == OblParser.DECIMAL;
      return new Typed(new Value.Numeral(Tokens.number(literal)), FieldType.INT, decimal, factor);
    }
    if (literal.getType() == OblParser.DURATION) {
      throw new Mistake(literal, "a duration stands only in a window; write a number here");
    }
    FieldType type = Tokens.isBool(literal) ? FieldType.BOOL : FieldType.TEXT;
    var literals = new LiteralChecker(scope.declared().topology(), () -> "this is a literal");
    return new Typed(
        new Value.Constant(type, literals.literal(type, literal)), type, false, factor);
  }

  private @Nullable Token literalIn(FactorContext factor) {
    Token token = factor.getStart();
    boolean isBool =
        Tokens.isBool(token) && token.equals(factor.getStop()) && !token.equals(firstWord);
    return factor.constant != null || isBool ? scope.parameters().resolve(token) : null;
  }

  private Typed aggregate(AggregateContext aggregate) {
    Token operator = aggregate.getStart();
    String word = operator.getText();
    if (scope.tested() != null) {
      throw new Mistake(
          operator,
          "a test cannot hold '"
              + word
              + "'; bind the event with 'some', and compare after 'then'");
    }
    Window window = new WindowChecker(scope).window(operator, aggregate.window());
    var atoms = new AtomChecker(scope);
    boolean counts = word.equals("nodes") || word.equals("count");
    if (counts == (aggregate.summed != null)) {
      throw new Mistake(
          operator,
          "write "
              + word
              + (word.equals("nodes") ? "" : "[0,30]")
              + (counts ? "(ATOM)" : "(FIELD of ATOM)"));
    }
    if (word.equals("nodes")) {
      return new Typed(
          new Value.NodeCount(atoms.atom(aggregate.atom())), FieldType.INT, false, aggregate);
    }
    Formula.EventAtom atom = atoms.eventAtom(aggregate.atom(), word + " takes events");
    if (counts) {
      return new Typed(new Value.EventCount(window, atom), FieldType.INT, false, aggregate);
    }
    Field field = Declarations.field(atom.type(), aggregate.summed);
    var summary = Value.Summary.valueOf(word.toUpperCase(Locale.ROOT));
    var value = new Value.FieldSummary(summary, window, field, atom);
    if (summary == Value.Summary.DISTINCT) {
      return new Typed(value, FieldType.INT, false, aggregate);
    }
    requireNumber(typed(value, field, aggregate.summed), word);
    return typed(value, field, aggregate);
  }

  static Typed typed(Value value, Field field, ParserRuleContext source) {
    return new Typed(value, field.type(), field.declared().decimal(), source);
  }

  private static void requireNumber(Typed operand, String operator) {
    if (operand.type != FieldType.INT) {
      throw new Mistake(
          operand.source,
          operand.describe() + ", but '" + operator + "' takes numbers; use an int or a decimal");
    }
  }
}
