package obligo.storage.raft;

import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Measures for how long a leader's commands have waited with nothing done for them. An entry that
 * is being applied slowly is no stall: a successor would have to apply it too. A thread that waits
 * for a hung disk differs from a slow one in that it uses no processor time.
 */
final class Stall {
  private long applied;
  private long cpuNanos = -1;
  private long sinceNanos;

  Stall(long nowNanos) {
    sinceNanos = nowNanos;
  }

  /**
   * Returns its length in nanoseconds.
   *
   * @param applyingCpuNanos see {@link Applier#cpuNanosIfApplying}
   */
  long review(
      boolean commandsWait,
      long lastApplied,
      Supplier<OptionalLong> applyingCpuNanos,
      long nowNanos) {
    if (!commandsWait || lastApplied != applied || hasWorked(applyingCpuNanos.get())) {
      applied = lastApplied;
      sinceNanos = nowNanos;
    }
    return nowNanos - sinceNanos;
  }

  private boolean hasWorked(OptionalLong applyingCpuNanos) {
    long before = cpuNanos;
    cpuNanos = applyingCpuNanos.orElse(before);
    return cpuNanos != before;
  }
}
