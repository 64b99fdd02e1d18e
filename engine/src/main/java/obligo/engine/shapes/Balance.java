package obligo.engine.shapes;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.Value;
import obligo.logic.Formula;
import obligo.logic.Glossary;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Field;
import obligo.planner.Query;
import obligo.planner.RulePlan;
import org.jspecify.annotations.Nullable;

/**
 * A rule that only compares sums, fields of its trigger and numbers, such as {@code
 * sum[0,27](amount of capture(id == h.id) at h.settle) <= h.amount}. With all on one side and in
 * whole numbers, it holds if that <b>balance</b> is not negative. Nearly all instances do, and the
 * evaluator would read dozens of objects to say so. It still judges all the others.
 *
 * <pre>
 * term | slot, or -1 for the trigger | word of a report or the trigger | first | last | weight |
 * </pre>
 */
public final class Balance {
  /** In place of a slot. */
  public static final int NONE = -1;

  private static final int SLOT = 0;
  private static final int WORD = 1;
  private static final int FIRST = 2;
  private static final int LAST = 3;
  private static final int WEIGHT = 4;
  private static final int WIDTH = 5;

  /** Adds up what has been answered for one instance. */
  public interface Sums {
    /** Of one word of a slot's reports, in epochs that are counted from the instance's. */
    long sum(int slot, int word, long first, long last);
  }

  /** A numeral, a field or a sum, and what a unit of it adds to the balance. */
  private record Part(Value leaf, BigDecimal weight) {}

  private final long[] terms;
  private final long constant;
  private final long first;
  private final long last;
  private final int debit;

  private Balance(RulePlan rule, List<Formula.Span> spans, List<Part> parts, boolean isStrict) {
    int scale = parts.stream().mapToInt(part -> part.weight.scale()).reduce(0, Math::max);
    first = spans.stream().mapToLong(Formula.Span::from).min().orElseThrow();
    last = spans.stream().mapToLong(Formula.Span::to).max().orElseThrow();
    terms =
        new long[WIDTH * (int) parts.stream().filter(part -> fieldOf(part.leaf) != null).count()];
    long numerals = isStrict ? -1 : 0;
    int lastDebit = NONE;
    int at = 0;
    int sums = 0;
    for (Part part : parts) {
      long weight = part.weight.scaleByPowerOfTen(scale).longValueExact();
      Field field = fieldOf(part.leaf);
      if (field == null) {
        numerals = Math.addExact(numerals, weight);
        continue;
      }
      terms[at + SLOT] = NONE;
      terms[at + WORD] = field.slot();
      terms[at + WEIGHT] = weight;
      if (part.leaf instanceof Value.Aggregate) {
        Formula.Span span = spans.get(sums++);
        var query = (Query.Events) rule.lookups().get(span.slot()).query();
        terms[at + SLOT] = span.slot();
        terms[at + WORD] =
            Objects.requireNonNull(query.reported()).projection().packed(field).slot();
        terms[at + FIRST] = span.from();
        terms[at + LAST] = span.to();
        // A test may rule out the last epochs of a window, and then none need wait for them.
        boolean hasTests = !glossaryOf(rule).atoms().get(span.slot()).tests().isEmpty();
        lastDebit = weight < 0 && span.to() == last && !hasTests ? span.slot() : lastDebit;
      }
      at += WIDTH;
    }
    constant = numerals;
    debit = lastDebit;
  }

  /** Null unless the rule has this form, and its numbers fit in 64 bits. */
  static @Nullable Balance of(RulePlan rule) {
    if (!(rule.formula() instanceof Formula.Holds holds)
        || holds.spans().isEmpty()
        || holds.spans().stream().anyMatch(span -> span.to() == Epochs.FOREVER)
        || !(glossaryOf(rule).conditions().get(holds.condition())
            instanceof Condition.Compare(var left, var comparison, var right))
        || comparison == Comparison.EQUAL
        || comparison == Comparison.NOT_EQUAL) {
      return null;
    }
    BigDecimal sign = BigDecimal.valueOf(comparison.holds(1, 0) ? 1 : -1);
    List<Part> parts = new ArrayList<>();
    try {
      return split(left, sign, parts) && split(right, sign.negate(), parts)
          ? new Balance(rule, holds.spans(), parts, !comparison.holds(0, 0))
          : null;
    } catch (ArithmeticException e) {
      // The evaluator's numbers have no limit.
      return null;
    }
  }

  private static Glossary glossaryOf(RulePlan rule) {
    return Objects.requireNonNull(rule.glossary());
  }

  /** Adds the parts of a value in the order of the text. False if it is not linear. */
  private static boolean split(Value value, BigDecimal weight, List<Part> parts) {
    if (value instanceof Value.Numeral(var number)) {
      return parts.add(new Part(value, weight.multiply(number)));
    } else if (value instanceof Value.Arithmetic(var left, var operator, var right)) {
      return switch (operator) {
        case PLUS -> split(left, weight, parts) && split(right, weight, parts);
        case MINUS -> split(left, weight, parts) && split(right, weight.negate(), parts);
        case TIMES ->
            left instanceof Value.Numeral(var factor)
                ? split(right, weight.multiply(factor), parts)
                : right instanceof Value.Numeral(var other)
                    && split(left, weight.multiply(other), parts);
        case DIVIDE, REMAINDER -> false;
      };
    }
    Field field = fieldOf(value);
    return field != null
        && !field.isOptional()
        && parts.add(new Part(value, weight.multiply(field.number(1))));
  }

  private static @Nullable Field fieldOf(Value leaf) {
    return switch (leaf) {
      case Value.BoundField bound -> bound.field();
      case Value.FieldSummary sum when sum.summary() == Value.Summary.SUM -> sum.field();
      default -> null;
    };
  }

  /** The first epoch that it reads, counted from an instance's. */
  public long first() {
    return first;
  }

  public long last() {
    return last;
  }

  /**
   * A slot whose match in the {@link #last} epoch could make any balance negative, so that no
   * instance is met before that is answered; or {@link #NONE}.
   */
  public int debit() {
    return debit;
  }

  /** False if the balance so far is negative, or does not fit in 64 bits. */
  public boolean holds(Event trigger, Sums sums) {
    try {
      long balance = constant;
      for (int at = 0; at < terms.length; at += WIDTH) {
        int slot = (int) terms[at + SLOT];
        int word = (int) terms[at + WORD];
        long value =
            slot == NONE
                ? trigger.words()[word]
                : sums.sum(slot, word, terms[at + FIRST], terms[at + LAST]);
        balance = Math.addExact(balance, Math.multiplyExact(value, terms[at + WEIGHT]));
      }
      return balance >= 0;
    } catch (ArithmeticException e) {
      // The evaluator's numbers have no limit.
      return false;
    }
  }
}
