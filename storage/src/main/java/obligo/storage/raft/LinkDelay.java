package obligo.storage.raft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import obligo.storage.ProcessHealth;

/**
 * Keeps the time that messages spend on a narrow link from counting against the seat at its other
 * end. All the groups of two processes share one connection, which keeps their order. So the answer
 * to a pulse shows that everything which either end sent before has arrived. The reasons are in
 * journal/narrow-links.md.
 */
final class LinkDelay {
  /** TCP may send nothing for a while after it has lost packets. */
  private static final int TIMEOUTS_UNTIL_STILL = 2;

  private final Peers peers;
  private final ProcessHealth health;
  private final Duration timeout;
  private final Map<Integer, Drain> drains = new ConcurrentHashMap<>();

  LinkDelay(Peers peers, ProcessHealth health, Duration electionTimeout) {
    this.peers = peers;
    this.health = health;
    this.timeout = electionTimeout;
  }

  /** See {@link ProcessHealth#nanosSinceBytesFrom}. */
  long stillNanos(int seat) {
    return health.nanosSinceBytesFrom(peers.group().seats().get(seat));
  }

  boolean isMoving(int seat) {
    return stillNanos(seat) < TIMEOUTS_UNTIL_STILL * timeout.toNanos();
  }

  /**
   * Completes once the seat has got all that was sent to it, has then had so long, and all that it
   * sent by then is here. It does not wait for a link on which nothing moves.
   */
  CompletableFuture<?> allow(int seat, Duration time) {
    return drained(seat).thenCompose(_ -> after(time)).thenCompose(_ -> drained(seat));
  }

  private CompletableFuture<?> drained(int seat) {
    return isMoving(seat)
        ? drains.computeIfAbsent(seat, Drain::new).await()
        : CompletableFuture.completedFuture(null);
  }

  /**
   * Those who wait for one seat's link. They share its pulses, which get rarer the longer they
   * take, since their answers use the same link. One may be dropped, so any later one will do.
   */
  private final class Drain {
    private record Waiter(CompletableFuture<Boolean> end, long sinceNanos) {}

    private final int seat;
    private final List<Waiter> waiting = new ArrayList<>();
    private boolean isWatching;
    private long pulsedNanos;

    Drain(int seat) {
      this.seat = seat;
    }

    CompletableFuture<?> await() {
      var waiter = new Waiter(new CompletableFuture<>(), System.nanoTime());
      boolean isAlone;
      boolean beginsToWatch;
      synchronized (this) {
        waiting.removeIf(it -> it.end.isDone());
        isAlone = waiting.isEmpty();
        waiting.add(waiter);
        beginsToWatch = !isWatching;
        isWatching = true;
      }
      if (isAlone) {
        pulseFor(List.of(waiter));
      }
      if (beginsToWatch) {
        var _ = after(timeout).thenRun(this::watch);
      }
      return waiter.end;
    }

    private void watch() {
      List<Waiter> all;
      boolean isPulseDue;
      synchronized (this) {
        waiting.removeIf(it -> it.end.isDone());
        isWatching = !waiting.isEmpty();
        if (!isWatching) {
          return;
        }
        all = List.copyOf(waiting);
        long now = System.nanoTime();
        isPulseDue = now - pulsedNanos > (now - all.getFirst().sinceNanos) / 2;
      }
      if (!isMoving(seat)) {
        release(all);
      } else if (isPulseDue) {
        pulseFor(all);
      }
      var _ = after(timeout).thenRun(this::watch);
    }

    private void pulseFor(List<Waiter> waiters) {
      synchronized (this) {
        pulsedNanos = System.nanoTime();
      }
      CompletableFuture<byte[]> pulse = peers.detector().sendWithoutTimeout(seat);
      var _ = pulse.whenComplete((_, _) -> release(waiters));
      var _ = waiters.getLast().end.thenRun(() -> pulse.cancel(false));
    }

    private static void release(List<Waiter> waiters) {
      waiters.forEach(waiter -> waiter.end.complete(true));
    }
  }

  private static CompletableFuture<?> after(Duration time) {
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, time.toNanos(), TimeUnit.NANOSECONDS);
  }
}
