package obligo.logic;

import static obligo.logic.Certainty.FALSE;
import static obligo.logic.Certainty.TRUE;

import obligo.model.Epochs;

/**
 * The temporal operators on signals, each in a few passes over their pieces. A result runs from
 * {@code first} to {@code last}, and the operands must cover all that is read from there. An
 * operand's last epoch stands for all later ones.
 */
final class TemporalOperators {
  private TemporalOperators() {}

  /** The greatest value in a sliding window is at one of its ends, or at the top of a piece. */
  static Signal sometime(long from, long to, Signal operand, long first, long last) {
    if (to == Epochs.FOREVER) {
      Signal always = Signal.constant(operand.first(), operand.last(), TRUE);
      return until(always, operand, FALSE).shifted(from, first, last);
    }
    return tops(from, to, operand, first, last)
        .or(operand.shifted(from, first, last))
        .or(operand.shifted(to, first, last));
  }

  /** The queue holds the pieces in the window that no later one there tops, highest first. */
  private static Signal tops(long from, long to, Signal operand, long first, long last) {
    Signal result = new Signal(first, last);
    int[] queue = new int[operand.size()];
    int head = 0;
    int tail = 0;
    int next = 0;
    for (long epoch = first; epoch <= last; ) {
      for (; next < operand.size() && topStart(operand, next) <= epoch + to; next++) {
        while (tail > head && top(operand, queue[tail - 1]) <= top(operand, next)) {
          tail--;
        }
        queue[tail++] = next;
      }
      while (head < tail && topEnd(operand, queue[head]) < epoch + from) {
        head++;
      }
      result.set(epoch, head < tail ? top(operand, queue[head]) : FALSE, 0);
      long enters = next < operand.size() ? topStart(operand, next) - to : last + 1;
      long leaves = head < tail ? topEnd(operand, queue[head]) - from + 1 : last + 1;
      epoch = Math.min(enters, leaves);
    }
    return result;
  }

  private static long topStart(Signal signal, int piece) {
    return signal.slope(piece) > 0 ? signal.end(piece) : signal.start(piece);
  }

  private static long topEnd(Signal signal, int piece) {
    return signal.slope(piece) < 0 ? signal.start(piece) : signal.end(piece);
  }

  private static long top(Signal signal, int piece) {
    return signal.value(piece, topStart(signal, piece));
  }

  /**
   * The goal comes in the window, the hold lasts until the window opens, and from there it lasts
   * until some goal.
   */
  static Signal until(Signal hold, long from, long to, Signal goal, long first, long last) {
    Signal result = until(hold, goal, FALSE).shifted(from, first, last);
    if (to < Epochs.FOREVER) {
      result = result.and(sometime(from, to, goal, first, last));
    }
    return from == 0 ? result : result.and(sometime(0, from - 1, hold.not(), first, last).not());
  }

  /** "Until" with no window, if its value after the last epoch is {@code beyond}. */
  static Signal until(Signal hold, Signal goal, long beyond) {
    return since(hold.mirrored(), goal.mirrored(), beyond).mirrored();
  }

  /** "Until" at the first epoch alone, over all the epochs. Only the ends of each piece matter. */
  static long untilAtFirst(Signal hold, Signal goal) {
    long value = FALSE;
    int i = hold.size() - 1;
    int j = goal.size() - 1;
    for (long end = goal.last(); end >= goal.first(); ) {
      long start = Math.max(hold.start(i), goal.start(j));
      value = Math.max(goal.value(j, end), Math.min(hold.value(i, end), value));
      value = Math.max(goal.value(j, start), Math.min(hold.value(i, start), value));
      end = start - 1;
      i -= start == hold.start(i) ? 1 : 0;
      j -= start == goal.start(j) ? 1 : 0;
    }
    return value;
  }

  static Signal since(Signal hold, long from, long to, Signal goal, long first, long last) {
    return until(hold.mirrored(), from, to, goal.mirrored(), -last, -first).mirrored();
  }

  /**
   * "Since" with no window. Each epoch clamps the value of the one before between the goal and
   * "goal or hold". While both are straight lines, only the first clamp and the last can matter.
   */
  private static Signal since(Signal hold, Signal goal, long before) {
    Signal ceiling = hold.or(goal);
    Signal carried = new Signal(goal.first(), goal.last());
    long value = before;
    int i = 0;
    int j = 0;
    for (long epoch = goal.first(); epoch <= goal.last(); ) {
      long end = Math.min(goal.end(i), ceiling.end(j));
      value = Math.clamp(value, goal.value(i, epoch), ceiling.value(j, epoch));
      carried.set(epoch, value, 0);
      value = Math.clamp(value, goal.value(i, end), ceiling.value(j, end));
      epoch = end + 1;
      i += end == goal.end(i) ? 1 : 0;
      j += end == ceiling.end(j) ? 1 : 0;
    }
    return goal.or(ceiling.and(carried));
  }
}
