package obligo.testbed.workload;

import obligo.model.Verdict;

/** An instance's truth if the ledgers never stopped, and the epoch whose end would show it. */
record Outcome(boolean met, long decidable) {
  static final long NEVER = Long.MAX_VALUE;

  /** Met by a witness, or else broken at the deadline. */
  static Outcome awaiting(long witness, long deadline) {
    return witness == NEVER ? new Outcome(false, deadline) : new Outcome(true, witness);
  }

  /** Broken by a witness, or else met at the deadline. */
  static Outcome forbidding(long witness, long deadline) {
    return witness == NEVER ? new Outcome(true, deadline) : new Outcome(false, witness);
  }

  /** Closing makes all later epochs gaps, so what only they would decide stays undecided. */
  Verdict verdictWhenClosedAfter(long epochs) {
    return decidable >= epochs ? Verdict.UNDECIDED : met ? Verdict.MET : Verdict.BROKEN;
  }
}
