package obligo.engine.parallel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * One monitor's use of its {@link Workers}. It uses them only while it is busy, so a quiet node
 * wakes no further thread. That depends on counted work alone, so a simulation repeats.
 */
public final class Parallelism {
  private static final int PERIOD_MS = 500;

  /**
   * A monitor is busy with so many tasks' worth of work in a period, or about a fifth of a core.
   */
  private static final int BUSY_TASKS = 64;

  /** A part of a step. */
  @FunctionalInterface
  public interface Task {
    /** Returns the counted work on its own critical path. */
    long run();
  }

  private final Workers workers;
  private long workOverlapped;
  private long periodEndMs = Long.MIN_VALUE;
  private long workBeforeThePeriod;
  private boolean wasBusy;
  private boolean isOn;

  public Parallelism(Workers workers) {
    this.workers = workers;
  }

  /** Decides for a step, by the monitor's running count of work. It is an error within a task. */
  public void beginStep(long workDone, long nowMs) {
    boolean isBusy = workDone - workBeforeThePeriod >= (long) BUSY_TASKS * workers.leastWork();
    if (nowMs >= periodEndMs) {
      periodEndMs = nowMs + PERIOD_MS;
      workBeforeThePeriod = workDone;
      wasBusy = isBusy;
    }
    isOn = (isBusy || wasBusy) && workers.count() > 1;
  }

  public boolean isOn() {
    return isOn;
  }

  /** How many tasks this step can run at once. */
  public int degree() {
    return isOn ? workers.count() : 1;
  }

  /** See {@link Workers#runAll}. Of the tasks that run at once, only one may call this again. */
  public void runAll(List<Task> tasks) {
    if (!isOn || tasks.size() < 2) {
      tasks.forEach(Task::run);
      return;
    }
    long[] work = new long[tasks.size()];
    workers.runAll(
        IntStream.range(0, work.length)
            .<Runnable>mapToObj(i -> () -> work[i] = tasks.get(i).run())
            .toList());
    LongSummaryStatistics all = Arrays.stream(work).summaryStatistics();
    workOverlapped += all.getSum() - Math.max(all.getMax(), all.getSum() / workers.count());
  }

  /** A running count of the work that was off the critical path. */
  public long workOverlapped() {
    return workOverlapped;
  }

  /**
   * Acts on items that share nothing, in tasks that are each worth a thread. This is for work that
   * the monitor does not count.
   *
   * @param weight about how many units of work an item takes
   */
  public <T> void forEach(List<T> items, ToLongFunction<T> weight, Consumer<T> action) {
    long total = items.stream().mapToLong(weight).sum();
    long ofATask = Math.max(workers.leastWork(), total / (2L * degree()));
    List<Task> tasks = new ArrayList<>();
    for (int first = 0, end; first < items.size(); first = end) {
      end = first;
      long sum = 0;
      do {
        sum += weight.applyAsLong(items.get(end++));
      } while (end < items.size() && sum < ofATask);
      List<T> some = items.subList(first, end);
      tasks.add(
          () -> {
            some.forEach(action);
            return 0;
          });
    }
    runAll(tasks);
  }
}
