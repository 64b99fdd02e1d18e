package obligo.node.report;

import obligo.model.Verdict;

/** Numbers of verdicts. */
public record Counts(long met, long broken, long undecided) {
  public static final Counts ZERO = new Counts(0, 0, 0);

  /** From a count for each {@link Verdict}, in their order. */
  public static Counts of(long[] counts) {
    return new Counts(
        counts[Verdict.MET.ordinal()],
        counts[Verdict.BROKEN.ordinal()],
        counts[Verdict.UNDECIDED.ordinal()]);
  }

  public Counts plus(Counts other) {
    return new Counts(met + other.met, broken + other.broken, undecided + other.undecided);
  }
}
