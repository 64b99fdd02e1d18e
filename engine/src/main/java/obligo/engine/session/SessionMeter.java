package obligo.engine.session;

import obligo.protocol.Matches;
import obligo.protocol.Obligations;

/**
 * Hears of what a monitor exchanges with other monitors, and not with itself. It must keep no
 * batch. Only {@link #wroteObligations} and {@link #wroteAnswer} may be called by several of the
 * monitor's workers at once.
 */
public interface SessionMeter {
  SessionMeter NONE = new SessionMeter() {};

  /** A node asks these obligations. A hub that passes them on does not say so again. */
  default void asked(Obligations batch) {}

  /** A node or a hub has written a batch into a message. */
  default void wroteObligations(Obligations batch, boolean isToAHub, int bytes) {}

  /** The same for an answer to a batch. */
  default void wroteAnswer(Obligations batch, Matches matches, int bytes) {}

  /** A message to a hub has so many bytes beyond its frames, for their keys. */
  default void exchangedKeys(int bytes) {}

  /** A node has sent the verdict log a message of so many bytes. */
  default void recordsSent(int bytes) {}

  /** A match has come for an epoch that was covered already. Only a defect can cause that. */
  default void lateMatch(String what) {}
}
