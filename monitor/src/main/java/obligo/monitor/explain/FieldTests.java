package obligo.monitor.explain;

import java.util.List;
import obligo.formats.EvidenceTexts;
import obligo.language.Comparison;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.model.Event;
import obligo.model.Field;

/** Runs tests on events as they were saved. Monitors run them on digests instead. */
final class FieldTests {
  private FieldTests() {}

  static Literal valueOf(Event event, Field field) {
    int slot = field.slot();
    return switch (field.type()) {
      case INT, BOOL, NODE -> new Literal.Word(event.words()[slot]);
      case UUID -> new Literal.Uuid(event.words()[slot], event.words()[slot + 1]);
      case TEXT -> new Literal.Text(event.texts()[slot]);
    };
  }

  static boolean passes(List<FieldTest> tests, Event event, Event trigger) {
    return tests.stream()
        .allMatch(test -> passes(test, valueOf(event, test.simple().field()), trigger));
  }

  /** The tests that give the same result on an event whose long texts have been cut. */
  static List<FieldTest> forCutTexts(List<FieldTest> tests, Event event) {
    return tests.stream().map(test -> forCutTexts(test, event)).toList();
  }

  private static FieldTest forCutTexts(FieldTest test, Event event) {
    return switch (test.simple()) {
      case FieldTest.Bound _ -> test;
      case FieldTest.Constant(var field, var comparison, var constant) ->
          new FieldTest.Constant(field, comparison, cut(constant, event));
      case FieldTest.OneOf(var field, var values) ->
          new FieldTest.OneOf(field, values.stream().map(value -> cut(value, event)).toList());
    };
  }

  private static Literal cut(Literal value, Event event) {
    return value instanceof Literal.Text(String text)
        ? new Literal.Text(EvidenceTexts.cut(text, event))
        : value;
  }

  private static boolean passes(FieldTest test, Literal value, Event trigger) {
    return switch (test.simple()) {
      case FieldTest.Bound(_, var comparison, var other) ->
          holds(comparison, value, valueOf(trigger, other));
      case FieldTest.Constant(_, var comparison, var constant) ->
          holds(comparison, value, constant);
      case FieldTest.OneOf(_, var values) -> values.contains(value);
    };
  }

  private static boolean holds(Comparison comparison, Literal left, Literal right) {
    return (left instanceof Literal.Word(long one) && right instanceof Literal.Word(long other))
        ? comparison.holds(one, other)
        : left.equals(right) == (comparison == Comparison.EQUAL);
  }
}
