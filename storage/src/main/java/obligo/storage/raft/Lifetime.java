package obligo.storage.raft;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Ends the waits on a Ratis server when that is closed. Ratis never answers about a write that was
 * queued when its log failed, and the thread that waits must go on to serve the next server.
 */
final class Lifetime {
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  void end() {
    ended.complete(null);
  }

  <T> T await(CompletableFuture<T> answer, int seconds)
      throws ExecutionException, InterruptedException, TimeoutException {
    var _ = CompletableFuture.anyOf(answer, ended).get(seconds, TimeUnit.SECONDS);
    return answer.get(0, TimeUnit.SECONDS);
  }
}
