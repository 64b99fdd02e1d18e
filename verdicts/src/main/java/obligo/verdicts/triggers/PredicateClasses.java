package obligo.verdicts.triggers;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.Conditions;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;

/**
 * The values of one field, divided into numbered classes so that no trigger tells two values of a
 * class apart. Each tested field is one <b>dimension</b>. A set of classes is given by its
 * <b>edges</b>: the ascending classes at which it begins, ends and begins again.
 */
public abstract sealed class PredicateClasses {
  public abstract int classIds();

  abstract int classIdOf(Event event);

  /**
   * The edges of the classes that pass a test, which must be one of those that this was made from.
   */
  abstract int[] passing(FieldTest test);

  /**
   * The classes for the tests of one field. Either all the tests are {@link #ordered}, or none is.
   */
  static PredicateClasses of(List<FieldTest> tests) {
    if (tests.getFirst() instanceof FieldTest.General(var condition)) {
      return new Outcomes(condition);
    }
    return ordered(tests.getFirst()) ? new Bands(tests) : new Names(tests);
  }

  static boolean ordered(FieldTest test) {
    return test instanceof FieldTest.Constant constant
        && constant.comparison() != Comparison.EQUAL
        && constant.comparison() != Comparison.NOT_EQUAL;
  }

  static boolean contains(int[] edges, int classId) {
    int found = Arrays.binarySearch(edges, classId);
    return (found >= 0 ? found + 1 : -found - 1) % 2 == 1;
  }

  static int[] intersect(int[] left, int[] right) {
    IntArrayList edges = new IntArrayList();
    for (int edge :
        IntStream.concat(Arrays.stream(left), Arrays.stream(right)).sorted().toArray()) {
      boolean inside = contains(left, edge) && contains(right, edge);
      if (inside != (edges.size() % 2 == 1)) {
        edges.add(edge);
      }
    }
    return edges.toIntArray();
  }

  /** Class 1 for the events that pass one general test, and class 0 for all others. */
  static final class Outcomes extends PredicateClasses {
    private final Condition condition;

    private Outcomes(Condition condition) {
      this.condition = condition;
    }

    @Override
    public int classIds() {
      return 2;
    }

    @Override
    int classIdOf(Event event) {
      return Conditions.passes(condition, event) ? 1 : 0;
    }

    @Override
    int[] passing(FieldTest test) {
      return new int[] {1};
    }
  }

  /** A class for each value that some test names, and class 0 for all others. */
  static final class Names extends PredicateClasses {
    private final Field field;
    private final Long2IntOpenHashMap words = new Long2IntOpenHashMap();
    private final Object2IntOpenHashMap<String> texts = new Object2IntOpenHashMap<>();
    private final Object2IntOpenHashMap<Literal> literals = new Object2IntOpenHashMap<>();

    private Names(List<FieldTest> tests) {
      field = tests.getFirst().simple().field();
      for (FieldTest test : tests) {
        for (Literal value : named(test)) {
          literals.putIfAbsent(value, literals.size() + 1);
          if (value instanceof Literal.Word word) {
            words.put(word.value(), literals.getInt(value));
          } else if (value instanceof Literal.Text(String text)) {
            texts.put(text, literals.getInt(value));
          }
        }
      }
    }

    @Override
    public int classIds() {
      return literals.size() + 1;
    }

    @Override
    int classIdOf(Event event) {
      int slot = field.slot();
      return switch (field.type()) {
        case INT, BOOL, NODE -> words.get(event.words()[slot]);
        case TEXT -> texts.getInt(event.texts()[slot]);
        case UUID ->
            literals.getInt(new Literal.Uuid(event.words()[slot], event.words()[slot + 1]));
      };
    }

    @Override
    int[] passing(FieldTest test) {
      int[] classIds =
          named(test).stream().mapToInt(literals::getInt).sorted().distinct().toArray();
      if (test instanceof FieldTest.Constant constant
          && constant.comparison() == Comparison.NOT_EQUAL) {
        return new int[] {0, classIds[0], classIds[0] + 1};
      }
      IntArrayList edges = new IntArrayList();
      for (int classId : classIds) {
        if (!edges.isEmpty() && edges.topInt() == classId) {
          edges.popInt();
        } else {
          edges.add(classId);
        }
        edges.add(classId + 1);
      }
      return edges.toIntArray();
    }

    private static List<Literal> named(FieldTest test) {
      return switch (test.simple()) {
        case FieldTest.Constant constant -> List.of(constant.value());
        case FieldTest.OneOf oneOf -> oneOf.values();
        case FieldTest.Bound _ -> throw new IllegalArgumentException("A trigger has no variable");
      };
    }
  }

  /** A class for each band of ints between the limits of the tests. */
  static final class Bands extends PredicateClasses {
    private final int slot;

    /** The greatest value of each class but the last. */
    private final long[] tops;

    private Bands(List<FieldTest> tests) {
      slot = tests.getFirst().simple().field().slot();
      tops =
          tests.stream()
              .map(FieldTest.Constant.class::cast)
              .mapToLong(test -> cutsBelow(test) ? limit(test) - 1 : limit(test))
              .sorted()
              .distinct()
              .toArray();
    }

    @Override
    public int classIds() {
      return tops.length + 1;
    }

    @Override
    int classIdOf(Event event) {
      return classIdOf(event.words()[slot]);
    }

    private int classIdOf(long value) {
      int low = 0;
      for (int left = tops.length + 1; left > 1; left -= left >> 1) {
        int half = left >> 1;
        long top = tops[low + half - 1];
        // All ones if top < value, whatever overflows: a branch here could not be predicted.
        long below = ((top - value) ^ ((top ^ value) & ((top - value) ^ top))) >> 63;
        low += half & (int) below;
      }
      return low;
    }

    @Override
    int[] passing(FieldTest test) {
      var constant = (FieldTest.Constant) test;
      int cut = classIdOf(limit(constant)) + (cutsBelow(constant) ? 0 : 1);
      return switch (constant.comparison()) {
        case LESS, AT_MOST -> cut == 0 ? new int[0] : new int[] {0, cut};
        default -> new int[] {cut};
      };
    }

    private static boolean cutsBelow(FieldTest.Constant test) {
      return test.comparison() == Comparison.LESS || test.comparison() == Comparison.AT_LEAST;
    }

    private static long limit(FieldTest.Constant test) {
      return ((Literal.Word) test.value()).value();
    }
  }
}
