package obligo.engine.explain;

import java.util.Arrays;
import java.util.List;
import obligo.formats.EvidenceTexts;
import obligo.language.Comparison;
import obligo.language.Conditions;
import obligo.language.FieldTest;
import obligo.language.Literal;
import obligo.model.Event;

/** Runs tests on events as they were saved. Monitors run them on digests instead. */
final class FieldTests {
  private FieldTests() {}

  static boolean passes(List<FieldTest> tests, Event event, Event trigger) {
    return tests.stream()
        .allMatch(
            test ->
                switch (test) {
                  case FieldTest.Simple simple ->
                      !simple.field().isAbsentIn(event)
                          && passes(simple, Literal.of(event, simple.field()), trigger);
                  case FieldTest.General(var condition) -> Conditions.passes(condition, event);
                });
  }

  /** The tests that give the same result on an event whose long texts have been cut. */
  static List<FieldTest> forCutTexts(List<FieldTest> tests, Event event) {
    return tests.stream().map(test -> forCutTexts(test, event)).toList();
  }

  private static FieldTest forCutTexts(FieldTest test, Event event) {
    return switch (test) {
      case FieldTest.Bound _, FieldTest.General _ -> test;
      case FieldTest.Constant(var field, var comparison, var constant) ->
          new FieldTest.Constant(field, comparison, cut(constant, event));
      case FieldTest.OneOf(var field, var values) ->
          new FieldTest.OneOf(field, values.stream().map(value -> cut(value, event)).toList());
    };
  }

  private static Literal cut(Literal value, Event event) {
    return value instanceof Literal.Text(String text)
        ? new Literal.Text(
            Arrays.stream(event.texts())
                .filter(EvidenceTexts.cutsOf(text, event)::contains)
                .findFirst()
                .orElse(text))
        : value;
  }

  private static boolean passes(FieldTest.Simple test, Literal value, Event trigger) {
    return switch (test) {
      case FieldTest.Bound(_, var comparison, var other) ->
          holds(comparison, value, Literal.of(trigger, other));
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
