package obligo.planner;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.stream.Stream;
import obligo.language.FieldTest;
import obligo.language.Formula;
import obligo.language.Place;
import obligo.language.Value;
import obligo.language.Variable;
import obligo.logic.Mentions;
import obligo.logic.Occurrence;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.EventType;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/**
 * What a query must be told of an instance's trigger. The values of these are its arguments.
 *
 * @param positioned whether the trigger's node, epoch and index follow its fields, as three words
 */
public record Parameters(Projection fields, boolean positioned) {
  /** All that a checked formula reads of its trigger. */
  static Parameters of(EventType trigger, Formula formula) {
    Stream<Field> general =
        Mentions.fields(formula)
            .filter(each -> each.event().isTrigger())
            .map(Value.BoundField::field);
    Stream<Field> fields =
        Stream.concat(general, formula.atoms().flatMap(Parameters::simpleFields));
    return new Parameters(
        Projection.of(trigger, fields), Mentions.positions(formula).anyMatch(Variable::isTrigger));
  }

  private static Stream<Field> simpleFields(Formula.Atom atom) {
    return Stream.concat(
        atom.tests().stream()
            .filter(FieldTest.Bound.class::isInstance)
            .map(test -> ((FieldTest.Bound) test).triggerField()),
        atom.place() instanceof Place.Addressed(var field) ? Stream.of(field) : Stream.empty());
  }

  /** Whether the arguments are always {@link Values#NONE}. */
  public boolean isEmpty() {
    return fields.fields().isEmpty() && !positioned;
  }

  Values arguments(@Nullable Event trigger, int node, long epoch, int position) {
    Values values = fields.fields().isEmpty() ? Values.NONE : fields.pack(requireNonNull(trigger));
    if (!positioned) {
      return values;
    }
    int at = values.words().length;
    long[] words = Arrays.copyOf(values.words(), at + 3);
    words[at] = node;
    words[at + 1] = epoch;
    words[at + 2] = position;
    return new Values(words, values.texts());
  }

  /** The epoch before which no test can tell these two arguments apart. */
  long alikeBefore(Values one, Values other) {
    int at = fields.packed().wordCount();
    if (!Arrays.equals(one.words(), 0, at, other.words(), 0, at)
        || !Arrays.equals(one.texts(), other.texts())) {
      return 0;
    }
    return positioned ? Math.min(one.words()[at + 1], other.words()[at + 1]) : Epochs.FOREVER;
  }

  /** As much of the trigger as the arguments tell. */
  Occurrence trigger(Values arguments) {
    Event event = fields.unpack(arguments);
    long[] words = arguments.words();
    int at = fields.packed().wordCount();
    return positioned
        ? new Occurrence(event, (int) words[at], words[at + 1], (int) words[at + 2])
        : new Occurrence(event, 0, 0, 0);
  }
}
