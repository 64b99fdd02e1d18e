package obligo.formats;

import obligo.model.Verdict;

/** Says which verdicts a subscriber wants. */
@FunctionalInterface
public interface VerdictFilter {
  /** Lets blocks through without reading them. */
  VerdictFilter ALL = (rule, node, epoch, verdict) -> true;

  boolean test(int rule, int node, long epoch, Verdict verdict);
}
