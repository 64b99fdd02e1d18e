package obligo.engine;

import java.util.ArrayList;
import java.util.List;

/**
 * The tasks that one thread of a lane has for another. Those of a step go over together, and run in
 * their order within a step of the other thread.
 */
final class Handover {
  private final LaneHost host;
  private final LaneThread from;
  private final LaneThread to;

  /** Only the giving thread touches it. */
  private List<Runnable> unsent = new ArrayList<>();

  /** Only the taking thread touches it. */
  private final List<List<Runnable>> arrived = new ArrayList<>();

  Handover(LaneHost host, LaneThread from, LaneThread to) {
    this.host = host;
    this.from = from;
    this.to = to;
  }

  void add(Runnable task) {
    unsent.add(task);
  }

  /** For the giving thread, at the end of its step. */
  void send() {
    if (!unsent.isEmpty()) {
      List<Runnable> tasks = unsent;
      unsent = new ArrayList<>();
      host.post(from, to, () -> arrived.add(tasks));
    }
  }

  /** For the taking thread. Returns how many there were. */
  int run() {
    int count = 0;
    for (List<Runnable> tasks : arrived) {
      tasks.forEach(Runnable::run);
      count += tasks.size();
    }
    arrived.clear();
    return count;
  }
}
