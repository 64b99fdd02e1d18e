package obligo.engine;

import obligo.control.ControlState;
import obligo.transport.Wire;

/**
 * Runs the threads of the lanes of one {@link HubMonitor}. They end when that monitor does, and if
 * one of them throws, the hub's monitor must be replaced as if it had thrown itself.
 */
public interface LaneHost {
  /** See {@link #lanesSet}. */
  int AS_NEEDED = ControlState.LANES_AS_NEEDED;

  /** They take a lane's router about half a core. */
  long USUAL_ROWS_A_SECOND = 1_000_000;

  /** What a thread sends through, once it has started. */
  Wire wireOf(LaneThread thread);

  /**
   * From now on the thread gets the packets that it is {@linkplain LaneThread#reading to read}.
   * Only the hub's thread calls this.
   */
  void start(LaneThread thread, Monitor monitor);

  /** Runs a task on another thread that has started, after earlier ones and before a step. */
  void post(LaneThread from, LaneThread to, Runnable task);

  /** How many threads this machine can run at once. */
  int cores();

  /** Whether its threads have lately got a core when they wanted one. */
  default boolean hasRoom() {
    return true;
  }

  /** How many {@linkplain obligo.engine.hub.Router#rowsSearched rows} one lane should take. */
  default long rowsASecond() {
    return USUAL_ROWS_A_SECOND;
  }

  /** How many lanes an operator has set for each hub, or {@link #AS_NEEDED}. */
  int lanesSet();
}
