package obligo.node.link;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Lets a process take part in only a few handshakes for datagrams a second. They only save bytes,
 * and each takes some ten milliseconds. When all members of a group turn to the same few processes,
 * those so set the pace for all, whichever end begins.
 */
final class HandshakeQueue {
  private static final int AT_ONCE = 16;

  /** A place is free again after so long, which makes four a second. */
  private static final long TAKEN_MS = 4_000;

  private record Waiting(BooleanSupplier isWanted, Runnable begin) {}

  private final BiConsumer<Long, Runnable> afterMs;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private int free = AT_ONCE;

  /** Its timer must run tasks on the thread that calls {@link #add}. */
  HandshakeQueue(BiConsumer<Long, Runnable> afterMs) {
    this.afterMs = afterMs;
  }

  void add(BooleanSupplier isWanted, Runnable begin) {
    waiting.add(new Waiting(isWanted, begin));
    beginSome();
  }

  private void beginSome() {
    while (free > 0 && !waiting.isEmpty()) {
      Waiting next = waiting.remove();
      if (next.isWanted.getAsBoolean()) {
        free--;
        afterMs.accept(TAKEN_MS, this::freeAPlace);
        next.begin.run();
      }
    }
  }

  private void freeAPlace() {
    free++;
    beginSome();
  }
}
