package obligo.engine.durable;

import obligo.engine.store.StateStore;

/**
 * Where a node keeps its lasting instances, and from what age on. The age chooses the rules that
 * last, so all monitors of one store must be given the same.
 */
public record Durability(StateStore store, long ageEpochs) {
  /** A settler's index in memory then still has the epochs that a new lasting obligation missed. */
  public static final long USUAL_AGE_EPOCHS = 300;
}
