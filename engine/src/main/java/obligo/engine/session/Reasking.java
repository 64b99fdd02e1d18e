package obligo.engine.session;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Asks a node's successor at a steady pace for what its predecessor had been asked, newest first.
 * New obligations would otherwise wait behind all of that, in the stream and at the settler.
 */
final class Reasking {
  private static final int EVERY_MS = 100;

  private final int rowsAtOnce;
  private final Queue<OutgoingBatch> waiting = new ArrayDeque<>(0);
  private long dueMs;

  Reasking(int rowsAtOnce) {
    this.rowsAtOnce = rowsAtOnce;
  }

  /** Takes batches, oldest first, and returns those that are to be asked now. */
  List<OutgoingBatch> begin(List<OutgoingBatch> batches, long nowMs) {
    int first = batches.size();
    for (long rows = 0; rows < rowsAtOnce && first > 0; ) {
      rows += batches.get(--first).obligations.size();
    }
    dueMs = waiting.isEmpty() ? nowMs + EVERY_MS : dueMs;
    waiting.addAll(batches.subList(0, first).reversed());
    return batches.subList(first, batches.size());
  }

  /** Gives those whose time has come. */
  void release(long nowMs, Consumer<OutgoingBatch> asker) {
    if (nowMs < dueMs()) {
      return;
    }
    dueMs = nowMs + EVERY_MS;
    for (long rows = 0; rows < rowsAtOnce && !waiting.isEmpty(); ) {
      OutgoingBatch batch = waiting.remove();
      rows += batch.isCancelled || batch.hasLeft ? 0 : batch.obligations.size();
      asker.accept(batch);
    }
  }

  long dueMs() {
    return waiting.isEmpty() ? Long.MAX_VALUE : dueMs;
  }
}
