package obligo.monitor.letters;

import java.util.List;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.settler.Watch;

/**
 * One letter's answers. With them goes a progress mark: for the obligations of the first {@code
 * heard} letters, nothing is left to say of the epochs up to {@code ended}.
 *
 * @param serials how many obligations those letters had
 * @param forgotten whether the settler has dropped all obligations, because their owner did not
 *     take its answers
 * @param rateBits the settler's events in an epoch, as a power of two
 * @param gaps those that the owner has not been told
 * @param digest of the whole keys behind the sightings of fingerprints, in order; empty if none
 */
record Answers(
    long heard,
    long serials,
    long ended,
    boolean closed,
    boolean forgotten,
    int rateBits,
    EpochSet gaps,
    List<Declined> declined,
    List<Run> runs,
    byte[] digest) {

  static final int UNKNOWN_RATE = -1;

  /**
   * An obligation that the settler has dropped. The mark speaks for it only up to {@code through}.
   */
  record Declined(long serial, long through, Watch.Decline why) {}

  /**
   * Sightings that differ only in their obligation.
   *
   * @param ages for each, how many obligations were asked after it in the letters heard; ascending
   * @param cells for each, the cell of its events
   */
  record Run(long epoch, int slot, int amount, long[] ages, int[] cells) {}
}
