package obligo.planner;

import static java.util.Objects.requireNonNull;

import java.util.List;
import obligo.language.Place;
import obligo.logic.Reasons;
import obligo.model.Event;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

/**
 * What every instance of a rule asks for one slot of its formula. With a trigger and an epoch, it
 * gives an obligation. Rules of {@code on epoch} and {@code on start} pass a null trigger.
 *
 * @param name stands for the slot wherever it is stored
 * @param first the first epoch that is read, counted from the instance's
 * @param last the last one, or {@link obligo.model.Epochs#FOREVER}
 */
public record Lookup(
    int slot,
    QueryName name,
    Query query,
    List<KeyPart> keyParts,
    List<Field> argumentFields,
    Place place,
    long first,
    long last,
    Need need) {

  /** Gives the sink the key, just as {@link Index#key} does for an event that has it. */
  public void key(@Nullable Event trigger, ValueSink sink) {
    for (int i = 0; i < keyParts.size(); i++) {
      switch (keyParts.get(i)) {
        case KeyPart.Fixed(var value) -> sink.literal(value);
        case KeyPart.OfTrigger(var field) -> sink.field(requireNonNull(trigger), field);
      }
    }
  }

  /** What the query needs to know of a trigger, which has this position, besides the key. */
  public Values arguments(@Nullable Event trigger, int node, long epoch, int position) {
    if (argumentFields.isEmpty()) {
      return Values.NONE;
    }
    var values = new Values.Builder();
    argumentFields.forEach(field -> values.field(requireNonNull(trigger), field));
    return values.build();
  }

  Reasons.Subject subject() {
    boolean atGroup = place instanceof Place.Named named && named.members().size() > 1;
    return new Reasons.Subject(query.subject(), atGroup, first, last);
  }
}
