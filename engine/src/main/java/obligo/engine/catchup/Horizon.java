package obligo.engine.catchup;

import obligo.logic.Formula;
import obligo.model.Epochs;
import obligo.planner.RulePlan;

/**
 * How far an instance asks whose matches do not fit in the heap. It reads its windows a span of
 * epochs at a time, and is folded after each. The span follows the density of the matches.
 */
final class Horizon {
  private static final int FIRST_SPAN = 64;
  private static final int LEAP = 8;

  private long from;
  private long span = FIRST_SPAN;

  /** No shorter one has let it get on. This only grows, so it reaches its last epoch in the end. */
  private long leastSpan = 1;

  private long movedAtMs;

  Horizon(long firstEpoch, long nowMs) {
    from = firstEpoch;
    movedAtMs = nowMs;
  }

  /** Steps are not folded in the heap, and an aggregate is folded only with its whole window. */
  static boolean suits(RulePlan rule) {
    return rule.steps().isEmpty() && !hasALongAggregate(rule.formula());
  }

  private static boolean hasALongAggregate(Formula formula) {
    return formula instanceof Formula.Holds(_, var spans)
        ? spans.stream().anyMatch(each -> each.to() - each.from() >= FIRST_SPAN)
        : formula.operands().stream().anyMatch(Horizon::hasALongAggregate);
  }

  long lastEpoch() {
    return span > Epochs.MAX - from ? Epochs.FOREVER : from + span - 1;
  }

  long movedAtMs() {
    return movedAtMs;
  }

  /** Goes on to the next span, after one whose matches took this part of what they should. */
  void advance(double part, long nowMs) {
    from += span;
    span = Math.max(leastSpan, part > 1 ? span / 2 : part < 0.5 ? 2 * span : span);
    movedAtMs = nowMs;
  }

  /** For a span that could not be folded, or that some node does not answer for. */
  void widen(long nowMs) {
    span = span > Epochs.MAX / LEAP ? Epochs.FOREVER : LEAP * span;
    leastSpan = span;
    movedAtMs = nowMs;
  }

  /** For a span that has too many matches. False if it is as short as it can be. */
  boolean narrow(long nowMs) {
    if (span == leastSpan) {
      return false;
    }
    span = Math.max(leastSpan, span / LEAP);
    movedAtMs = nowMs;
    return true;
  }
}
