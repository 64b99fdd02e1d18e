package obligo.engine.session;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The batches that peers had no room for, until they are asked again. A settler has answered such a
 * batch as far as it has come, so it is asked for the rest at an even pace. A router must be asked
 * all of it again, so each refusal doubles the wait, up to a few seconds.
 */
final class HandedBack {
  private static final long FIRST_WAIT_MS = 300;
  private static final int MOST_DOUBLINGS = 3;

  private record Waiting(OutgoingBatch batch, long dueMs, long number) {}

  private final Queue<Waiting> waiting =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiting::dueMs).thenComparingLong(Waiting::number));
  private long count;

  void add(OutgoingBatch batch, long nowMs) {
    int doublings = Math.min(batch.refusals(), MOST_DOUBLINGS);
    // One that was answered in part has had its turn, and lets the others go first.
    doublings = batch.noteHandedBack() ? MOST_DOUBLINGS + 1 : doublings;
    long waitMs = FIRST_WAIT_MS << doublings;
    // Batches that kept step would find the room taken by the same ones every time.
    long scatterMs = doublings > 0 ? Math.floorMod(HashCommon.mix(count), waitMs / 2) : 0;
    waiting.add(new Waiting(batch, nowMs + waitMs - scatterMs, count++));
  }

  /** Gives those that are due. */
  void release(long nowMs, Consumer<OutgoingBatch> asker) {
    while (dueMs() <= nowMs) {
      asker.accept(waiting.remove().batch);
    }
  }

  long dueMs() {
    return waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().dueMs;
  }

  /** Whether one of them reads this epoch or a later one. */
  boolean anyReaches(long epoch) {
    return waiting.stream().anyMatch(each -> each.batch.obligations.lastEpoch() >= epoch);
  }
}
