package obligo.testbed.oracle;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import obligo.model.Event;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/** A saved event, or with none the stand-in for all that an incomplete epoch may hide. */
record Occurrence(int node, long epoch, int index, @Nullable Event event) {
  static Occurrence standIn(int node, long epoch) {
    return new Occurrence(node, epoch, -1, null);
  }

  BigDecimal number(Field field) {
    return field.number(requireNonNull(event).words()[field.slot()]);
  }

  /** The {@link Certainty} that it comes first, which no later knowledge changes. */
  long precedes(Occurrence other) {
    if (epoch != other.epoch || node != other.node) {
      return Certainty.of(epoch < other.epoch);
    }
    return event == null || other.event == null
        ? Certainty.UNKNOWN
        : Certainty.of(index < other.index);
  }
}
