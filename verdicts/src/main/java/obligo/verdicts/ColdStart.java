package obligo.verdicts;

/**
 * The start of a hub whose process has not yet seen its partition at work. A restore is only a
 * copying of files, so any such start may follow one.
 *
 * @param nonce a fresh random number
 * @param unixSeconds the time by the wall clock
 * @param whenChecked runs, on the hub's thread, once the partition may go on
 */
public record ColdStart(long nonce, long unixSeconds, Runnable whenChecked) {
  private static final long START_OF_2026 = 1_767_225_600;

  /** A clock that is far ahead must leave room for later leases. */
  private static final int HIGHEST_TOKEN = (1 << 30) - (1 << 26);

  /**
   * A fencing token above all that a restore may have undone, which running monitors still
   * remember. Only the clock is not put back with the files, and its seconds pass faster than any
   * owner takes leases.
   */
  int leastToken() {
    return Math.clamp(unixSeconds - START_OF_2026, 0, HIGHEST_TOKEN);
  }
}
