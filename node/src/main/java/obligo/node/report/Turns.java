package obligo.node.report;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Limits how many processes are asked at once. A silent process soon gives up its turn, or the
 * others would be asked seconds apart, and the first to answer would seem to be behind.
 */
public final class Turns {
  private final Semaphore free;
  private final long turnMs;

  public Turns(int atOnce, long turnMs) {
    this.free = new Semaphore(atOnce, true);
    this.turnMs = turnMs;
  }

  /** Asks when its turn comes. If that takes longer than the caller will wait, it never asks. */
  public <R> Optional<R> take(long patienceMs, Supplier<Optional<R>> ask) {
    try {
      if (!free.tryAcquire(patienceMs, TimeUnit.MILLISECONDS)) {
        return Optional.empty();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return Optional.empty();
    }
    var turn = new CompletableFuture<Boolean>();
    var _ = turn.completeOnTimeout(false, turnMs, TimeUnit.MILLISECONDS).thenRun(free::release);
    try {
      return ask.get();
    } finally {
      turn.complete(true);
    }
  }
}
