package obligo.engine.gate;

import java.util.Set;
import obligo.model.Batch;

/**
 * The instances that wait in a node's journal for want of room, and that a pause of its ledger
 * would help. That leaves out those which the store will take, and all while some wait for a node
 * that is late.
 *
 * @param types the event types that trigger their rules. There are none if nothing overflows
 * @param isLong whether they have waited for far longer than their windows, so that no epoch that
 *     the node lacks can be what they wait for
 */
public record Overflow(Set<Integer> types, boolean isLong) {
  public static final Overflow NONE = new Overflow(Set.of(), false);

  /** Events that start none of them are always taken, since they and their epochs make room. */
  boolean admits(Batch batch) {
    return types.isEmpty()
        || batch.events().stream().noneMatch(event -> types.contains(event.type()));
  }
}
