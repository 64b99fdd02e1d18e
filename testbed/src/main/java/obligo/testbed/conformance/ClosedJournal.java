package obligo.testbed.conformance;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import obligo.model.Batch;
import obligo.model.SavedEpochs;
import obligo.storage.journal.Batches;

/** The journal of a node that has closed, to be read only. */
public record ClosedJournal(List<Batch> batches, long first, Optional<byte[]> checkpoint)
    implements SavedEpochs {
  @Override
  public long next() {
    var end = batches.getLast().next();
    return end.epoch() + (end.offset() > 0 ? 1 : 0);
  }

  @Override
  public boolean closed() {
    return true;
  }

  @Override
  public Batch read(long epoch) {
    Objects.checkIndex(epoch - first, next() - first);
    return Batches.join(epoch, Batches.of(epoch, batches));
  }

  @Override
  public void saveCheckpoint(byte[] newest, Runnable whenSaved) {
    throw new AssertionError("a story changes nothing");
  }

  @Override
  public void releaseBefore(long epoch) {
    throw new AssertionError("a story changes nothing");
  }
}
