package obligo.logic;

import static obligo.logic.Certainty.HORIZON;
import static obligo.logic.Certainty.TRUE;
import static obligo.logic.Certainty.trueAt;
import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;

/**
 * What one evaluation supposes, besides that nothing more will match.
 *
 * @param gap the {@link Certainty} of what gaps have left unknown. A formula that is false with
 *     "false" here can never be met, and one that is true with "true" can never be broken
 * @param barriers ascending epochs. Each node stalls just before the first that it has not reached
 */
record Assumptions(long gap, long[] barriers) {
  static final Assumptions NONE = new Assumptions(Certainty.UNKNOWN, new long[0]);

  Assumptions withGapsAs(long certainty) {
    return certainty == gap ? this : new Assumptions(certainty, barriers);
  }

  /** For the operand of a "not", where a gap must lean the other way to have the same effect. */
  Assumptions negated() {
    return withGapsAs(-gap);
  }

  Assumptions withBarrier(long epoch) {
    long[] more = Arrays.copyOf(barriers, barriers.length + 1);
    more[barriers.length] = epoch;
    return new Assumptions(gap, more);
  }

  /** The certainty that a node which has answered through {@code heard} answers for the epoch. */
  long answered(long heard, long epoch) {
    if (epoch <= heard) {
      return TRUE;
    }
    return trueAt(epoch >= barrierAfter(heard) ? HORIZON : epoch);
  }

  /** The certainty that each node answers for the last epoch of a window that matters there. */
  long answeredByAll(SlotFacts facts, long from, long to) {
    if (!facts.isNarrowed()) {
      return answered(facts.heardFromAll(), to);
    }
    long all = TRUE;
    for (int i = 0; i < facts.relevant().size(); i++) {
      Stretch each = facts.relevant().get(i);
      if (each.meets(from, to)) {
        all = Math.min(all, answered(facts.heardFrom(each.node()), Math.min(to, each.to())));
      }
    }
    return all;
  }

  /**
   * The same at each epoch from first to last, for the nodes that are at least as far as {@code
   * heard}.
   */
  Signal answered(SlotFacts facts, long heard, long from, long to, long first, long last) {
    Signal whole = answered(heard, to, first, last);
    if (!facts.isNarrowed()) {
      return whole;
    }
    Signal result = Signal.constant(first, last, TRUE);
    for (Stretch stretch : facts.relevant()) {
      Signal part = Signal.constant(first, last, TRUE);
      part.set(
          stretch.from() - to,
          answered(Math.max(heard, facts.heardFrom(stretch.node())), stretch.to()),
          0);
      part.set(stretch.to() - from + 1, TRUE, 0);
      result = result.and(part);
    }
    return result.or(whole);
  }

  private Signal answered(long heard, long offset, long first, long last) {
    if (offset == FOREVER || heard >= FOREVER) {
      return Signal.constant(first, last, answered(heard, FOREVER));
    }
    Signal signal = Signal.constant(first, last, TRUE);
    signal.set(heard + 1 - offset, trueAt(heard + 1), -1);
    signal.set(barrierAfter(heard) - offset, trueAt(HORIZON), 0);
    return signal;
  }

  private long barrierAfter(long heard) {
    for (long barrier : barriers) {
      if (barrier > heard) {
        return barrier;
      }
    }
    return FOREVER;
  }
}
