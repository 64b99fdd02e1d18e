package obligo.engine.durable;

import obligo.engine.rules.RecentPast;
import obligo.engine.store.StateStore;
import obligo.planner.RulePlan;

/**
 * Where a node keeps its lasting instances, and from what age on. The age chooses the rules that
 * last, so all monitors of one store must be given the same.
 *
 * @param isReplicated false if one disk holds the only copy. All journals then keep what it would
 *     take to make the store again
 * @param fewNodes each member of a group of at most so many keeps every obligation about it. This
 *     too must never change
 * @param weightOfAPiece so many matches are sent at once, even if their epoch has more. All nodes
 *     must be given the same
 */
public record Durability(
    StateStore store, boolean isReplicated, long ageEpochs, int fewNodes, int weightOfAPiece) {
  /** A settler's index in memory then still has the epochs that a new lasting obligation missed. */
  public static final long USUAL_AGE_EPOCHS = RecentPast.STORED_AGE_EPOCHS;

  /** Whether the old instances of a rule go to the store, at the usual age. */
  public static boolean usuallyTakes(RulePlan rule) {
    return LastingRules.isLasting(rule, USUAL_AGE_EPOCHS);
  }

  public static final int USUAL_FEW_NODES = 8;
  public static final int USUAL_WEIGHT_OF_A_PIECE = 1 << 14;
}
