package obligo.formats;

import obligo.model.Verdict;

/** Says which verdicts a subscriber wants. */
@FunctionalInterface
public interface VerdictFilter {
  /** Lets blocks through without reading them. */
  VerdictFilter ALL = (rule, node, epoch, verdict) -> true;

  /** How many of some verdicts pass. */
  enum Passing {
    NONE,
    UNKNOWN,
    ALL
  }

  boolean test(int rule, int node, long epoch, Verdict verdict);

  /** What can be told of a node's verdicts of one epoch and kind, without reading them. */
  default Passing passing(int node, long epoch, Verdict verdict) {
    return equals(ALL) ? Passing.ALL : Passing.UNKNOWN;
  }
}
