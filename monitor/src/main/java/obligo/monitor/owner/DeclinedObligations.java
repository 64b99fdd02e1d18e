package obligo.monitor.owner;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import obligo.monitor.plan.Question;
import obligo.monitor.settler.Watch.Decline;

/**
 * The obligations that one settler has declined, until they are asked again. Each question has a
 * queue of its own, so that a hot key delays no other question. A queue is retried a batch at a
 * time, and the batch is twice as large as what the settler last took on.
 */
final class DeclinedObligations {
  private static final int LEAST_BATCH = 16;
  private static final int MOST_BATCH = 4_096;

  private static final class Queue {
    final PriorityQueue<Obligation> waiting =
        new PriorityQueue<>(Comparator.comparingLong(Obligation::resume));
    final List<Obligation> lastBatch = new ArrayList<>();

    /** How many batches in a row have left some waiting that were declined for their cost. */
    int costlyBatches;
  }

  private final Map<Question, Queue> queues = new LinkedHashMap<>();
  private int size;
  private int released;
  private int tooCostly;

  /** How many wait because they were too costly. */
  int tooCostly() {
    return tooCostly;
  }

  void add(Obligation obligation) {
    queues.computeIfAbsent(obligation.question(), _ -> new Queue()).waiting.add(obligation);
    size++;
    tooCostly += obligation.declined() == Decline.TOO_COSTLY ? 1 : 0;
  }

  /** No instance needs this one any more. Such are swept out once they are the majority. */
  void noteReleased(Obligation obligation) {
    tooCostly -= obligation.declined() == Decline.TOO_COSTLY ? 1 : 0;
    if (++released > size / 2) {
      queues.values().forEach(queue -> queue.waiting.removeIf(Obligation::isReleased));
      size -= released;
      released = 0;
    }
  }

  /** The first epoch that one of them lacks an answer for, or {@code Long.MAX_VALUE}. */
  long firstUnanswered() {
    long first = Long.MAX_VALUE;
    for (Queue queue : queues.values()) {
      first = queue.waiting.isEmpty() ? first : Math.min(first, queue.waiting.element().resume());
    }
    return first;
  }

  /** Asks the next batches, of those that a settler at this mark can tell something new. */
  void retry(long mark, Consumer<Obligation> ask) {
    for (var each = queues.values().iterator(); each.hasNext(); ) {
      Queue queue = each.next();
      if (queue.lastBatch.stream().noneMatch(Obligation::isOnItsWay)) {
        retry(queue, mark, ask);
      }
      if (queue.waiting.isEmpty() && queue.lastBatch.isEmpty()) {
        each.remove();
      }
    }
  }

  /** For each question that the settler has long been unable to keep up with, those that wait. */
  Stream<Stream<Obligation>> costly() {
    return queues.values().stream()
        .filter(queue -> queue.costlyBatches >= WorkScheduler.COSTLY_AFTER_STEPS)
        .map(
            queue ->
                queue.waiting.stream()
                    .filter(each -> !each.isReleased() && each.declined() == Decline.TOO_COSTLY));
  }

  private void retry(Queue queue, long mark, Consumer<Obligation> ask) {
    long taken = queue.lastBatch.stream().filter(each -> each.declined() == null).count();
    int batch = Math.clamp(2 * taken, LEAST_BATCH, MOST_BATCH);
    boolean wasCostly = false;
    queue.lastBatch.clear();
    while (queue.lastBatch.size() < batch
        && !queue.waiting.isEmpty()
        && queue.waiting.element().resume() <= mark) {
      Obligation next = queue.waiting.remove();
      size--;
      if (next.isReleased()) {
        released--;
        continue;
      }
      if (next.declined() == Decline.TOO_COSTLY) {
        tooCostly--;
        wasCostly = true;
      }
      queue.lastBatch.add(next);
      next.reinstate();
      ask.accept(next);
    }
    queue.costlyBatches = wasCostly && !queue.waiting.isEmpty() ? queue.costlyBatches + 1 : 0;
  }
}
