package obligo.engine.durable.rows;

import obligo.engine.rules.RecentPast;
import obligo.planner.RulePlan;
import obligo.state.Scratch;
import obligo.state.StateStore;

/**
 * Where a node keeps its lasting instances, and from what age on. The age chooses the rules that
 * last, so all monitors of one store must be given the same.
 *
 * @param scratch where its index of the past goes when the heap is full
 * @param isReplicated false if one disk holds the only copy. All journals then keep what it would
 *     take to make the store again
 * @param fewNodes each member of a group of at most so many keeps every obligation about it. This
 *     too must never change
 * @param weightOfAPiece so many matches are sent at once, even if their epoch has more. All nodes
 *     must be given the same
 * @param prefixBits so many first bits of a key are enough for a row that waits for one match. All
 *     nodes must be given the same, and it must never change
 * @param rowsOfAShare a share is divided once it gets more rows than this in {@code ageEpochs}
 */
public record Durability(
    StateStore store,
    Scratch scratch,
    boolean isReplicated,
    long ageEpochs,
    int fewNodes,
    int weightOfAPiece,
    int prefixBits,
    int rowsOfAShare) {
  /** A settler's index in memory then still has the epochs that a new lasting obligation missed. */
  public static final long USUAL_AGE_EPOCHS = RecentPast.STORED_AGE_EPOCHS;

  /** Whether the old instances of a rule go to the store, at the usual age. */
  public static boolean usuallyTakes(RulePlan rule) {
    return LastingRules.isLasting(rule, USUAL_AGE_EPOCHS);
  }

  public static final int USUAL_FEW_NODES = 8;
  public static final int USUAL_WEIGHT_OF_A_PIECE = 1 << 14;

  /** With a billion rows at a settler, one event in a thousand then has a false match. */
  public static final int USUAL_PREFIX_BITS = 40;

  /** At the usual age that is 17,000 a second, or about a fifth of a core. */
  public static final int USUAL_ROWS_OF_A_SHARE = 1 << 19;

  private static final int LEAST_EPOCHS_OF_A_HEARTBEAT = 10;

  /** An instance that has come of age is usually saved and asked about well within so many. */
  private static final int EPOCHS_TO_ASK = 40;

  public static Durability usual(StateStore store, Scratch scratch, boolean isReplicated) {
    return new Durability(
        store,
        scratch,
        isReplicated,
        USUAL_AGE_EPOCHS,
        USUAL_FEW_NODES,
        USUAL_WEIGHT_OF_A_PIECE,
        USUAL_PREFIX_BITS,
        USUAL_ROWS_OF_A_SHARE);
  }

  /** The first part of the key under which a prefix is stored. Its second part is 0. */
  public long prefixOf(long keyHigh) {
    return keyHigh & (-1L << -prefixBits);
  }

  /** An owner hears from each source, and tells it what it has saved, once in so many epochs. */
  public long epochsOfAHeartbeat() {
    return Math.max(LEAST_EPOCHS_OF_A_HEARTBEAT, epochsOfARun());
  }

  /** A row is recent if its window begins at most so many epochs ago. */
  public long recentEpochs() {
    return ageEpochs + EPOCHS_TO_ASK;
  }

  /** Instances that are few are copied together, in runs of so many epochs. */
  public long epochsOfARun() {
    return Math.max(1, ageEpochs / 3);
  }
}
