package obligo.model;

import java.util.List;

/**
 * The threads that a monitor may borrow for a moment. Its tasks change nothing in common, so what
 * it says is the same however they are run.
 */
public interface Hands {
  /** The monitor's own thread alone. */
  Hands ONE =
      new Hands() {
        @Override
        public int count() {
          return 1;
        }

        @Override
        public void run(List<Runnable> tasks, long work) {
          tasks.forEach(Runnable::run);
        }
      };

  /** Into how many tasks it pays to split work. */
  int count();

  /**
   * Returns when all are done.
   *
   * @param work about how many events or obligations they have among them
   */
  void run(List<Runnable> tasks, long work);
}
