package obligo.logic;

import static obligo.logic.Certainty.FALSE;
import static obligo.logic.Certainty.TRUE;

import java.util.Comparator;
import obligo.logic.Formula.Count;
import obligo.logic.SlotFacts.Gap;
import obligo.model.Epochs;

/**
 * Judges a {@link Count}. It is true if its window has enough matches; else unknown if the window
 * has a gap; else false once every node has answered for the window's last epoch.
 */
final class MatchCounts {
  private MatchCounts() {}

  static long at(Count count, long epoch, SlotFacts facts, Assumptions assumed) {
    long from = epoch + count.from();
    long to = Epochs.plus(epoch, count.to());
    if (facts.rows().total(from, to) >= count.atLeast()) {
      return TRUE;
    }
    long silent = -assumed.answered(facts.heardFromAll(), to);
    return facts.hasGap(from, to) ? Math.max(silent, assumed.gap()) : silent;
  }

  static Signal over(Count count, long first, long last, SlotFacts facts, Assumptions assumed) {
    Signal silent = assumed.answered(facts.heardFromAll(), count.to(), first, last).not();
    Signal result = silent.or(enough(count, first, last, facts.rows()));
    if (facts.gaps().isEmpty()) {
      return result;
    }
    Signal gaps = Signal.constant(first, last, FALSE);
    facts.gaps().sort(Comparator.comparingLong(Gap::from));
    long end = Long.MIN_VALUE;
    for (Gap gap : facts.gaps()) {
      end = Math.max(end, gap.to());
      gaps.mark(gap.from() - count.to(), end - count.from(), assumed.gap());
    }
    return result.or(gaps);
  }

  /** Marks the windows that hold each shortest run of rows with enough matches. */
  private static Signal enough(Count count, long first, long last, Rows rows) {
    Signal signal = Signal.constant(first, last, FALSE);
    int limit = rows.firstFrom(last + count.to() + 1);
    int end = rows.firstFrom(first + count.from());
    for (int start = end; start < limit; start++) {
      while (end < limit && rows.totalBefore(end + 1) - rows.totalBefore(start) < count.atLeast()) {
        end++;
      }
      if (end == limit) {
        break;
      }
      signal.mark(rows.epoch(end) - count.to(), rows.epoch(start) - count.from(), TRUE);
    }
    return signal;
  }
}
