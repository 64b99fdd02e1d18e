package obligo.testbed.simulator;

import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import obligo.model.Hands;

/**
 * Hands that look for tasks that are not independent: they run small ones backwards, and the others
 * on real threads. A seed that fails only now and then has found such a race.
 */
record Threads(int count) implements Hands {
  private static final long ENOUGH_TO_OVERLAP = 20;
  private static final ForkJoinPool POOL = new ForkJoinPool();

  @Override
  public void run(List<Runnable> tasks, long work) {
    if (count == 1) {
      Hands.ONE.run(tasks, work);
    } else if (work < ENOUGH_TO_OVERLAP) {
      Hands.ONE.run(tasks.reversed(), work);
    } else {
      POOL.invoke(
          ForkJoinTask.adapt(
              () -> ForkJoinTask.invokeAll(tasks.stream().map(ForkJoinTask::adapt).toList())));
    }
  }
}
