package obligo.language;

/**
 * Where a state that was added to a running cluster begins, with every key unknown.
 *
 * @param epoch its events count from here
 * @param restatementsFrom an earlier restatement may have been saved before the state was declared.
 *     It leaves each key unknown that it has no event for
 */
public record StateStart(long epoch, long restatementsFrom) {}
