package obligo.monitor.plan;

import java.util.List;
import java.util.function.LongPredicate;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.language.State;
import obligo.model.Event;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/**
 * An atom and the epochs in which some rules need its truth: the smallest thing that an owner can
 * ask of a settler.
 *
 * @param name the event's or the state's, for people
 * @param parameters the trigger's fields, beside its key, that the settler must be told
 * @param cells what its sightings say of their events
 * @param proxy what travels in its place, if anything does
 */
public record Probe(
    int id,
    String name,
    Strand strand,
    Target target,
    Need need,
    List<Field> parameters,
    Cells cells,
    @Nullable Proxy proxy) {
  /** A broad probe, and which of its cells count as sightings of this one. */
  public record Proxy(Probe broad, LongPredicate accepts) {}

  Probe(int id, String name, Strand strand, Target target, Need need) {
    this(id, name, strand, target, need, parametersOf(target), Cells.NONE, null);
  }

  /** The same probe, with this as the last epoch that it reads. */
  public Probe lasting(long last) {
    Need shorter = new Need(need.first(), last, need.order(), need.enough(), need.everyMark());
    return new Probe(id, name, strand, target, shorter, parameters, cells, proxy);
  }

  Probe sightingIn(Cells told) {
    return new Probe(id, name, strand, target, need, parameters, told, proxy);
  }

  Probe travellingAs(Proxy standIn) {
    return new Probe(id, name, strand, target, need, parameters, cells, standIn);
  }

  /** Itself, or the broad probe that stands for it. */
  Probe travelling() {
    return proxy == null ? this : proxy.broad;
  }

  /** Whether a sighting of what it travels as, in this cell, is one of its own. */
  boolean accepts(long cell) {
    return proxy == null || proxy.accepts.test(cell);
  }

  /** Whether its sightings can serve as the other's. */
  boolean covers(Probe other) {
    return cells.equals(other.cells) && need.covers(other.need) && target.equals(other.target);
  }

  /** What a probe looks at. */
  public sealed interface Target {}

  /** Events, found by the fields of {@code keyTests}. */
  public record Events(KeyIndex index, List<FieldTest> keyTests, List<FieldTest> otherTests)
      implements Target {
    public boolean keyMatches(Event event, Event trigger) {
      return passes(keyTests, event, trigger);
    }

    public boolean restMatches(Event event, Event trigger) {
      return passes(otherTests, event, trigger);
    }
  }

  /** One key of a state. */
  public record StateKey(State state, List<FieldTest> tests) implements Target {
    public List<Literal> values(Event trigger) {
      return tests.stream()
          .map(
              test ->
                  switch (test) {
                    case FieldTest.Constant constant -> constant.value();
                    case FieldTest.Bound bound -> Keys.valueOf(trigger, bound.triggerField());
                    case FieldTest.OneOf _ ->
                        throw new IllegalStateException("a state's key is given with ==");
                  })
          .toList();
    }
  }

  private static List<Field> parametersOf(Target target) {
    List<FieldTest> besideKey =
        switch (target) {
          case Events events -> events.otherTests();
          case StateKey key -> key.tests();
        };
    return besideKey.stream()
        .filter(FieldTest.Bound.class::isInstance)
        .map(test -> ((FieldTest.Bound) test).triggerField())
        .toList();
  }

  /** Whether an event passes all of these tests. */
  public static boolean passes(List<FieldTest> tests, Event event, Event trigger) {
    for (int i = 0; i < tests.size(); i++) {
      if (!passes(tests.get(i), event, trigger)) {
        return false;
      }
    }
    return true;
  }

  private static boolean passes(FieldTest test, Event event, Event trigger) {
    return switch (test) {
      case FieldTest.Bound(var field, var comparison, var other) ->
          isEquality(comparison)
              ? Keys.equal(event, field, trigger, other) == (comparison == Comparison.EQUAL)
              : comparison.holds(event.words()[field.slot()], trigger.words()[other.slot()]);
      case FieldTest.Constant(var field, var comparison, Literal.Word(long word)) ->
          comparison.holds(event.words()[field.slot()], word);
      case FieldTest.Constant(var field, var comparison, var value) ->
          Keys.valueOf(event, field).equals(value) == (comparison == Comparison.EQUAL);
      case FieldTest.OneOf(var field, var values) -> values.contains(Keys.valueOf(event, field));
    };
  }

  private static boolean isEquality(Comparison comparison) {
    return comparison == Comparison.EQUAL || comparison == Comparison.NOT_EQUAL;
  }
}
