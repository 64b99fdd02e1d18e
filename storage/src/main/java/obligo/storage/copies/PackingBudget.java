package obligo.storage.copies;

import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps a stream's packing to a tenth of the time that passes, since every acknowledgement waits
 * for it. The time includes waits for a core. While a narrow link holds the stream up, time passes
 * and none is spent, so the entries stay small. The numbers are in journal/packed-copies.md.
 */
final class PackingBudget {
  private static final int PASSED_FOR_EACH_SPENT = 10;

  /**
   * At this debt packing stops until all is repaid. To pack single entries now and then would gain
   * little, since their events' parents would be missing.
   */
  private static final long MOST_DEBT_NANOS = Duration.ofMillis(150).toNanos();

  /**
   * A wait for the link pays for the window of entries that then goes at once. The credit runs down
   * while nothing is packed, so a steady stream saves none up for a burst.
   */
  private static final long MOST_CREDIT_NANOS = 3 * MOST_DEBT_NANOS;

  private final LongSupplier nanoTime;
  private final IntSupplier followersSlowdown;

  /** It is negative for a credit. A new stream may begin with a full window. */
  private long debtNanos = -MOST_DEBT_NANOS;

  private long countedNanos;
  private boolean isRepaying;

  /**
   * @param followersSlowdown how many times slower than the leader the follower is, and at least 1.
   *     To unpack takes nearly as long as to pack
   */
  PackingBudget(LongSupplier nanoTime, IntSupplier followersSlowdown) {
    this.nanoTime = nanoTime;
    this.followersSlowdown = followersSlowdown;
    countedNanos = nanoTime.getAsLong();
  }

  /** Whether there is time to pack an entry. If so, {@link #end} must follow that. */
  boolean tryBegin() {
    long waited = takePassedNanos();
    long before = debtNanos < 0 ? Math.min(0, debtNanos + waited) : debtNanos;
    debtNanos = Math.max(-MOST_CREDIT_NANOS, before - waited / PASSED_FOR_EACH_SPENT);
    isRepaying = isRepaying && debtNanos > 0;
    return !isRepaying;
  }

  void end() {
    long spent = takePassedNanos();
    long cost = followersSlowdown.getAsInt() * spent - spent / PASSED_FOR_EACH_SPENT;
    debtNanos = Math.min(MOST_DEBT_NANOS, debtNanos + cost);
    isRepaying = debtNanos == MOST_DEBT_NANOS;
  }

  private long takePassedNanos() {
    long passed = nanoTime.getAsLong() - countedNanos;
    countedNanos += passed;
    return passed;
  }
}
