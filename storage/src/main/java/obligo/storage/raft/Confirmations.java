package obligo.storage.raft;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Those who wait to hear that a leader still leads, numbered in the order in which they asked. A
 * follower that accepts an append proves it to all who had asked before that append was sent.
 */
final class Confirmations {
  private final Queue<CompletableFuture<Void>> waiting = new ArrayDeque<>();
  private long asked;

  synchronized CompletableFuture<Void> add() {
    var confirmed = new CompletableFuture<Void>();
    waiting.add(confirmed);
    asked++;
    return confirmed;
  }

  /** How many have asked so far. */
  synchronized long asked() {
    return asked;
  }

  void confirmFirst(long count) {
    takeFirst(count).forEach(each -> each.complete(null));
  }

  void failAll(IOException cause) {
    takeFirst(Long.MAX_VALUE).forEach(each -> each.completeExceptionally(cause));
  }

  private synchronized List<CompletableFuture<Void>> takeFirst(long count) {
    List<CompletableFuture<Void>> taken = new ArrayList<>();
    while (!waiting.isEmpty() && asked - waiting.size() < count) {
      taken.add(waiting.remove());
    }
    return taken;
  }
}
