package obligo.testbed.oracle;

import obligo.model.Verdict;

/**
 * A Kleene truth and the moment from which it is known, as one number. Truths are positive,
 * falsehoods negative and the unknown is zero; the sooner known, the further from zero. So "or" is
 * the maximum, "and" the minimum and "not" the negation, and they get the moment right as well.
 */
final class Certainty {
  static final long UNKNOWN = 0;

  /** What holds before anything is known, such as "every" over no epochs. */
  static final long TRUE = of(true, -1);

  static final long FALSE = -TRUE;

  private Certainty() {}

  static long of(boolean truth, long knownAt) {
    return truth ? Knowledge.NEVER - knownAt : knownAt - Knowledge.NEVER;
  }

  /** Known from the start. */
  static long of(boolean truth) {
    return truth ? TRUE : FALSE;
  }

  static long knownAt(long certainty) {
    return Knowledge.NEVER - Math.abs(certainty);
  }

  static Verdict verdict(long certainty) {
    if (certainty == UNKNOWN) {
      return Verdict.UNDECIDED;
    }
    return certainty > 0 ? Verdict.MET : Verdict.BROKEN;
  }
}
