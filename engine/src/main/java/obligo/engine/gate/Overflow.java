package obligo.engine.gate;

import java.util.HashSet;
import java.util.Set;
import obligo.model.Batch;

/**
 * The instances that a node cannot get on with, and that a pause of its ledger would help. That
 * leaves out those which the stores keep up with, and all while some wait for a node that has
 * stopped.
 *
 * @param types the event types that trigger their rules. There are none if nothing overflows
 * @param isLong whether they have waited for far longer than their windows, so that no epoch that
 *     the node lacks can be what they wait for
 * @param shortage what they wait for
 */
public record Overflow(Set<Integer> types, boolean isLong, IngestGate.Shortage shortage) {
  public static final Overflow NONE = new Overflow(Set.of(), false, IngestGate.Shortage.INSTANCES);

  /** With the instances of these event types, which come faster than they are stored. */
  public Overflow withStored(Set<Integer> more) {
    var all = new HashSet<>(types);
    all.addAll(more);
    return more.isEmpty() ? this : new Overflow(all, true, IngestGate.Shortage.STORES);
  }

  /** Events that start none of them are always taken, since they and their epochs make room. */
  boolean admits(Batch batch) {
    return types.isEmpty()
        || batch.events().stream().noneMatch(event -> types.contains(event.type()));
  }
}
