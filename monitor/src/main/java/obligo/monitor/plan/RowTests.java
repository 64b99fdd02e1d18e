package obligo.monitor.plan;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.IntStream;
import obligo.language.Comparison;

/**
 * The tests of an atom that are not part of its key, compiled to one array of words. Only values of
 * one word are ever ordered.
 *
 * <pre>
 * test = offset:27 operand:32 is-bound:1 is-wide:1 outcomes:3, in one word, and then its constants
 * </pre>
 *
 * The offset says where the tested value is in a row. The operand is the place of the trigger's
 * value in the bindings, or else the number of words of constants, of which one must pass. The
 * outcomes are those that pass, of less, equal and greater.
 */
final class RowTests {
  private static final int LESS = 1;
  private static final int EQUAL = 2;
  private static final int GREATER = 4;
  private static final int WIDE = 8;
  private static final int BOUND = 16;
  private static final int OPERAND_SHIFT = 5;
  private static final int OFFSET_SHIFT = OPERAND_SHIFT + Integer.SIZE;

  private RowTests() {}

  /** Compares with a field of the trigger. */
  static LongList bound(int offset, int width, Comparison comparison, int source) {
    return LongList.of(head(offset, width, comparison, source) | BOUND);
  }

  static LongList constants(int offset, int width, Comparison comparison, long[] values) {
    var words = LongArrayList.of(head(offset, width, comparison, values.length));
    words.addElements(1, values);
    return words;
  }

  /** Whether the row that begins at {@code at} passes them all. */
  static boolean pass(long[] tests, long[] rows, int at, long[] bindings) {
    boolean passes = true;
    for (int next = 0; passes && next < tests.length; ) {
      long test = tests[next++];
      int value = at + (int) (test >>> OFFSET_SHIFT);
      int operand = (int) (test >>> OPERAND_SHIFT);
      if ((test & BOUND) != 0) {
        passes = compare(test, rows, value, bindings, operand);
      } else {
        passes = false;
        for (int i = 0; i < operand && !passes; i += (test & WIDE) == 0 ? 1 : 2) {
          passes = compare(test, rows, value, tests, next + i);
        }
        next += operand;
      }
    }
    return passes;
  }

  /** The places in the bindings of the words that they compare with. */
  static int[] boundWords(long[] tests) {
    IntStream.Builder places = IntStream.builder();
    for (int next = 0; next < tests.length; ) {
      long test = tests[next++];
      int operand = (int) (test >>> OPERAND_SHIFT);
      if ((test & BOUND) != 0) {
        IntStream.range(operand, operand + ((test & WIDE) == 0 ? 1 : 2)).forEach(places);
      } else {
        next += operand;
      }
    }
    return places.build().toArray();
  }

  private static boolean compare(long test, long[] left, int leftAt, long[] right, int rightAt) {
    int order = Long.compare(left[leftAt], right[rightAt]);
    if ((test & WIDE) != 0 && order == 0) {
      order = Long.compare(left[leftAt + 1], right[rightAt + 1]);
    }
    return (test >>> (order + 1) & 1) != 0;
  }

  private static long head(int offset, int width, Comparison comparison, int operand) {
    int outcomes =
        (comparison.holds(0, 1) ? LESS : 0)
            | (comparison.holds(0, 0) ? EQUAL : 0)
            | (comparison.holds(1, 0) ? GREATER : 0);
    return (long) offset << OFFSET_SHIFT
        | (long) operand << OPERAND_SHIFT
        | (width == 2 ? WIDE : 0)
        | outcomes;
  }
}
