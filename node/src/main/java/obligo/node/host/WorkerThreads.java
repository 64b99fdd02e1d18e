package obligo.node.host;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import obligo.engine.parallel.Workers;
import org.jspecify.annotations.Nullable;

/**
 * The threads that help the busy monitors of a process. None starts before it is needed, and idle
 * ones end. A caller runs each task that no thread has begun, so it never waits for a free one.
 */
public final class WorkerThreads implements Workers {
  /** A step has no use for more. */
  private static final int MOST = 6;

  static final WorkerThreads OF_THE_PROCESS =
      new WorkerThreads(Math.min(MOST, Runtime.getRuntime().availableProcessors()));

  private final int count;
  private final Executor pool;

  public WorkerThreads(int count) {
    this.count = count;
    pool = new ForkJoinPool(Math.max(1, count - 1), WorkerThreads::newThread, null, true);
  }

  private static ForkJoinWorkerThread newThread(ForkJoinPool pool) {
    var thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
    thread.setName("monitor worker " + pool.getPoolSize());
    return thread;
  }

  @Override
  public int count() {
    return count;
  }

  @Override
  public void runAll(List<Runnable> tasks) {
    List<Claimable> all = new ArrayList<>(tasks.size());
    tasks.forEach(task -> all.add(new Claimable(task)));
    try {
      all.stream().skip(1).forEach(pool::execute);
    } finally {
      // If a thread cannot start, the tasks that have must still end before their monitor does.
      all.forEach(Claimable::run);
      all.forEach(each -> each.ended.acquireUninterruptibly());
    }
    all.forEach(Claimable::rethrow);
  }

  /** A task that is run by the first thread that comes to it. */
  private static final class Claimable implements Runnable {
    private final AtomicBoolean isClaimed = new AtomicBoolean();
    private final Semaphore ended = new Semaphore(0);
    private final Runnable task;
    private @Nullable Throwable thrown;

    Claimable(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      if (!isClaimed.getAndSet(true)) {
        try {
          task.run();
        } catch (RuntimeException | Error failure) {
          thrown = failure;
        }
        ended.release();
      }
    }

    /** Unwrapped, since the host of a monitor acts on the class of what that throws. */
    void rethrow() {
      if (thrown instanceof RuntimeException exception) {
        throw exception;
      } else if (thrown instanceof Error error) {
        throw error;
      }
    }
  }
}
