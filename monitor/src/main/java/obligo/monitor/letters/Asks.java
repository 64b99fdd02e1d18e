package obligo.monitor.letters;

import java.util.List;
import obligo.model.Event;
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

  /** A request for a progress mark in each of these epochs. */
  record Wish(long from, long through) {}

  static boolean isWithdrawable(Watch.Asked asked) {
    return asked.question().last() > SHORT_EPOCHS;
  }
}
