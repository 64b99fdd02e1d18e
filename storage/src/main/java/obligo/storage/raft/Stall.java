package obligo.storage.raft;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Measures for how long a leader's commands have waited with nothing done for them. An entry that
 * is being applied slowly is no stall: a successor would have to apply it too. A thread that waits
 * for a hung disk differs from a slow one in that it uses no processor time.
 */
final class Stall {
  /** Beyond this, the fault is more likely this process's own, such as a heap that is full. */
  private static final Duration LONGEST_ENTRY = Duration.ofMinutes(1);

  private long applied;
  private long appliedNanos;
  private long cpuNanos = -1;
  private long sinceNanos;

  Stall(long nowNanos) {
    appliedNanos = nowNanos;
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
    if (!commandsWait || lastApplied != applied) {
      applied = lastApplied;
      appliedNanos = nowNanos;
      sinceNanos = nowNanos;
    } else if (nowNanos - appliedNanos < LONGEST_ENTRY.toNanos()
        && hasWorked(applyingCpuNanos.get())) {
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
