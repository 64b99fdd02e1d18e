package obligo.monitor.logic;

import java.util.Arrays;

/**
 * Finds where a {@link CoreFormula.Count} surely holds, from counts that come once, in the order of
 * their epochs. It keeps only the latest few that together reach the number, in some two bytes
 * each, and of those only the ones with which a window may yet begin.
 */
final class SlidingCount {
  private static final int BITS_A_BYTE = 7;
  private static final int LONGEST_VARINT = 10;
  private static final int LOW_BITS = (1 << BITS_A_BYTE) - 1;

  private final CoreFormula.Count literal;
  private final long lastStart;

  /** The counts after the first, each as two varints: epochs since the one before, and amount. */
  private byte[] later = {};

  // Where they begin and end in that array.
  private int start;
  private int end;

  private long firstEpoch;
  private long firstAmount;
  private long lastEpoch;
  private long sum;

  /** No window that begins after {@code lastStart} is wanted. */
  SlidingCount(CoreFormula.Count literal, long lastStart) {
    this.literal = literal;
    this.lastStart = lastStart;
  }

  /** The other must be of the same literal. */
  void copyFrom(SlidingCount other) {
    later = Arrays.copyOfRange(other.later, other.start, other.end);
    start = 0;
    end = later.length;
    firstEpoch = other.firstEpoch;
    firstAmount = other.firstAmount;
    lastEpoch = other.lastEpoch;
    sum = other.sum;
  }

  /** Takes the count of an epoch, and adds the epochs at which that makes the literal hold. */
  void add(long epoch, long amount, EpochSet.Builder holding) {
    if (sum == 0) {
      firstEpoch = epoch;
      firstAmount = amount;
    } else if (lastEpoch < lastStart) {
      push(epoch - lastEpoch);
      push(amount);
    }
    lastEpoch = epoch;
    sum += amount;
    // Counts after the first from lastStart on are only in the sum. No wanted window drops those.
    while (start < end
        && (sum - firstAmount >= literal.least()
            || epoch - firstEpoch > literal.to() - literal.from())) {
      sum -= firstAmount;
      firstEpoch += pop();
      firstAmount = pop();
    }
    if (sum >= literal.least()) {
      holding.add(epoch - literal.to(), firstEpoch - literal.from() + 1);
    }
  }

  /** Of all the counts so far, if only one window is wanted and they are all in it. */
  long sum() {
    return sum;
  }

  long bytes() {
    return later.length;
  }

  private void push(long value) {
    if (later.length - end < LONGEST_VARINT) {
      end -= start;
      later = Arrays.copyOfRange(later, start, start + end + end / 2 + LONGEST_VARINT);
      start = 0;
    }
    for (; value > LOW_BITS; value >>>= BITS_A_BYTE) {
      later[end++] = (byte) (value | ~LOW_BITS);
    }
    later[end++] = (byte) value;
  }

  private long pop() {
    long value = 0;
    for (int shift = 0; ; shift += BITS_A_BYTE) {
      byte next = later[start++];
      value |= (long) (next & LOW_BITS) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
