package obligo.language;

import java.math.BigDecimal;
import java.util.stream.Stream;
import obligo.model.Field;
import obligo.model.FieldType;

/** One side of a comparison, with its types checked. */
public sealed interface Value {
  /** Its constants, fields and aggregates, in the order of the text. Aggregates are not entered. */
  default Stream<Value> leaves() {
    return this instanceof Arithmetic(var left, _, var right)
        ? Stream.concat(left.leaves(), right.leaves())
        : Stream.of(this);
  }

  /** An int or a decimal. */
  record Numeral(BigDecimal number) implements Value {}

  /** A text, a bool, a uuid or a node. */
  record Constant(FieldType type, Literal literal) implements Value {}

  sealed interface FieldValue extends Value {
    Field field();
  }

  /** A field of the event that is being tested. It stands only in a test. */
  record OwnField(Field field) implements FieldValue {}

  record BoundField(Variable event, Field field) implements FieldValue {}

  /** To the left of {@code /} and {@code %} is an int, and to the right a numeral above 0. */
  record Arithmetic(Value left, Operator operator, Value right) implements Value {}

  /** A number about an atom's matches. It never stands in a test. */
  sealed interface Aggregate extends Value {
    Window window();

    Formula.Atom atom();
  }

  record NodeCount(Formula.Atom atom) implements Aggregate {
    @Override
    public Window window() {
      return new Window(0, 0);
    }
  }

  record EventCount(Window window, Formula.EventAtom atom) implements Aggregate {}

  record FieldSummary(Summary summary, Window window, Field field, Formula.EventAtom atom)
      implements Aggregate {}

  enum Summary {
    SUM,
    MIN,
    MAX,
    DISTINCT
  }

  enum Operator {
    PLUS("+"),
    MINUS("-"),
    TIMES("*"),
    DIVIDE("/"),
    REMAINDER("%");

    private final String symbol;

    Operator(String symbol) {
      this.symbol = symbol;
    }

    public String symbol() {
      return symbol;
    }
  }
}
