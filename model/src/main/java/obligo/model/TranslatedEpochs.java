package obligo.model;

import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** A journal whose epochs are translated as they are read. */
public record TranslatedEpochs(SavedEpochs journal, UnaryOperator<Batch> translation)
    implements SavedEpochs {
  @Override
  public long first() {
    return journal.first();
  }

  @Override
  public long released() {
    return journal.released();
  }

  @Override
  public boolean isShortOfRoom() {
    return journal.isShortOfRoom();
  }

  @Override
  public long next() {
    return journal.next();
  }

  @Override
  public boolean closed() {
    return journal.closed();
  }

  @Override
  public Batch read(long epoch) {
    return translation.apply(journal.read(epoch));
  }

  @Override
  public Batch readSoFar(long epoch) {
    return translation.apply(journal.readSoFar(epoch));
  }

  @Override
  public boolean mayHold(long epoch, Predicate<byte[]> stored) {
    return journal.mayHold(epoch, stored);
  }

  @Override
  public long unsealedAdditions() {
    return journal.unsealedAdditions();
  }

  @Override
  public List<DelayedEvent> unsealedAfter(long additions) {
    return journal.unsealedAfter(additions);
  }

  @Override
  public List<DelayedEvent> delayedAfter(long epoch) {
    return journal.delayedAfter(epoch);
  }

  @Override
  public Optional<byte[]> checkpoint() {
    return journal.checkpoint();
  }

  @Override
  public boolean mayCheckpointBeAhead() {
    return journal.mayCheckpointBeAhead();
  }

  @Override
  public void saveCheckpoint(byte[] checkpoint, Runnable whenSaved) {
    journal.saveCheckpoint(checkpoint, whenSaved);
  }

  @Override
  public void releaseBefore(long epoch) {
    journal.releaseBefore(epoch);
  }
}
