package obligo.storage.copies;

import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import obligo.storage.copies.Packer.Effort;

/**
 * Keeps a stream's packing to a fifth of the time that passes, since every acknowledgement waits
 * for it. The time includes waits for a core. While a narrow link holds the stream up, time passes
 * and none is spent, so the entries stay small. The numbers are in journal/packed-copies.md.
 */
final class PackingBudget {
  private static final int PASSED_FOR_EACH_SPENT = 5;

  /** With each such step of debt, the next effort down is taken. */
  private static final long STEP_NANOS = Duration.ofMillis(50).toNanos();

  /** A pause of the process in the midst of an entry is soon forgotten. */
  private static final long MOST_DEBT_NANOS = 4 * STEP_NANOS;

  private final LongSupplier nanoTime;
  private final IntSupplier followersSlowdown;
  private long debtNanos;
  private long countedNanos;

  /**
   * @param followersSlowdown how many times slower than the leader its slowest follower is, and at
   *     least 1. To unpack takes nearly as long as to pack
   */
  PackingBudget(LongSupplier nanoTime, IntSupplier followersSlowdown) {
    this.nanoTime = nanoTime;
    this.followersSlowdown = followersSlowdown;
    countedNanos = nanoTime.getAsLong();
  }

  /** The effort for the entry that is about to be packed. */
  Effort begin() {
    count(0);
    return debtNanos < STEP_NANOS
        ? Effort.MODEL
        : debtNanos < 2 * STEP_NANOS ? Effort.DEFLATE : Effort.NONE;
  }

  /** That entry has been packed. */
  void end() {
    count(followersSlowdown.getAsInt());
  }

  private void count(int price) {
    long passed = nanoTime.getAsLong() - countedNanos;
    countedNanos += passed;
    debtNanos =
        Math.clamp(debtNanos + price * passed - passed / PASSED_FOR_EACH_SPENT, 0, MOST_DEBT_NANOS);
  }
}
