package obligo.storage;

import java.time.Duration;

/**
 * Hears when a replica starts and stops leading. The calls come in order, on the store's threads,
 * possibly before the replica's {@code open} has returned, and must not block.
 */
public interface Leadership {
  /** This replica leads, and has applied everything that earlier leaders committed. */
  void gained(long term);

  /** This replica no longer leads. Comes once after each {@link #gained}. */
  void lost();

  /**
   * Whether whoever uses this lead is working through a backlog, which a successor would have to
   * begin again. A replica that stands in for seat 0 then keeps the lead, for a bounded time.
   */
  default boolean isCatchingUp() {
    return false;
  }

  /**
   * For how long whoever uses this lead has been at its present piece of work, or zero while it has
   * none. One that hangs goes on counting after the lead is lost.
   */
  default Duration timeInStep() {
    return Duration.ZERO;
  }
}
