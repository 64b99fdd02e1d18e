package obligo.verdicts;

/**
 * The start of a hub whose process has not yet seen its partition at work. A restore is only a
 * copying of files, so any such start may follow one.
 *
 * @param nonce a fresh random number
 * @param whenChecked runs, on the hub's thread, once the partition may go on
 */
public record ColdStart(long nonce, Runnable whenChecked) {}
