package obligo.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Does work that waits for disks and the network on a few threads. The first failure ends it. */
public final class Parallel {
  private static final int THREADS = 8;

  @FunctionalInterface
  public interface Work<T, R> {
    R on(T item) throws IOException, InterruptedException;
  }

  private Parallel() {}

  /** The results are in the order of the items. */
  public static <T, R> List<R> map(List<T> items, Work<T, R> work)
      throws IOException, InterruptedException {
    try (var threads = Executors.newFixedThreadPool(THREADS)) {
      var finished = new ExecutorCompletionService<R>(threads);
      List<Future<R>> results = new ArrayList<>();
      items.forEach(item -> results.add(finished.submit(() -> work.on(item))));
      try {
        for (int left = items.size(); left > 0; left--) {
          finished.take().get();
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof RuntimeException failure) {
          throw failure;
        }
        throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
      } finally {
        threads.shutdownNow();
      }
      return results.stream().map(Future::resultNow).toList();
    }
  }
}
