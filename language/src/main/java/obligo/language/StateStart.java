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
   * Whether a saved restatement shows that each key is off that it has no event for. A ledger
   * cannot be prepared for a state before both its events are declared, and what it wrote earlier
   * may be saved at any time.
   */
  public boolean isCoveredBy(Batch restatement, State state) {
    int known = restatement.marks().knownTypes();
    boolean isWrittenAfterTheChange = known > earlierTypes;
    boolean knowsItsEvents =
        state.from().id() < known && (state.to().id() < known || isWrittenAfterTheChange);
    return restatement.epoch() >= restatementsFrom
        && (known == Batch.Marks.UNSAID || knowsItsEvents);
  }
}
