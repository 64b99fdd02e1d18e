package obligo.node.host;

import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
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

  private Spare() {}
}
