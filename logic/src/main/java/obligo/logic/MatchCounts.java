package obligo.logic;

import static obligo.logic.Certainty.FALSE;
import static obligo.logic.Certainty.TRUE;

import java.util.Comparator;
import java.util.List;
import obligo.logic.Formula.Count;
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
    long silent = -assumed.answeredByAll(facts, from, to);
    return facts.hasGap(from, to) ? Math.max(silent, assumed.gap()) : silent;
  }

  static Signal over(Count count, long first, long last, SlotFacts facts, Assumptions assumed) {
    Signal silent =
        assumed.answered(facts, facts.heardFromAll(), count.from(), count.to(), first, last).not();
    boolean tooFew = facts.rows().total(first + count.from(), last + count.to()) < count.atLeast();
    Signal result = tooFew ? silent : silent.or(enough(count, first, last, facts.rows()));
    return facts.hasGap(first + count.from(), last + count.to())
        ? result.or(gaps(facts, count.from(), count.to(), first, last, assumed))
        : result;
  }

  /** What is assumed of gaps, at the epochs whose window has one; false at the others. */
  static Signal gaps(
      SlotFacts facts, long from, long to, long first, long last, Assumptions assumed) {
    Signal signal = Signal.constant(first, last, FALSE);
    List<Stretch> gaps = facts.gapsAround(first + from, last + to);
    gaps.sort(Comparator.comparingLong(Stretch::from));
    long end = Long.MIN_VALUE;
    for (Stretch gap : gaps) {
      end = Math.max(end, gap.to());
      signal.mark(gap.from() - to, end - from, assumed.gap());
    }
    return signal;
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
