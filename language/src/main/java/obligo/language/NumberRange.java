package obligo.language;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** All that is known of a number: the least and the greatest that it can be. Nothing overflows. */
public record NumberRange(End least, End greatest) {
  public static final NumberRange ANY = new NumberRange(End.LOWEST, End.HIGHEST);

  /**
   * A number, or no limit.
   *
   * @param unlimited -1 or 1 for no limit below or above, and then the number is zero; else 0
   */
  public record End(int unlimited, BigDecimal number) implements Comparable<End> {
    static final End LOWEST = new End(-1, BigDecimal.ZERO);
    static final End HIGHEST = new End(1, BigDecimal.ZERO);

    @Override
    public int compareTo(End other) {
      return unlimited != other.unlimited
          ? Integer.compare(unlimited, other.unlimited)
          : number.compareTo(other.number);
    }

    private End plus(End other) {
      return unlimited != 0
          ? this
          : other.unlimited != 0 ? other : new End(0, number.add(other.number));
    }

    private End negated() {
      return new End(-unlimited, number.negate());
    }

    private End times(End other) {
      return unlimited == 0 && other.unlimited == 0
          ? new End(0, number.multiply(other.number))
          : new End(sign() * other.sign(), BigDecimal.ZERO);
    }

    private End over(End divisor) {
      return new End(unlimited, number.divide(divisor.number, 0, RoundingMode.FLOOR));
    }

    private End min(End other) {
      return compareTo(other) <= 0 ? this : other;
    }

    private End max(End other) {
      return compareTo(other) >= 0 ? this : other;
    }

    private int sign() {
      return unlimited + number.signum();
    }
  }

  public static NumberRange exactly(BigDecimal number) {
    var end = new End(0, number);
    return new NumberRange(end, end);
  }

  public static NumberRange between(BigDecimal least, BigDecimal greatest) {
    return new NumberRange(new End(0, least), new End(0, greatest));
  }

  public static NumberRange atLeast(BigDecimal least) {
    return new NumberRange(new End(0, least), End.HIGHEST);
  }

  public static NumberRange atMost(BigDecimal greatest) {
    return new NumberRange(End.LOWEST, new End(0, greatest));
  }

  public boolean isExact() {
    return least.compareTo(greatest) == 0;
  }

  /** A divisor must be one number, above 0. */
  public NumberRange apply(Value.Operator operator, NumberRange right) {
    return switch (operator) {
      case PLUS -> new NumberRange(least.plus(right.least), greatest.plus(right.greatest));
      case MINUS ->
          new NumberRange(
              least.plus(right.greatest.negated()), greatest.plus(right.least.negated()));
      case TIMES -> {
        NumberRange one = times(right.least);
        NumberRange other = right.isExact() ? one : times(right.greatest);
        yield new NumberRange(one.least.min(other.least), one.greatest.max(other.greatest));
      }
      case DIVIDE -> new NumberRange(least.over(right.least), greatest.over(right.least));
      case REMAINDER ->
          isExact()
              ? exactly(least.number.subtract(least.over(right.least).times(right.least).number))
              : between(BigDecimal.ZERO, right.least.number.subtract(BigDecimal.ONE));
    };
  }

  private NumberRange times(End factor) {
    End one = least.times(factor);
    End other = isExact() ? one : greatest.times(factor);
    return new NumberRange(one.min(other), one.max(other));
  }

  /** Looks only at the ends of the two ranges. */
  public Truth compare(Comparison comparison, NumberRange right) {
    return switch (comparison) {
      case LESS ->
          isBelow(right)
              ? Truth.TRUE
              : least.compareTo(right.greatest) >= 0 ? Truth.FALSE : Truth.UNKNOWN;
      case EQUAL ->
          isBelow(right) || right.isBelow(this)
              ? Truth.FALSE
              : isExact() && right.isExact() ? Truth.TRUE : Truth.UNKNOWN;
      case GREATER -> right.compare(Comparison.LESS, this);
      case AT_LEAST -> compare(Comparison.LESS, right).not();
      case AT_MOST -> compare(Comparison.GREATER, right).not();
      case NOT_EQUAL -> compare(Comparison.EQUAL, right).not();
    };
  }

  private boolean isBelow(NumberRange other) {
    return greatest.compareTo(other.least) < 0;
  }
}
