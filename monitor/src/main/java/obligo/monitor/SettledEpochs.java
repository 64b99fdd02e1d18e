package obligo.monitor;

import java.util.ArrayDeque;
import java.util.Deque;
import obligo.model.Batch;
import obligo.model.SavedEpochs;

/**
 * The epochs that a node's settler has taken and its owner has not. The first of them stay in
 * memory, so that the journal is read twice only if the owner is far behind.
 */
final class SettledEpochs {
  private static final int BYTES_AN_EVENT = 256;

  private final SavedEpochs journal;
  private final long mostEvents;
  private final Deque<Batch> kept = new ArrayDeque<>();
  private long events;
  private long eventsReadAgain;

  SettledEpochs(SavedEpochs journal, long heapBytes) {
    this.journal = journal;
    mostEvents = heapBytes / BYTES_AN_EVENT;
  }

  /** Epochs must be added in ascending order. */
  void add(Batch epoch) {
    if (kept.isEmpty() || events + weightOf(epoch) <= mostEvents) {
      kept.add(epoch);
      events += weightOf(epoch);
    }
  }

  /** Forgets this epoch and all before it, and returns it. */
  Batch take(long epoch) {
    while (!kept.isEmpty() && kept.element().epoch() <= epoch) {
      Batch first = kept.remove();
      events -= weightOf(first);
      if (first.epoch() == epoch) {
        return first;
      }
    }
    Batch read = journal.read(epoch);
    eventsReadAgain += read.events().size();
    return read;
  }

  /** Has them all read from the journal again. */
  void clear() {
    kept.clear();
    events = 0;
  }

  /** A running count. */
  long eventsReadAgain() {
    return eventsReadAgain;
  }

  private static int weightOf(Batch epoch) {
    return 1 + epoch.events().size();
  }
}
