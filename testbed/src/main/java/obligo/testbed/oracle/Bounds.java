package obligo.testbed.oracle;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collections;
import java.util.List;
import obligo.language.Comparison;
import obligo.language.Value;

/** What is known of a number. Any end beyond {@link #FAR} stands for no limit. */
record Bounds(BigDecimal least, BigDecimal most) {
  /** More than any product that a test's rules can make. */
  private static final BigDecimal FAR = new BigDecimal("1e200");

  /** No test's divisors can bring this down to {@link #FAR}. */
  private static final BigDecimal ENDLESS = new BigDecimal("1e400");

  Bounds {
    least = least.compareTo(FAR.negate()) < 0 ? ENDLESS.negate() : least;
    most = most.compareTo(FAR) > 0 ? ENDLESS : most;
  }

  static Bounds exactly(BigDecimal number) {
    return new Bounds(number, number);
  }

  Bounds orMore() {
    return new Bounds(least, ENDLESS);
  }

  Bounds orLess() {
    return new Bounds(ENDLESS.negate(), most);
  }

  Bounds apply(Value.Operator operator, Bounds other) {
    return switch (operator) {
      case PLUS -> new Bounds(least.add(other.least), most.add(other.most));
      case MINUS -> new Bounds(least.subtract(other.most), most.subtract(other.least));
      case TIMES -> times(other);
      case DIVIDE -> new Bounds(quotient(least, other.least), quotient(most, other.least));
      case REMAINDER ->
          least.compareTo(most) == 0
              ? exactly(least.subtract(quotient(least, other.least).multiply(other.least)))
              : new Bounds(BigDecimal.ZERO, other.least.subtract(BigDecimal.ONE));
    };
  }

  /** Gives a {@link Certainty}. */
  long compare(Comparison comparison, Bounds other) {
    long below = isBelow(other);
    long above = other.isBelow(this);
    return switch (comparison) {
      case LESS -> below;
      case GREATER -> above;
      case AT_MOST -> -above;
      case AT_LEAST -> -below;
      case EQUAL -> -Math.max(below, above);
      case NOT_EQUAL -> Math.max(below, above);
    };
  }

  private long isBelow(Bounds other) {
    if (most.compareTo(other.least) < 0) {
      return Certainty.TRUE;
    }
    return least.compareTo(other.most) >= 0 ? Certainty.FALSE : Certainty.UNKNOWN;
  }

  private Bounds times(Bounds other) {
    List<BigDecimal> ends =
        List.of(
            least.multiply(other.least),
            least.multiply(other.most),
            most.multiply(other.least),
            most.multiply(other.most));
    return new Bounds(Collections.min(ends), Collections.max(ends));
  }

  private static BigDecimal quotient(BigDecimal dividend, BigDecimal divisor) {
    return dividend.divide(divisor, 0, RoundingMode.FLOOR);
  }
}
