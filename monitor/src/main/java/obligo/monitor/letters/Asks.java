package obligo.monitor.letters;

import java.util.List;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.settler.Watch;
import org.jspecify.annotations.Nullable;

/**
 * One letter's obligations. They are never named: each gets the next serial number, in this order.
 *
 * @param withdrawn serial numbers, descending
 */
record Asks(List<Group> groups, long[] withdrawn, @Nullable Wish wish) {
  static final int MOST_OBLIGATIONS = 1 << 14;

  /** Obligations that last longer than this are withdrawn when done with; others just run out. */
  private static final int SHORT_EPOCHS = 64;

  /** Obligations that differ only in their keys and parameters. Fingerprints ascend, unsigned. */
  record Group(Watch.Asked asked, List<? extends Item> items) {}

  interface Item {
    long keyHash();

    Event trigger();
  }

  /**
   * A request for a progress mark in each of these epochs.
   *
   * @param skipped a bit for each of the first of them, set if it needs none after all
   */
  record Wish(long from, long through, long skipped) {
    Wish(long from, long through) {
      this(from, through, 0);
    }

    /**
     * For the epochs of these bits. A thin flow has few deadlines, and every mark between them
     * would be a letter; a busy one would soon have to wish again for what it had skipped.
     */
    static Wish of(long from, long wanted) {
      int length = Long.SIZE - Long.numberOfLeadingZeros(wanted);
      boolean sparse = 2 * Long.bitCount(wanted) < length;
      return new Wish(from, from + length - 1, sparse ? ~wanted & ((1L << length) - 1) : 0);
    }

    boolean contains(long epoch) {
      return from <= epoch
          && epoch <= through
          && (epoch - from >= Long.SIZE || (skipped >>> (epoch - from) & 1) == 0);
    }

    EpochSet epochs() {
      EpochSet.Builder epochs = new EpochSet.Builder();
      long start = from;
      for (long left = skipped; left != 0; left &= left - 1) {
        long skip = from + Long.numberOfTrailingZeros(left);
        epochs.add(start, skip);
        start = skip + 1;
      }
      return epochs.add(start, Epochs.plus(through, 1)).build();
    }
  }

  int size() {
    return groups.stream().mapToInt(group -> group.items().size()).sum();
  }

  static boolean isWithdrawable(Watch.Asked asked) {
    return asked.question().last() > SHORT_EPOCHS;
  }
}
