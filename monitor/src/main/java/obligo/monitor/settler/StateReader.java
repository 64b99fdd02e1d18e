package obligo.monitor.settler;

import obligo.monitor.plan.KeyOfState;
import org.jspecify.annotations.Nullable;

/** Is told the values of states. */
@FunctionalInterface
public interface StateReader {
  /**
   * From this epoch on the key has this value. No key means all that are not told in that epoch.
   */
  void read(@Nullable KeyOfState key, long epoch, int value);
}
