package obligo.language;

import java.util.List;
import java.util.stream.Stream;

/**
 * A checked statement about values. {@link Conditions} gives its meaning. As a formula it is one of
 * the first four kinds, and the others stand only in tests.
 */
public sealed interface Condition {
  /** The {@linkplain Value#leaves leaves} of its values, in the order of the text. */
  default Stream<Value> leaves() {
    return switch (this) {
      case Compare(var left, _, var right) -> Stream.concat(left.leaves(), right.leaves());
      case In in -> in.value().leaves();
      case Like like -> Stream.of(like.field());
      case Has(var field) -> Stream.of(field);
      case Before _, After _ -> Stream.empty();
      case Negation(var operand) -> operand.leaves();
      case All(var operands) -> operands.stream().flatMap(Condition::leaves);
      case Any(var operands) -> operands.stream().flatMap(Condition::leaves);
    };
  }

  /** If just one side is a lone {@link Value.OwnField}, it is the left. */
  record Compare(Value left, Comparison comparison, Value right) implements Condition {
    /** Whether it fixes a field of the tested event to a value that names none of that event's. */
    public boolean isKey() {
      return comparison == Comparison.EQUAL
          && left instanceof Value.OwnField
          && right.leaves().noneMatch(Value.OwnField.class::isInstance);
    }
  }

  /** {@code in}, or {@code not in} if it is negated. The options are numerals or constants. */
  record In(Value value, boolean negated, List<Value> options) implements Condition {}

  record Like(Value.FieldValue field, TextPattern pattern) implements Condition {}

  record Has(Value.FieldValue field) implements Condition {}

  record Before(Variable event) implements Condition {}

  record After(Variable event) implements Condition {}

  record Negation(Condition operand) implements Condition {}

  record All(List<Condition> operands) implements Condition {}

  record Any(List<Condition> operands) implements Condition {}
}
