package obligo.engine.catchup;

import obligo.model.Epochs;

/**
 * How far an instance asks whose matches are too many to hold or to judge at once. It reads its
 * windows a span of epochs at a time, and is folded after each, so all that it keeps in between is
 * its residual. The span follows the density of the matches.
 *
 * <p>Epochs beyond it are unanswered, and those before it are read only through the residual, so
 * any form of rule may have one.
 */
final class Horizon {
  private static final int FIRST_SPAN = 64;
  private static final int LEAP = 8;

  private long from;
  private long span = FIRST_SPAN;

  /** No shorter one has let it get on. This only grows, so it reaches its last epoch in the end. */
  private long leastSpan = 1;

  /** Whether a longer span from the same epoch has had too many matches. */
  private boolean wasNarrowed;

  private long movedAtMs;

  Horizon(long firstEpoch, long nowMs) {
    from = firstEpoch;
    movedAtMs = nowMs;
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
    wasNarrowed = false;
    movedAtMs = nowMs;
  }

  /** For a span that could not be folded. */
  void widen(long nowMs) {
    leap(nowMs);
    leastSpan = span;
  }

  /** For a span that some node does not answer for. False if a longer one would not fit. */
  boolean lookFurther(long nowMs) {
    if (!wasNarrowed) {
      leap(nowMs);
    }
    return !wasNarrowed;
  }

  private void leap(long nowMs) {
    span = span > Epochs.MAX / LEAP ? Epochs.FOREVER : LEAP * span;
    movedAtMs = nowMs;
  }

  /** For a span that has too many matches. False if it is as short as it can be. */
  boolean narrow(long nowMs) {
    wasNarrowed = true;
    if (span == leastSpan) {
      return false;
    }
    span = Math.max(leastSpan, Math.min(span, Epochs.MAX) / LEAP);
    movedAtMs = nowMs;
    return true;
  }
}
