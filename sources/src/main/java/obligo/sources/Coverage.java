package obligo.sources;

import java.util.stream.LongStream;

/**
 * The epochs of which a source could have seen every event. Only these are sealed, and all others
 * end as gaps.
 *
 * @param firstWatched the first epoch that the source ever watched whole
 * @param statesFrom where states begin off. The gaps from there up to {@code firstWatched} keep
 *     them
 * @param delayedFrom where the outage began
 * @param delayedBefore an outage may have put off the events of the epochs before this one
 */
record Coverage(
    long statesFrom,
    long firstWatched,
    long from,
    long before,
    long delayedFrom,
    long delayedBefore) {
  boolean covers(long epoch) {
    return epoch >= Math.max(firstWatched, from) && epoch < before;
  }

  boolean coversStates(long epoch) {
    return epoch >= Math.max(statesFrom, from) && epoch < before;
  }

  /** The first epoch after that one which may have to begin or end in another way. */
  long nextChangeAfter(long epoch) {
    return LongStream.of(statesFrom, firstWatched, from, before)
        .filter(change -> change > epoch)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
