/**
 * One owner's open instances, a {@code Page} for each epoch. The owner and its register each keep
 * one, and a {@code Report} takes the changes from the first to the second.
 */
package obligo.verdicts.docket;
