package obligo.node.host;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Keeps a process with a local journal from its ledger after a start or a pause, until a majority
 * of some witnesses has answered it. Its machine may have been replaced meanwhile, and a local
 * journal has no other replica that would refuse it.
 *
 * <p>A successor passes the same barrier, and nobody answers two generations of a process. So once
 * the successor has acknowledged anything, its predecessor cannot pass.
 */
final class WakeBarrier {
  /** Several times the period of {@link #isOpen}'s calls, and less than a replacement takes. */
  static final Duration LONGEST_UNNOTICED_PAUSE = Duration.ofSeconds(5);

  private static final long PATIENCE_MS = 2000;

  private final List<String> witnesses;
  private final Function<String, CompletableFuture<?>> ping;

  /** The time of day, since a monotonic clock stands still while its machine is suspended. */
  private final LongSupplier clockMs;

  private long awakeMs;
  private Round round = new Round();

  /** With no witnesses it is always open. */
  WakeBarrier(
      List<String> witnesses, Function<String, CompletableFuture<?>> ping, LongSupplier clockMs) {
    this.witnesses = witnesses;
    this.ping = ping;
    this.clockMs = clockMs;
    this.awakeMs = clockMs.getAsLong();
  }

  /** Must be called about once a second, since a longer silence is taken for a pause. */
  boolean isOpen() {
    return witnesses.isEmpty() || passage().isDone();
  }

  /** The same, but it waits a moment for answers. */
  boolean awaitOpen() {
    return isOpen()
        || passage()
            .thenApply(_ -> true)
            .completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS)
            .join();
  }

  private synchronized CompletableFuture<Void> passage() {
    long nowMs = clockMs.getAsLong();
    if (Math.abs(nowMs - awakeMs) > LONGEST_UNNOTICED_PAUSE.toMillis()) {
      round = new Round();
    }
    awakeMs = nowMs;
    round.askThoseWhoFailed();
    return round.passed;
  }

  /** The questions since one waking. An answer to an earlier one proves nothing. */
  private final class Round {
    final CompletableFuture<Void> passed = new CompletableFuture<>();
    private final Map<String, CompletableFuture<?>> asked = new HashMap<>();
    private final AtomicInteger answers = new AtomicInteger();

    void askThoseWhoFailed() {
      for (String witness : witnesses) {
        CompletableFuture<?> last = asked.get(witness);
        if (!passed.isDone() && (last == null || last.isCompletedExceptionally())) {
          asked.put(witness, ping.apply(witness).thenRun(this::countAnswer));
        }
      }
    }

    private void countAnswer() {
      if (2 * answers.incrementAndGet() > witnesses.size()) {
        passed.complete(null);
      }
    }
  }
}
