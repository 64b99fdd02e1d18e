package obligo.backtest;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;

/** Tasks run in the order of their times, and then in the order they were set. */
public final class VirtualTime {
  private final TreeMap<Long, List<Runnable>> tasks = new TreeMap<>();
  private long nowMs;

  public long nowMs() {
    return nowMs;
  }

  /** A time that has passed means as soon as possible. */
  public void at(long timeMs, Runnable task) {
    tasks.computeIfAbsent(Math.max(timeMs, nowMs), _ -> new ArrayList<>()).add(task);
  }

  /** Like {@link #at}, but a task that is due already runs before this returns. */
  void nowOrAt(long timeMs, Runnable task) {
    if (timeMs <= nowMs) {
      task.run();
    } else {
      at(timeMs, task);
    }
  }

  public void after(long delayMs, Runnable task) {
    at(nowMs + delayMs, task);
  }

  /**
   * Runs the earliest tasks, or moves time to the limit and returns false if none is due by then.
   */
  boolean runNext(long limitMs) {
    if (tasks.isEmpty() || tasks.firstKey() > limitMs) {
      nowMs = Math.max(nowMs, limitMs);
      return false;
    }
    var due = tasks.pollFirstEntry();
    nowMs = due.getKey();
    due.getValue().forEach(Runnable::run);
    return true;
  }
}
