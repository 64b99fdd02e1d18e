package obligo.node.host;

import java.util.List;
import java.util.concurrent.ForkJoinTask;
import obligo.model.Hands;

/** Lends a monitor half of the machine. Ingest, copies and the collector need the rest. */
final class Cores implements Hands {
  /** Each one more reads every event's hash, and shortens only part of an epoch's work. */
  private static final int MOST = 6;

  /** A few milliseconds' worth. For less, waking a thread costs more than it saves. */
  private static final long WORTH_SHARING = 4_000;

  private final int count = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MOST);

  @Override
  public int count() {
    return count;
  }

  @Override
  public void run(List<Runnable> tasks, long work) {
    if (count == 1 || work < WORTH_SHARING) {
      tasks.forEach(Runnable::run);
    } else {
      ForkJoinTask.invokeAll(tasks.stream().map(ForkJoinTask::adapt).toList());
    }
  }
}
