package obligo.language;

import obligo.model.EventType;

/**
 * A bound event: a rule's trigger, or the event of a {@code some} or an {@code every}.
 *
 * @param depth 0 for the trigger. For any other, 1 more than the number of {@code some} and {@code
 *     every} around the one that binds it, even in a rule that has no triggering event
 */
public record Variable(int depth, String name, EventType type) {
  public boolean isTrigger() {
    return depth == 0;
  }
}
