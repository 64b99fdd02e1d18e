package obligo.protocol;

import obligo.planner.Need;

/**
 * How many keys a node has that a prefix could be mistaken for, each as a power of two.
 *
 * @param events those of one epoch, in its busiest index
 * @param states those of its largest state
 */
public record Crowd(int events, int states) {
  /** Of a node that has not told yet, or of a hub. No key is shortened for it. */
  public static final Crowd UNKNOWN = new Crowd(Long.SIZE, Long.SIZE);

  /** A longer window is likely to outlast the crowd that was told, so its key goes whole. */
  static final int MOST_EPOCHS = 256;

  /** An instance with a window of so many epochs goes to the store. */
  private static final int LASTING_EPOCHS = 600;

  /** Such a window is taken to last so long. By then its instance has gone. */
  private static final int ENDLESS_EPOCHS = 320;

  /**
   * At most one batch in 2 to this power has a false match.
   * journal/mechanisms/new-core-keys-and-heaps.md rests on that.
   */
  private static final int SPARE_BITS = 10;

  /** A settler's table of waiting keys has no more buckets than its shortest prefix can name. */
  private static final int LEAST_BITS = 16;

  public static Crowd of(long eventsAnEpoch, long keysOfAState) {
    return new Crowd(bitsFor(eventsAnEpoch), bitsFor(keysOfAState));
  }

  /** How many first bits of its keys a batch needs at this node, or 0 for whole keys. */
  int prefixBitsFor(Obligations batch, long recent) {
    if (batch.enoughBits() > 0) {
      return Math.max(LEAST_BITS, batch.enoughBits());
    }
    double eventKeys = Math.scalb(1.0, events);
    double stateKeys = Math.scalb(1.0, states);
    double rivals = 1;
    for (int row = 0; row < batch.size(); row++) {
      if (mayShorten(batch, row, recent)) {
        rivals +=
            eventKeys * (double) Math.min(ENDLESS_EPOCHS, batch.to(row) - batch.from(row) + 1);
        rivals += batch.need(row) == Need.NODES ? stateKeys : 0;
      }
    }
    int bits = Math.max(LEAST_BITS, Math.getExponent(rivals) + 1 + SPARE_BITS);
    return bits < Long.SIZE ? bits : 0;
  }

  /**
   * A lasting window must begin in a {@code recent} epoch, since stores need whole keys. The key of
   * a feed is no hash.
   */
  static boolean mayShorten(Obligations batch, int row, long recent) {
    long epochs = batch.to(row) - batch.from(row);
    return (epochs < MOST_EPOCHS || (epochs >= LASTING_EPOCHS && batch.from(row) >= recent))
        && !batch.questionOf(row).isFeed();
  }

  private static int bitsFor(long count) {
    return Long.SIZE - Long.numberOfLeadingZeros(count);
  }
}
