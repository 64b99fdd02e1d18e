package obligo.logic;

import obligo.language.Conditions.Missing;
import obligo.language.Conditions.Reading;
import obligo.language.Truth;
import obligo.model.Event;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/**
 * A saved event, with where and when it happened.
 *
 * @param event null for a <b>stand-in</b>, which stands for all that an incomplete epoch may hide
 * @param position its index among its node's events of that epoch
 * @param times more than one only for a part of a sum that 64 bits cannot hold
 */
public record Occurrence(@Nullable Event event, int node, long epoch, int position, int times) {
  public Occurrence(@Nullable Event event, int node, long epoch, int position) {
    this(event, node, epoch, position, 1);
  }

  static Occurrence standIn(int node, long epoch) {
    return new Occurrence(null, node, epoch, -1);
  }

  Reading read(Field field) {
    return event == null ? Missing.HIDDEN : Reading.of(event, field);
  }

  Truth precedes(Occurrence other) {
    if (node != other.node || epoch != other.epoch) {
      return Truth.of(epoch < other.epoch);
    }
    return event == null || other.event == null
        ? Truth.UNKNOWN
        : Truth.of(position < other.position);
  }
}
