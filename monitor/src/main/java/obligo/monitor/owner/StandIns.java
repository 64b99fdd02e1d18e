package obligo.monitor.owner;

import obligo.model.Event;
import obligo.monitor.plan.Question;
import org.jspecify.annotations.Nullable;

/** Sources that stand in for other nodes, one or a group at a time, for as long as they last. */
public interface StandIns {
  /** One that can answer this question from the epoch {@code first} on, if there is one. */
  @Nullable Source standIn(Question question, Event trigger, long first);

  /** Whether there is any at all. */
  boolean areInUse();

  /** Whether some have moved on too far to serve the triggers of this epoch. */
  boolean havePassed(long epoch);

  /** Whether any has been {@linkplain Source#dissolve dissolved} since the last call. */
  boolean takeDissolved();
}
