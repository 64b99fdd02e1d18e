/**
 * One owner's open instances, as an {@code EpochInstances} for each epoch. The owner and the log's
 * state machine each keep a copy, and a {@code Report} takes the changes from the first to the
 * second.
 */
package obligo.verdicts.pending;
