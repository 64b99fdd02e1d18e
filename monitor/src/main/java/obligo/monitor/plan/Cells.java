package obligo.monitor.plan;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;

/**
 * Numbers events by all that some tests against constants can tell apart. Two events in one cell
 * pass the same tests, so an answer can name the cell instead of every test that was passed.
 */
public final class Cells {
  /** All events in one cell. */
  static final Cells NONE = new Cells(List.of());

  private static final Comparator<Literal> ORDER =
      (left, right) ->
          left instanceof Literal.Word(long word) && right instanceof Literal.Word(long other)
              ? Long.compare(word, other)
              : left.toString().compareTo(right.toString());

  /** One field's share of the number. An int is below, at or between its constants. */
  private record Digit(Field field, List<Literal> constants, long unit) {
    boolean isOrdered() {
      return field.type() == FieldType.INT;
    }

    int radix() {
      return (isOrdered() ? 2 : 1) * constants.size() + 1;
    }

    int of(Literal value) {
      if (!isOrdered()) {
        return constants.indexOf(value) + 1;
      }
      int found = Collections.binarySearch(constants, value, ORDER);
      return found >= 0 ? 2 * found + 1 : 2 * (-found - 1);
    }

    long in(long cell) {
      return cell / unit % radix();
    }
  }

  private final Map<Field, Digit> digits = new LinkedHashMap<>();
  private double count = 1;

  Cells(List<FieldTest> tests) {
    Map<Field, TreeSet<Literal>> constants = new LinkedHashMap<>();
    for (FieldTest test : tests) {
      constants.computeIfAbsent(test.field(), _ -> new TreeSet<>(ORDER)).addAll(constantsOf(test));
    }
    constants.forEach(
        (field, values) -> {
          Digit digit = new Digit(field, new ArrayList<>(values), (long) count);
          digits.put(field, digit);
          count *= digit.radix();
        });
  }

  public long of(Event event) {
    if (digits.isEmpty()) {
      return 0;
    }
    long cell = 0;
    for (Digit digit : digits.values()) {
      cell += digit.unit * digit.of(Keys.valueOf(event, digit.field));
    }
    return cell;
  }

  /** Whether a cell's number is short enough to be worth sending. */
  boolean areFew() {
    return count <= Integer.MAX_VALUE;
  }

  /**
   * Tells the cells whose events pass all of these, which are among the tests that made the cells.
   */
  LongPredicate passing(List<FieldTest> tests) {
    LongPredicate all =
        tests.stream().map(this::passing).reduce(LongPredicate::and).orElse(_ -> true);
    if (count > Long.SIZE) {
      return all;
    }
    long passed = LongStream.range(0, (long) count).filter(all).map(cell -> 1L << cell).sum();
    return cell -> (passed >>> cell & 1) != 0;
  }

  private LongPredicate passing(FieldTest test) {
    Digit digit = Objects.requireNonNull(digits.get(test.field()));
    List<Integer> wanted = constantsOf(test).stream().map(digit::of).toList();
    if (test instanceof FieldTest.Constant constant) {
      int place = wanted.getFirst();
      return cell -> constant.comparison().holds(digit.in(cell), place);
    }
    return cell -> wanted.contains((int) digit.in(cell));
  }

  private static List<Literal> constantsOf(FieldTest test) {
    return switch (test) {
      case FieldTest.Constant constant -> List.of(constant.value());
      case FieldTest.OneOf oneOf -> oneOf.values();
      case FieldTest.Bound _ -> throw new IllegalArgumentException("not a test against a constant");
    };
  }
}
