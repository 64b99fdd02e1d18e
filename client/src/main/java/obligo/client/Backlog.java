package obligo.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import obligo.model.Position;
import org.jspecify.annotations.Nullable;

/**
 * A ledger's batches in order: those that wait for an acknowledgement, and before them the newest
 * that have one, in case the node loses its disk. The ledger's lock guards it.
 */
final class Backlog {
  /** What an entry costs beside its bytes, so that empty batches are bounded too. */
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  /**
   * An encoded batch, which covers the positions from {@code start} up to {@code next}.
   *
   * @param types how many of the declared types it needs, counted from the first
   * @param restate an earlier batch that says {@code restate} at {@code start} and has no events. A
   *     node's position does not show whether it has lost that one, so it goes again with this
   */
  record Entry(
      Position start,
      Position next,
      byte[] bytes,
      int events,
      int types,
      byte @Nullable [] restate,
      long queuedNanos,
      CompletableFuture<Position> saved) {
    long cost() {
      return bytes.length + (long) ENTRY_OVERHEAD_BYTES;
    }
  }

  private final long keepBytes;
  private final Deque<Entry> kept = new ArrayDeque<>();
  private final Deque<Entry> waiting = new ArrayDeque<>();
  private long keptBytes;
  private long waitingBytes;

  Backlog(long keepBytes) {
    this.keepBytes = keepBytes;
  }

  /** The batches that a request for these entries must hold. */
  static List<byte[]> batchesOf(List<Entry> entries) {
    List<byte[]> batches = new ArrayList<>();
    for (Entry entry : entries) {
      byte[] restate = entry.restate();
      if (restate != null
          && (batches.isEmpty() || !Arrays.equals(batches.get(batches.size() - 1), restate))) {
        batches.add(restate);
      }
      batches.add(entry.bytes());
    }
    return batches;
  }

  void add(Entry entry) {
    waiting.addLast(entry);
    waitingBytes += entry.cost();
  }

  void addFirst(Entry entry) {
    waiting.addFirst(entry);
    waitingBytes += entry.cost();
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Completes once all that waits now is saved. */
  CompletableFuture<?> allSaved() {
    return waiting.isEmpty() ? CompletableFuture.allOf() : waiting.getLast().saved();
  }

  long waitingBytes() {
    return waitingBytes;
  }

  /** The oldest waiting entries that fit in so many bytes, and at least one if any waits. */
  List<Entry> oldest(long maxBytes) {
    return oldestAfter(0, maxBytes);
  }

  /** The same, leaving out the first so many. */
  List<Entry> oldestAfter(int skipped, long maxBytes) {
    List<Entry> taken = new ArrayList<>();
    long bytes = 0;
    for (var rest = waiting.stream().skip(skipped).iterator(); rest.hasNext(); ) {
      Entry entry = rest.next();
      bytes += entry.cost();
      if (bytes > maxBytes && !taken.isEmpty()) {
        break;
      }
      taken.add(entry);
    }
    return taken;
  }

  /** Notes that the oldest {@code count} are saved. */
  void acknowledge(int count) {
    for (int i = 0; i < count; i++) {
      Entry entry = waiting.removeFirst();
      waitingBytes -= entry.cost();
      kept.addLast(entry);
      keptBytes += entry.cost();
    }
    while (keptBytes > keepBytes) {
      keptBytes -= kept.removeFirst().cost();
    }
  }

  /** Forgets the oldest waiting entry, which will never be saved. */
  void dropOldest() {
    waitingBytes -= waiting.removeFirst().cost();
  }

  /** Where the oldest waiting entry begins. */
  Position start() {
    return waiting.getFirst().start();
  }

  /** Makes kept entries wait again, back to a position, or as far as they go. */
  void rewindTo(Position position) {
    while (!kept.isEmpty() && start().isAfter(position)) {
      keptBytes -= kept.getLast().cost();
      addFirst(kept.removeLast());
    }
  }

  /** Drops the remains of an epoch whose beginning is not kept. Never drops what was not saved. */
  void skipToWholeEpoch() {
    while (start().offset() > 0 && waiting.getFirst().saved().isDone()) {
      dropOldest();
    }
  }
}
