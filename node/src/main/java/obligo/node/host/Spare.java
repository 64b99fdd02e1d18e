package obligo.node.host;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Where a process compiles rules, which takes long enough to make verdicts late anywhere else. So
 * it takes one core at most. Each version of the rules queues one task for each replica.
 */
final class Spare {
  static final Executor THREAD =
      new ThreadPoolExecutor(
          0,
          1,
          5,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("spare").daemon().factory());

  /** Half of the time that a busy cluster leaves between a change and its start. */
  private static final int MOST_WAIT_MS = 2_500;

  private static final int RULES_A_MILLISECOND = 2;

  private Spare() {}

  /**
   * Compiles about so many rules after a random wait. Every process hears of a change at once, and
   * those that share a machine would otherwise leave no core for their monitors.
   */
  static void compileSoon(int rules, Runnable task) {
    int mostMs = Math.min(MOST_WAIT_MS, rules / RULES_A_MILLISECOND);
    int waitMs = ThreadLocalRandom.current().nextInt(mostMs + 1);
    CompletableFuture.delayedExecutor(waitMs, TimeUnit.MILLISECONDS, THREAD).execute(task);
  }
}
