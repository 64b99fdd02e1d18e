package obligo.planner;

import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;

/**
 * Turns the values of one field into longs, so that every test of it is a set of ranges. A word is
 * its own code. Each text or uuid that a test names gets a number from 1, and all others are 0.
 */
final class FieldCodes {
  private final Field field;
  private final Object2IntOpenHashMap<Literal> named = new Object2IntOpenHashMap<>();

  FieldCodes(Field field) {
    this.field = field;
  }

  long codeIn(Event event) {
    return switch (field.type()) {
      case INT, BOOL, NODE -> event.words()[field.slot()];
      case TEXT, UUID -> named.getInt(Literal.of(event, field));
    };
  }

  /**
   * The codes that pass all these tests of the field, as ascending edges: the first code that
   * passes, the next that fails, the next that passes, and so on.
   */
  long[] passing(List<FieldTest> tests) {
    List<long[]> constants = tests.stream().map(this::constantsOf).toList();
    LongStream near =
        constants.stream().flatMapToLong(Arrays::stream).flatMap(c -> LongStream.of(c, c + 1));
    long[] edges = LongStream.concat(LongStream.of(Long.MIN_VALUE), near).sorted().toArray();
    int count = 0;
    for (long code : edges) {
      boolean passes = true;
      for (int i = 0; i < tests.size(); i++) {
        passes &=
            tests.get(i) instanceof FieldTest.Constant test
                ? test.comparison().holds(code, constants.get(i)[0])
                : Arrays.binarySearch(constants.get(i), code) >= 0;
      }
      if (passes == (count % 2 == 0)) {
        edges[count++] = code;
      }
    }
    return Arrays.copyOf(edges, count);
  }

  private long[] constantsOf(FieldTest test) {
    List<Literal> literals =
        test instanceof FieldTest.OneOf list
            ? list.values()
            : List.of(((FieldTest.Constant) test).value());
    return literals.stream().mapToLong(this::codeOf).sorted().toArray();
  }

  private long codeOf(Literal literal) {
    return literal instanceof Literal.Word(long word)
        ? word
        : named.computeIfAbsent(literal, _ -> named.size() + 1);
  }
}
