package obligo.monitor.settler;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.LongFunction;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.SavedEpochs;

/** A journal that makes up each epoch when it is read, and counts how often that is. */
final class CountingJournal implements SavedEpochs {
  private final LongFunction<Batch> epochs;
  private long first;
  int reads;

  /** The next read finds that the epochs before this one have just been trimmed. */
  long trimsTo;

  CountingJournal(LongFunction<Batch> epochs) {
    this.epochs = epochs;
  }

  @Override
  public long first() {
    return first;
  }

  @Override
  public long next() {
    return Epochs.MAX;
  }

  @Override
  public boolean closed() {
    return false;
  }

  @Override
  public Batch read(long epoch) {
    reads++;
    first = trimsTo;
    if (epoch < first) {
      throw new UncheckedIOException(new IOException("epoch " + epoch + " is purged"));
    }
    return epochs.apply(epoch);
  }

  @Override
  public Optional<byte[]> checkpoint() {
    return Optional.empty();
  }

  @Override
  public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {}

  @Override
  public void releaseBefore(long epoch) {}
}
