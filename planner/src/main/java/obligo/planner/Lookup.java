package obligo.planner;

import java.util.List;
import obligo.language.Place;
import obligo.logic.Mentions;
import obligo.logic.Reasons;
import obligo.model.Event;
import org.jspecify.annotations.Nullable;

/**
 * What every instance of a rule asks for one slot of its formula. With a trigger and an epoch, it
 * gives an obligation. Rules of {@code on epoch} and {@code on start} pass a null trigger.
 *
 * @param name stands for the slot wherever it is stored
 * @param first the first epoch that is read, counted from the instance's
 * @param last the last one, or {@link obligo.model.Epochs#FOREVER}
 * @param isDueAtEnd whether silence can decide nothing until the whole window is over
 */
public record Lookup(
    int slot,
    QueryName name,
    Query query,
    List<KeyPart> keyParts,
    Parameters parameters,
    Place place,
    long first,
    long last,
    Need need,
    boolean isDueAtEnd) {

  /**
   * False if the trigger leaves the place or a part of the key absent. Nothing can match then, and
   * the answer is neither awaited nor read, so there is no need to ask.
   */
  public boolean isWorthAsking(@Nullable Event trigger) {
    if (trigger == null) {
      return true;
    }
    for (int i = 0; i < keyParts.size(); i++) {
      if (keyParts.get(i) instanceof KeyPart.Computed(var value, _)
          && Mentions.fields(value.leaves()).anyMatch(each -> each.field().isAbsentIn(trigger))) {
        return false;
      }
    }
    return !(place instanceof Place.Addressed(var field) && field.isAbsentIn(trigger));
  }

  /** Whether no trigger can leave its place or a part of its key absent. */
  public boolean isAlwaysWorthAsking() {
    return keyParts.stream().noneMatch(KeyPart.Computed.class::isInstance)
        && !(place instanceof Place.Addressed(var field) && field.absenceSlot() >= 0);
  }

  /**
   * Whether silence proves nothing of an epoch until every node of the place has answered for it.
   * That is known only of a plain count of events, which the settlers alone test. Anything else may
   * tell the nodes apart, as "before" does, which rules out all but the trigger's in its epoch.
   */
  public boolean waitsForAllNodesAlike() {
    return switch (need) {
      case ANY, EPOCHS, COUNTS -> query instanceof Query.Events && !parameters.positioned();
      case NODES, EVENTS -> false;
    };
  }

  /** Gives the sink the key, just as {@link Index#key} does for an event that has it. */
  public void key(@Nullable Event trigger, ValueSink sink) {
    if (query instanceof Query.States) {
      sink.beginKeyOfState();
    }
    for (int i = 0; i < keyParts.size(); i++) {
      keyParts.get(i).write(trigger, sink);
    }
  }

  /** What the query needs to know of a trigger, which has this position, besides the key. */
  public Values arguments(@Nullable Event trigger, int node, long epoch, int position) {
    return parameters.arguments(trigger, node, epoch, position);
  }

  Lookup telling(Need least) {
    Need more = need.compareTo(least) < 0 ? least : need;
    return new Lookup(
        slot, name, query, keyParts, parameters, place, first, last, more, isDueAtEnd);
  }

  Reasons.Subject subject(String remark) {
    boolean atGroup = place instanceof Place.Named named && named.members().size() > 1;
    return new Reasons.Subject(query.subject() + remark, atGroup, first, last);
  }
}
