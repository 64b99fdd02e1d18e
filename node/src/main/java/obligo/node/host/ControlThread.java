package obligo.node.host;

import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import obligo.storage.SerialThread;
import org.jspecify.annotations.Nullable;

/** The one thread of a {@link ControlReplica}, and how far behind its work is. */
final class ControlThread implements AutoCloseable {
  /** It clears so many in well under a second, while their callers still wait for the answers. */
  static final int MOST_QUEUED = 4_096;

  /** The partitions' grants last about so long. */
  static final int OVERDUE_MS = 5_000;

  private static final long NO_COMMIT = Long.MAX_VALUE;

  private final SerialThread thread =
      new SerialThread(Thread.ofPlatform().name("control log").daemon());
  private final LongSupplier clockMs;

  /** When each task that has not ended was given, oldest first. */
  private final Queue<Long> givenMs = new LinkedBlockingQueue<>();

  private volatile long commitBeganMs = NO_COMMIT;
  private @Nullable ScheduledFuture<?> alarm;

  ControlThread(LongSupplier clockMs) {
    this.clockMs = clockMs;
    thread.setRemoveOnCancelPolicy(true);
  }

  /** Whether requests should be refused. A commit or a change of leader never is. */
  boolean isFull() {
    return givenMs.size() >= MOST_QUEUED;
  }

  void execute(Runnable task) {
    givenMs.add(clockMs.getAsLong());
    thread.execute(
        () -> {
          task.run();
          givenMs.remove();
        });
  }

  /** Replaces the alarm, by none for Long.MAX_VALUE. Only the thread may call it. */
  void setAlarm(long dueMs, Runnable task) {
    if (alarm != null) {
      alarm.cancel(false);
    }
    if (dueMs != Long.MAX_VALUE) {
      alarm = thread.schedule(task, dueMs - clockMs.getAsLong(), TimeUnit.MILLISECONDS);
    }
  }

  void beginCommit() {
    commitBeganMs = clockMs.getAsLong();
  }

  void endCommit() {
    commitBeganMs = NO_COMMIT;
  }

  Optional<String> whyOverdue() {
    long dueMs = clockMs.getAsLong() - OVERDUE_MS;
    Long oldestMs = givenMs.peek();
    if (oldestMs != null && oldestMs < dueMs) {
      return Optional.of("its requests wait for processor time");
    } else if (commitBeganMs < dueMs) {
      return Optional.of("its leader waits for a commit. See to its replicas' disks and links");
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
