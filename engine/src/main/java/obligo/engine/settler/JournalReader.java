package obligo.engine.settler;

import java.util.List;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.SavedEpochs;

/** Reads a journal as one endless line of epochs: those dropped or after a close are gaps. */
public final class JournalReader {
  private final SavedEpochs journal;
  private long eventsRead;

  public JournalReader(SavedEpochs journal) {
    this.journal = journal;
  }

  public boolean has(long epoch) {
    return epoch < journal.next() || (journal.closed() && epoch < Epochs.FOREVER);
  }

  /** An epoch that it {@link #has}, with the empty ones that follow it, but none after a limit. */
  public Batch read(long epoch, long limit) {
    Batch whole;
    if (epoch >= journal.next()) {
      whole = gap(epoch, Epochs.FOREVER);
    } else if (epoch < journal.first()) {
      whole = gap(epoch, journal.first() - 1);
    } else {
      whole = journal.read(epoch);
    }
    eventsRead += whole.events().size();
    return whole.through() <= limit
        ? whole
        : new Batch(
            epoch, 0, whole.events(), whole.end(), limit, whole.restate(), false, whole.marks());
  }

  /** How many whole epochs come after this one. */
  long ageOf(long epoch) {
    return Math.max(0, journal.next() - 1 - epoch);
  }

  long eventsRead() {
    return eventsRead;
  }

  private static Batch gap(long from, long to) {
    return new Batch(from, 0, List.of(), Batch.End.GAP, to, false, false);
  }
}
