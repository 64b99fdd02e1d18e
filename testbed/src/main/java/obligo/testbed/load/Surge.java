package obligo.testbed.load;

import java.util.Iterator;
import obligo.model.Batch;
import obligo.model.Position;

/**
 * Triples a trace's rate for some epochs, by putting three of its epochs into each. Keys still meet
 * their partners, as they would not if a busier trace were spliced in. Some verdicts change, so the
 * oracle must read the changed trace too.
 */
record Surge(int firstEpoch, int epochs) {
  static final Surge NONE = new Surge(0, 0);

  private static final int FACTOR = 3;

  /** The epoch of the run into which an epoch of the trace falls. */
  long epochOf(long traced) {
    long inSurge = Math.clamp(traced - firstEpoch, 0, (long) FACTOR * epochs);
    return traced - inSurge + inSurge / FACTOR;
  }

  /** The first epoch of the trace that falls into an epoch of the run. */
  long firstTraced(long epoch) {
    return epoch + (FACTOR - 1L) * Math.clamp(epoch - firstEpoch, 0, epochs);
  }

  /** Takes a node's batches, none of which may be sent twice. */
  Iterator<Batch> apply(Iterator<Batch> traced) {
    return epochs == 0 ? traced : new Merged(traced);
  }

  private final class Merged implements Iterator<Batch> {
    private final Iterator<Batch> traced;
    private Position position = Position.START;
    private long lastGap = -1;

    Merged(Iterator<Batch> traced) {
      this.traced = traced;
    }

    @Override
    public boolean hasNext() {
      return traced.hasNext();
    }

    @Override
    public Batch next() {
      Batch batch = traced.next();
      long epoch = position.epoch();
      long through = epochOf(batch.next().epoch()) - 1;
      lastGap = batch.end() == Batch.End.GAP ? epochOf(batch.through()) : lastGap;
      Batch.End end = lastGap >= epoch ? Batch.End.GAP : Batch.End.SEAL;
      var merged =
          new Batch(
              epoch,
              position.offset(),
              batch.events(),
              through < epoch ? Batch.End.MORE : end,
              Math.max(epoch, through),
              batch.restate(),
              batch.close());
      position = merged.next();
      return merged;
    }
  }
}
