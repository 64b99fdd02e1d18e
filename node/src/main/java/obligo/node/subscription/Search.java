package obligo.node.subscription;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import obligo.formats.VerdictQuery;

/**
 * Looks for the replica that leads, by asking each in turn. One that is lost never refuses, so the
 * next is asked while its answer is still awaited.
 */
final class Search implements AutoCloseable {
  private static final int HEAD_START_MS = 80;

  private final List<Tap> replicas;
  private final Map<Integer, CompletableFuture<Tap.Frames>> awaited = new HashMap<>();
  private int turn;

  Search(List<Tap> replicas) {
    this.replicas = replicas;
  }

  /**
   * Gives the next replica its turn. The query must stay the same until one has accepted it.
   *
   * @return nothing if the replica has yet to answer
   * @throws IOException if it refuses
   */
  Optional<Tap.Frames> tryNext(VerdictQuery query) throws IOException, InterruptedException {
    int seat = turn;
    turn = (turn + 1) % replicas.size();
    var answer = awaited.computeIfAbsent(seat, _ -> open(replicas.get(seat), query));
    try {
      Tap.Frames frames = answer.get(HEAD_START_MS, TimeUnit.MILLISECONDS);
      var _ = awaited.remove(seat);
      close();
      return Optional.of(frames);
    } catch (TimeoutException stillSilent) {
      return Optional.empty();
    } catch (ExecutionException e) {
      var _ = awaited.remove(seat);
      if (e.getCause() instanceof RuntimeException hopeless) {
        throw hopeless;
      }
      throw e.getCause() instanceof IOException refusal ? refusal : new IOException(e.getCause());
    }
  }

  /** Hangs up on those that have yet to answer. The search may go on, with another query. */
  @Override
  public void close() {
    awaited.values().forEach(Search::hangUp);
    awaited.clear();
  }

  private static void hangUp(CompletableFuture<Tap.Frames> answer) {
    var _ = answer.thenAccept(Tap.Frames::close);
  }

  private static CompletableFuture<Tap.Frames> open(Tap replica, VerdictQuery query) {
    var answer = new CompletableFuture<Tap.Frames>();
    Thread.startVirtualThread(
        () -> {
          try {
            answer.complete(replica.open(query));
          } catch (IOException | RuntimeException e) {
            answer.completeExceptionally(e);
          }
        });
    return answer;
  }
}
