package obligo.engine.hub;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;
import obligo.protocol.Answerer.Reply;
import obligo.protocol.Obligations;
import org.jspecify.annotations.Nullable;

/** A queue of batches that wait to be routed. One that is cancelled frees its room at once. */
final class Arrivals {
  private final class Arrival {
    private final Reply reply;
    private @Nullable Obligations batch;

    Arrival(Obligations batch, Reply reply) {
      this.batch = batch;
      this.reply = reply;
    }

    void leave() {
      bytes -= batch == null ? 0 : RoutedBatch.bytesOf(batch);
      batch = null;
    }
  }

  private final Deque<Arrival> queue = new ArrayDeque<>();
  private long bytes;

  void add(Obligations batch, Reply reply) {
    var arrival = new Arrival(batch, reply);
    reply.onCancel(arrival::leave);
    queue.add(arrival);
    bytes += RoutedBatch.bytesOf(batch);
  }

  /** Takes the oldest out, and has it routed unless it is cancelled. */
  void routeNext(BiConsumer<Obligations, Reply> router) {
    Arrival next = queue.remove();
    Obligations batch = next.batch;
    next.leave();
    if (batch != null && !next.reply.isCancelled()) {
      router.accept(batch, next.reply);
    }
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  int size() {
    return queue.size();
  }

  /** The heap that they will take once they are routed, by estimate. */
  long bytes() {
    return bytes;
  }
}
