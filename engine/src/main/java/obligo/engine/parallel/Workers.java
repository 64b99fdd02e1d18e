package obligo.engine.parallel;

import java.util.List;

/** The threads that a host lends to the steps of a monitor. */
public interface Workers {
  /** It takes about a millisecond, beside which waking a thread costs little. */
  int USUAL_LEAST_WORK = 2_048;

  /** For a monitor that has only its own thread. */
  Workers NONE =
      new Workers() {
        @Override
        public int count() {
          return 1;
        }

        @Override
        public void runAll(List<Runnable> tasks) {
          tasks.forEach(Runnable::run);
        }
      };

  /** How many tasks can run at once, with the caller's. */
  int count();

  /** How many units of work are worth a task. With 0, even an idle monitor uses its workers. */
  default int leastWork() {
    return USUAL_LEAST_WORK;
  }

  /**
   * Runs the first task on the caller's thread, and the others on any. It returns or throws only
   * once all have ended, and the caller then sees all that they wrote. A task may call it too.
   */
  void runAll(List<Runnable> tasks);
}
