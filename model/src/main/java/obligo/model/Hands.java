package obligo.model;

import java.util.List;

/**
 * The threads that a monitor may borrow for a moment. Its tasks touch nothing in common, so what it
 * does and says is the same however they are run.
 */
public interface Hands {
  /** The monitor's own thread alone. */
  Hands ONE = inTurn(1);

  /** Into how many tasks it pays to split work. */
  int count();

  /**
   * Returns when all are done.
   *
   * @param work about how many events or obligations they have among them
   */
  void run(List<Runnable> tasks, long work);

  /** As many hands as it is told, but played by the caller's thread, the last task first. */
  static Hands inTurn(int count) {
    return new Hands() {
      @Override
      public int count() {
        return count;
      }

      @Override
      public void run(List<Runnable> tasks, long work) {
        tasks.reversed().forEach(Runnable::run);
      }
    };
  }
}
