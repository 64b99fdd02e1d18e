package obligo.sources.batches;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import obligo.model.Batch;

/**
 * The epochs of which a source could have seen every event. Only these are sealed, and all others
 * end as gaps.
 *
 * @param firstWatched the first epoch that the source ever watched whole
 * @param statesFrom where states begin off. The gaps from there up to {@code firstWatched} keep
 *     them
 * @param gaps further epochs that may lack events
 * @param delayed the events of these epochs may have happened in any earlier one of them
 * @param forgottenBefore a late event that may have happened before this epoch may be a repeat
 * @param lossesEndNs for an epoch, when the last loss ends that began in it or before it
 */
public record Coverage(
    long statesFrom,
    long firstWatched,
    long from,
    long before,
    List<Epochs> gaps,
    Epochs delayed,
    long forgottenBefore,
    LongUnaryOperator lossesEndNs) {
  /** From one epoch up to, but not including, another. */
  public record Epochs(long from, long before) {
    public static final Epochs NONE = new Epochs(0, 0);

    boolean contains(long epoch) {
      return epoch >= from && epoch < before;
    }
  }

  boolean covers(long epoch) {
    return epoch >= firstWatched && isSeen(epoch);
  }

  boolean coversStates(long epoch) {
    return epoch >= statesFrom && isSeen(epoch);
  }

  /** Whether its journal may have lost posts that it had saved, of that epoch or later ones. */
  boolean mayHaveLostPostsSince(long epoch) {
    return from > epoch && forgottenBefore > epoch;
  }

  /**
   * Whether the rest of an epoch is whole, so that a restatement at that time makes states known.
   */
  boolean lacksNothingFrom(long epoch, long timeNs) {
    return epoch < before && !delayed.contains(epoch) && timeNs >= lossesEndNs.applyAsLong(epoch);
  }

  /** Of an event that is saved in this epoch, and happened so many before it. */
  Batch.Delay exactDelay(long epoch, long epochs) {
    return new Batch.Delay(epochs, epochs, epoch - epochs < forgottenBefore);
  }

  /** Of an event of one of the {@code delayed} epochs. A repeat may be older than them all. */
  Batch.Delay delayOnArrival(long epoch) {
    boolean mayRepeat = delayed.from < forgottenBefore;
    return new Batch.Delay(0, Math.max(mayRepeat ? 1 : 0, epoch - delayed.from), mayRepeat);
  }

  private boolean isSeen(long epoch) {
    return epoch >= from && epoch < before && gaps.stream().noneMatch(it -> it.contains(epoch));
  }

  /** The first epoch after that one which may have to begin or end in another way. */
  long nextChangeAfter(long epoch) {
    return LongStream.concat(
            LongStream.of(statesFrom, firstWatched, from, before),
            gaps.stream().flatMapToLong(it -> LongStream.of(it.from, it.before)))
        .filter(change -> change > epoch)
        .min()
        .orElse(Long.MAX_VALUE);
  }
}
