package obligo.engine.settler;

import obligo.language.State;

/** A node's states as the durable path reads them, epoch by epoch. */
public final class LastingStates {
  private final NodeStates states;
  private final StateReplay replay;

  LastingStates(NodeStates states, StateReplay replay) {
    this.states = states;
    this.replay = replay;
  }

  /** Whether an epoch has left the heap. It can still be read, unless the disk has had no room. */
  public boolean isShed(long epoch) {
    return epoch < states.shedUntil();
  }

  /**
   * Reads up to about so many events on the way to some epochs that are lacking, and says how many.
   */
  public long replay(long epoch, long through, long budget) {
    return states.endOfKept(epoch) > through ? 0 : replay.advance(epoch, through, budget);
  }

  /** Frees the heap of a replay. */
  public void endReplay() {
    replay.end();
  }

  /** The epochs from this one up to the result can be read now. That may be none. */
  public long endOfReadable(long epoch) {
    return Math.min(states.endOfKept(epoch), states.next());
  }

  /** It is an error to read an epoch that is not readable. */
  public StateChanges changesOf(State state) {
    return new StateChanges(states.historyOf(state));
  }
}
