package obligo.monitor.plan;

import obligo.language.Comparison;

/** A test of an atom that is not part of its key, compiled to work on words. */
sealed interface RowTest {
  /** Where the tested value is in a row. */
  int offset();

  /** The row begins at {@code at}. */
  boolean passes(long[] rows, int at, long[] bindings);

  /** Compares with a field of the trigger. Only values of one word are ever ordered. */
  record Bound(int offset, int width, Comparison comparison, int source) implements RowTest {
    @Override
    public boolean passes(long[] rows, int at, long[] bindings) {
      return compare(comparison, rows, at + offset, bindings, source, width);
    }
  }

  record Constant(int offset, Comparison comparison, long[] value) implements RowTest {
    @Override
    public boolean passes(long[] rows, int at, long[] bindings) {
      return compare(comparison, rows, at + offset, value, 0, value.length);
    }
  }

  record OneOf(int offset, int width, long[] values) implements RowTest {
    @Override
    public boolean passes(long[] rows, int at, long[] bindings) {
      for (int from = 0; from < values.length; from += width) {
        if (compare(Comparison.EQUAL, rows, at + offset, values, from, width)) {
          return true;
        }
      }
      return false;
    }
  }

  private static boolean compare(
      Comparison comparison, long[] left, int leftAt, long[] right, int rightAt, int width) {
    if (width == 1) {
      return comparison.holds(left[leftAt], right[rightAt]);
    }
    boolean equal = left[leftAt] == right[rightAt] && left[leftAt + 1] == right[rightAt + 1];
    return equal == (comparison == Comparison.EQUAL);
  }
}
