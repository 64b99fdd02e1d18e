package obligo.testbed.oracle;

import static java.util.Comparator.comparingDouble;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/** The tests of an atom or of a trigger, with the index that best finds the events that pass. */
final class EventQuery {
  /** A column with more distinct values than this needs no help from the node to find its rows. */
  private static final double SELECTIVE = 0.9;

  private static final int CONSTANT = -1;

  /** Compares a column with a parameter of the binding, or else with any of some constants. */
  private static final class Condition {
    final int column;
    final Comparison comparison;
    final int parameter;
    final long[] constants;

    Condition(int column, Comparison comparison, int parameter, long... constants) {
      this.column = column;
      this.comparison = comparison;
      this.parameter = parameter;
      this.constants = constants;
    }

    boolean holds(long cell, long[] parameters) {
      for (long constant : constants) {
        if (comparison.holds(cell, constant)) {
          return true;
        }
      }
      return parameter != CONSTANT && comparison.holds(cell, parameters[parameter]);
    }

    long value(long[] parameters) {
      return parameter == CONSTANT ? constants[0] : parameters[parameter];
    }
  }

  private final EventTable table;
  private final Condition[] conditions;
  private final @Nullable Condition key;
  private final EventTable.Index index;

  /**
   * Prepares a search.
   *
   * @param fields the field that each test reads
   * @param parameterOf where a binding keeps a field of the trigger
   */
  EventQuery(
      EventTable table,
      List<FieldTest> tests,
      List<Field> fields,
      boolean atOneNode,
      ToIntFunction<Field> parameterOf) {
    this.table = table;
    conditions = new Condition[tests.size()];
    Arrays.setAll(conditions, i -> compile(tests.get(i), fields.get(i), parameterOf));
    key =
        Arrays.stream(conditions)
            .filter(it -> it.comparison == Comparison.EQUAL && it.constants.length <= 1)
            .max(comparingDouble(it -> table.selectivityOf(it.column)))
            .orElse(null);
    index =
        key == null
            ? table.index(EventTable.NO_COLUMN, atOneNode)
            : table.index(key.column, atOneNode && table.selectivityOf(key.column) < SELECTIVE);
  }

  /** The search for one binding. */
  Matches bind(long[] parameters, Coverage place) {
    return new Matches(parameters, place);
  }

  private Condition compile(FieldTest test, Field field, ToIntFunction<Field> parameterOf) {
    int column = table.columnOf(field);
    return switch (test.simple()) {
      case FieldTest.Constant(_, var comparison, var value) ->
          new Condition(column, comparison, CONSTANT, EventTable.cellOf(value));
      case FieldTest.OneOf(_, var values) ->
          new Condition(
              column,
              Comparison.EQUAL,
              CONSTANT,
              values.stream().mapToLong(EventTable::cellOf).toArray());
      case FieldTest.Bound(_, var comparison, var other) ->
          new Condition(column, comparison, parameterOf.applyAsInt(other));
    };
  }

  /** The events at a place that pass the tests. */
  final class Matches {
    private final long[] parameters;
    private final Coverage place;
    private final int bucket;

    private Matches(long[] parameters, Coverage place) {
      this.parameters = parameters;
      this.place = place;
      bucket = index.bucketOf(key == null ? 0 : key.value(parameters), place.nodes().getFirst());
    }

    EventTable table() {
      return table;
    }

    Coverage place() {
      return place;
    }

    boolean includes(int row) {
      for (Condition condition : conditions) {
        if (!condition.holds(table.cell(row, condition.column), parameters)) {
          return false;
        }
      }
      return place.includes(table.nodeOf(row));
    }

    /** Offers the rows of these epochs in order. Returns the first that is taken, or -1. */
    int find(long first, long last, IntPredicate taker) {
      int endRow = table.firstRowOf(last + 1);
      int end = index.end(bucket);
      for (int at = index.seek(bucket, first); at < end && index.rowAt(at) < endRow; at++) {
        if (includes(index.rowAt(at)) && taker.test(index.rowAt(at))) {
          return index.rowAt(at);
        }
      }
      return -1;
    }

    void forEach(long first, long last, IntConsumer action) {
      var _ =
          find(
              first,
              last,
              row -> {
                action.accept(row);
                return false;
              });
    }
  }
}
