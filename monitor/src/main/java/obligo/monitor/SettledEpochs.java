package obligo.monitor;

import java.util.ArrayDeque;
import java.util.Deque;
import obligo.model.Batch;
import obligo.model.SavedEpochs;
import obligo.monitor.owner.Footprint;

/**
 * The epochs that a node's settler has taken and its owner has not. The first of them stay in
 * memory, so that the journal is read twice only if the owner is far behind.
 */
final class SettledEpochs {
  private static final int BYTES_A_BATCH = 128;

  private record Kept(Batch epoch, long bytes) {}

  private final SavedEpochs journal;
  private final long mostBytes;
  private final Deque<Kept> kept = new ArrayDeque<>();
  private long bytes;
  private long eventsReadAgain;

  SettledEpochs(SavedEpochs journal, long heapBytes) {
    this.journal = journal;
    mostBytes = heapBytes;
  }

  /** Epochs must be added in ascending order. */
  void add(Batch epoch) {
    // The first is the epoch in hand, so an owner that keeps up weighs nothing.
    long more = kept.isEmpty() ? 0 : weightOf(epoch);
    if (bytes + more <= mostBytes) {
      kept.add(new Kept(epoch, more));
      bytes += more;
    }
  }

  /** Forgets this epoch and all before it, and returns it. */
  Batch take(long epoch) {
    while (!kept.isEmpty() && kept.element().epoch.epoch() <= epoch) {
      Kept first = kept.remove();
      bytes -= first.bytes;
      if (first.epoch.epoch() == epoch) {
        return first.epoch;
      }
    }
    Batch read = journal.read(epoch);
    eventsReadAgain += read.events().size();
    return read;
  }

  /** Has them all read from the journal again. */
  void clear() {
    kept.clear();
    bytes = 0;
  }

  /** A running count. */
  long eventsReadAgain() {
    return eventsReadAgain;
  }

  private static long weightOf(Batch epoch) {
    return BYTES_A_BATCH + epoch.events().stream().mapToLong(Footprint::of).sum();
  }
}
