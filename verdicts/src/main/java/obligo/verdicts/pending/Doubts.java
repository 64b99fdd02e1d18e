package obligo.verdicts.pending;

import obligo.model.Event;
import org.jspecify.annotations.Nullable;

/** The instances whose verdicts might be different if late events were in their own epochs. */
public interface Doubts {
  String REASON = "an event that it reads came late, and its time may matter";

  Doubts NONE =
      new Doubts() {
        @Override
        public boolean hasAny() {
          return false;
        }

        @Override
        public boolean includes(long epoch, int delay, int rule, @Nullable Event trigger) {
          return false;
        }
      };

  /** False if no instance is among them, whatever its trigger. */
  boolean hasAny();

  /**
   * It is judged {@code delay} epochs before its own. A trigger that is not given may have had any
   * fields.
   */
  boolean includes(long epoch, int delay, int rule, @Nullable Event trigger);
}
