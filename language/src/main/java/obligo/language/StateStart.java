package obligo.language;

import obligo.model.Batch;

/**
 * Where a state that was added to a running cluster begins, with every key unknown.
 *
 * @param epoch its events count from here
 * @param restatementsFrom an earlier restatement may have been saved before the state was declared.
 *     It leaves each key unknown that it has no event for
 * @param earlierTypes how many types of events were declared before the change that added it
 */
public record StateStart(long epoch, long restatementsFrom, int earlierTypes) {
  /**
   * Whether a saved restatement shows that each key is off that it has no event for. Writers are
   * prepared for a state before it is added. But a ledger cannot send an event that is declared
   * only with the state, and what it wrote earlier may be saved at any time.
   */
  public boolean isCoveredBy(Batch restatement, State state) {
    int known = restatement.marks().knownTypes();
    return restatement.epoch() >= restatementsFrom
        && (known == Batch.Marks.UNSAID || state.from().id() < Math.max(earlierTypes, known));
  }
}
