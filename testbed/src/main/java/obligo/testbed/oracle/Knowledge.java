package obligo.testbed.oracle;

import obligo.model.Epochs;

/** When each epoch of each node becomes known, on any scale of time. */
@FunctionalInterface
public interface Knowledge {
  long NEVER = Epochs.FOREVER;

  /** Time is counted in epochs, as in the definition of "decidable". */
  Knowledge BY_EPOCH = (node, epoch) -> epoch;

  /** Not less than for any earlier epoch of that node; {@link #NEVER} hides the epoch. */
  long knownAt(int node, long epoch);

  /** The same, except that nothing is ever heard from one node. */
  default Knowledge without(int silent) {
    return (node, epoch) -> node == silent ? NEVER : knownAt(node, epoch);
  }
}
