package obligo.node.host;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The threads on which a busy hub runs its routers. A process that needs none has none. */
final class RouterThreads {
  private static final Executor POOL =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("router-", 0).factory());

  private RouterThreads() {}

  /** Runs the first task on this thread and the others beside it. It throws if any of them did. */
  static void runAll(List<Runnable> tasks) {
    CompletableFuture<?>[] others =
        tasks.stream()
            .skip(1)
            .map(task -> CompletableFuture.runAsync(task, POOL))
            .toArray(CompletableFuture[]::new);
    tasks.getFirst().run();
    CompletableFuture.allOf(others).join();
  }
}
