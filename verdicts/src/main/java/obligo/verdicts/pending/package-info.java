/**
 * One owner's open instances, a {@code EpochInstances} for each epoch. The owner and its register
 * each keep one, and a {@code Report} takes the changes from the first to the second.
 */
package obligo.verdicts.pending;
