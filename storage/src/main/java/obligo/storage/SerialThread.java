package obligo.storage;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import org.jspecify.annotations.Nullable;

/**
 * One thread that runs tasks in turn, now or later, and drops those that come once it is shut down.
 * A task that throws is a failure of the thread. A plain scheduler would keep that in a future
 * which nobody reads, and never run the task again.
 */
public final class SerialThread extends ScheduledThreadPoolExecutor {
  public SerialThread(Thread.Builder thread) {
    super(1, thread.factory(), new DiscardPolicy());
  }

  @Override
  protected void afterExecute(Runnable task, @Nullable Throwable unused) {
    if (task instanceof Future<?> ended && ended.state() == Future.State.FAILED && !isShutdown()) {
      Thread self = Thread.currentThread();
      self.getUncaughtExceptionHandler().uncaughtException(self, ended.exceptionNow());
    }
  }
}
