package obligo.storage.raft;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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
    var drained = new CompletableFuture<Boolean>();
    pulseUntil(drained, seat);
    return drained;
  }

  /** A pulse may be dropped, as when its connection is replaced, so any one's answer will do. */
  private void pulseUntil(CompletableFuture<Boolean> drained, int seat) {
    if (drained.isDone() || !isMoving(seat)) {
      drained.complete(true);
      return;
    }
    CompletableFuture<byte[]> pulse = peers.detector().sendWithoutTimeout(seat);
    var _ = pulse.whenComplete((_, _) -> drained.complete(true));
    var _ = drained.thenRun(() -> pulse.cancel(false));
    var _ = after(timeout).thenRun(() -> pulseUntil(drained, seat));
  }

  private static CompletableFuture<?> after(Duration time) {
    return new CompletableFuture<Boolean>()
        .completeOnTimeout(true, time.toNanos(), TimeUnit.NANOSECONDS);
  }
}
