package obligo.planner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import obligo.language.Comparison;
import obligo.language.Condition;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.Truth;
import obligo.language.Value;
import obligo.logic.Bindings;
import obligo.logic.Occurrence;
import obligo.model.Event;
import obligo.model.Field;
import obligo.model.FieldType;

/** The tests, besides the key, that a settler applies to its events. */
public final class Filter {
  // A simple test is four ints. It holds if the field compares so with any of some values.
  private static final int TRAITS = 0;
  private static final int SLOT = 1;
  private static final int FIRST_VALUE = 2;
  private static final int END_OF_VALUES = 3;
  private static final int WIDTH = 4;

  // The traits. The first three say which outcomes pass. Only words are ordered.
  private static final int LESS = 1;
  private static final int EQUAL = 1 << 1;
  private static final int GREATER = 1 << 2;
  private static final int OF_TEXTS = 1 << 3;
  private static final int OF_UUIDS = 1 << 4;
  private static final int WITH_AN_ARGUMENT = 1 << 5;

  /** A longer list of options is looked up by hash. */
  private static final int FEW_OPTIONS = 8;

  private record Options(Field field, Set<Literal> values) {}

  private final int[] simple;
  private final Values constants;
  private final Options[] longLists;
  private final boolean hasGeneralTests;
  private final List<Condition> general = new ArrayList<>();
  private final List<Field> fieldsRead = new ArrayList<>();
  private final Parameters parameters;

  Filter(List<FieldTest> tests, Parameters parameters) {
    this.parameters = parameters;
    var code = new IntArrayList();
    var known = new Values.Builder();
    List<Options> lists = new ArrayList<>();
    for (FieldTest test : tests) {
      if (test instanceof FieldTest.Simple ofOneField) {
        fieldsRead.add(ofOneField.field());
      }
      switch (test) {
        case FieldTest.Constant(var field, var comparison, var value) ->
            compile(field, comparison, List.of(value), code, known);
        case FieldTest.Bound(var field, var comparison, var triggerField) -> {
          int slot = parameters.fields().packed(triggerField).slot();
          code.addAll(
              IntList.of(
                  traitsOf(field, comparison) | WITH_AN_ARGUMENT, field.slot(), slot, slot + 1));
        }
        case FieldTest.OneOf(var field, var values) when values.size() <= FEW_OPTIONS ->
            compile(field, Comparison.EQUAL, values, code, known);
        case FieldTest.OneOf(var field, var values) ->
            lists.add(new Options(field, Set.copyOf(values)));
        case FieldTest.General(var condition) -> general.add(condition);
      }
    }
    simple = code.toIntArray();
    constants = known.build();
    longLists = lists.toArray(Options[]::new);
    hasGeneralTests = !general.isEmpty();
    for (Value leaf : new Condition.All(general).leaves().toList()) {
      if (leaf instanceof Value.OwnField(var field)) {
        fieldsRead.add(field);
      }
    }
  }

  private static void compile(
      Field field,
      Comparison comparison,
      List<Literal> values,
      IntList code,
      Values.Builder known) {
    code.addAll(IntList.of(traitsOf(field, comparison), field.slot(), known.nextSlot(field)));
    values.forEach(known::literal);
    code.add(known.nextSlot(field));
  }

  private static int traitsOf(Field field, Comparison comparison) {
    return (comparison.holds(0, 1) ? LESS : 0)
        | (comparison.holds(0, 0) ? EQUAL : 0)
        | (comparison.holds(1, 0) ? GREATER : 0)
        | (field.type() == FieldType.TEXT ? OF_TEXTS : 0)
        | (field.type() == FieldType.UUID ? OF_UUIDS : 0);
  }

  List<Field> fieldsRead() {
    return fieldsRead;
  }

  /** Whether every event passes. */
  public boolean isEmpty() {
    return simple.length == 0 && longLists.length == 0 && !hasGeneralTests;
  }

  /** Each event before this epoch passes with both of these arguments, or with neither. */
  public long alikeBefore(Values one, Values other) {
    return parameters.alikeBefore(one, other);
  }

  boolean passes(Event event, int node, long epoch, int position, Values arguments) {
    for (int at = 0; at < simple.length; at += WIDTH) {
      if (!holds(
          at, event, (simple[at + TRAITS] & WITH_AN_ARGUMENT) != 0 ? arguments : constants)) {
        return false;
      }
    }
    for (Options options : longLists) {
      if (!options.values.contains(Literal.of(event, options.field))) {
        return false;
      }
    }
    if (!hasGeneralTests) {
      return true;
    }
    Bindings bindings = Bindings.of(parameters.trigger(arguments));
    return bindings.test(general, new Occurrence(event, node, epoch, position)) == Truth.TRUE;
  }

  private boolean holds(int test, Event event, Values values) {
    int traits = simple[test + TRAITS];
    int step = (traits & OF_UUIDS) != 0 ? 2 : 1;
    for (int at = simple[test + FIRST_VALUE]; at < simple[test + END_OF_VALUES]; at += step) {
      if ((traits & outcome(traits, event, simple[test + SLOT], values, at)) != 0) {
        return true;
      }
    }
    return false;
  }

  private static int outcome(int traits, Event event, int slot, Values values, int at) {
    if ((traits & OF_TEXTS) != 0) {
      return values.texts()[at].equals(event.texts()[slot]) ? EQUAL : GREATER;
    }
    long[] words = event.words();
    if ((traits & OF_UUIDS) != 0 && words[slot + 1] != values.words()[at + 1]) {
      return GREATER;
    }
    return 1 << (1 + Integer.signum(Long.compare(words[slot], values.words()[at])));
  }
}
