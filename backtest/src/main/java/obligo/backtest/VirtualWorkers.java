package obligo.backtest;

import java.util.List;
import obligo.engine.parallel.Workers;

/** Workers with no threads. They run tasks backwards, to show up any that rely on their order. */
public record VirtualWorkers(int count, int leastWork) implements Workers {
  @Override
  public void runAll(List<Runnable> tasks) {
    tasks.reversed().forEach(Runnable::run);
  }
}
