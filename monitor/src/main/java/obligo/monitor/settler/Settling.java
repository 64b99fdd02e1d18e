package obligo.monitor.settler;

import java.util.List;
import obligo.monitor.logic.EpochSet;

/**
 * Whatever takes watches and tells them their sightings: a shard of a node's settler, or a pool.
 */
public interface Settling {
  /** Answers these watches for the past, and keeps them for what is to come. Returns its work. */
  long admit(List<? extends Watch> watches);

  void withdraw(Watch watch);

  /**
   * Runs a task in order with the others, before the mark moves or a letter is written. It may be
   * on another thread, and so may touch only this and one owner's answerer.
   */
  default void soon(Runnable task, int work) {
    task.run();
  }

  /** Runs at once what was left for soon. */
  default void runTasks() {}

  /** Runs a task on the monitor's own thread, as soon as no other works for it. */
  default void whenAlone(Runnable task) {
    task.run();
  }

  /** The last epoch that a batch has ended, or -1. */
  long ended();

  boolean closed();

  /** The progress mark. */
  long through();

  EpochSet gaps();

  /**
   * A recent mean, from which owners choose the length of their fingerprints. It is negative while
   * there is too little to go by.
   */
  double eventsAnEpoch();
}
