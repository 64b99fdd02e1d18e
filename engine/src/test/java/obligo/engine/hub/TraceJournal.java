package obligo.engine.hub;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import obligo.model.Batch;
import obligo.model.SavedEpochs;

/** A journal whose whole future is known, and which is saved a batch at a time. */
final class TraceJournal implements SavedEpochs {
  private final List<Batch> epochs = new ArrayList<>();
  private final long end;
  private long first;
  private long next;
  private boolean closed;
  private long reads;

  TraceJournal(List<Batch> trace) {
    for (Batch batch : trace) {
      epochs.add(batch);
      while (epochs.size() <= batch.through()) {
        epochs.add(
            new Batch(epochs.size(), 0, List.of(), batch.end(), batch.through(), false, false));
      }
    }
    end = trace.getLast().through() + 1;
  }

  /** Saves one more batch, or closes if none is left. */
  void saveNext() {
    closed = next == end;
    next = closed ? next : truthAt(next).through() + 1;
  }

  /** An epoch as it will be in the end. */
  Batch truthAt(long epoch) {
    if (epoch >= end) {
      return new Batch(epoch, 0, List.of(), Batch.End.GAP, epoch, false, false);
    }
    return epochs.get((int) epoch);
  }

  long end() {
    return end;
  }

  long reads() {
    return reads;
  }

  @Override
  public Batch read(long epoch) {
    if (epoch < first || epoch >= next) {
      throw new AssertionError("epoch " + epoch + " is not in the journal");
    }
    reads++;
    return truthAt(epoch);
  }

  @Override
  public long first() {
    return first;
  }

  @Override
  public long next() {
    return next;
  }

  @Override
  public boolean closed() {
    return closed;
  }

  @Override
  public Optional<byte[]> checkpoint() {
    throw new AssertionError("a settler is given its checkpoint");
  }

  @Override
  public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {
    throw new AssertionError("a settler saves nothing itself");
  }

  @Override
  public void releaseBefore(long epoch) {
    first = Math.clamp(epoch, first, next);
  }
}
