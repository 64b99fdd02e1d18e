package obligo.engine.durable;

import obligo.verdicts.FailureWindow;
import obligo.verdicts.VerdictProducer;

/**
 * Says when stored instances may be judged, so that they delay no rule in the heap. The monitor has
 * no clock within a step, so this goes by when its next step begins.
 */
final class OwnerPacing {
  /** Failures that the log takes within this time hold up no other verdict for long. */
  private static final int QUICK_MS = 150;

  /** It may begin with one part in so many of the node's window of failures. */
  private static final int FIRST_PART = 8;

  /** Enough for other rules to catch up. A longer one would let more steps pile up meanwhile. */
  private static final int LONGEST_REST_MS = 200;

  private static final long NONE = -1;

  private final VerdictProducer producer;
  private final long mostFailures;
  private long allowedFailures;
  private long failuresBefore;

  /** Of the failures that it waits for the log to take. */
  private long stamp = NONE;

  private long waitsSinceMs;
  private long longStepAtMs = NONE;
  private long restUntilMs = Long.MIN_VALUE;

  OwnerPacing(VerdictProducer producer, FailureWindow ofTheNode) {
    this.producer = producer;
    mostFailures = ofTheNode.size();
    allowedFailures = leastFailures();
  }

  private long leastFailures() {
    return Math.ceilDiv(mostFailures, FIRST_PART);
  }

  /** Comes first in each step. */
  boolean mayJudge(long nowMs) {
    if (longStepAtMs != NONE) {
      restUntilMs = nowMs + Math.min(LONGEST_REST_MS, nowMs - longStepAtMs);
      longStepAtMs = NONE;
    }
    if (stamp != NONE && producer.logged(stamp)) {
      stamp = NONE;
      // The log stores failures after it has answered, so the limit must creep up.
      long next =
          nowMs - waitsSinceMs <= QUICK_MS
              ? allowedFailures + Math.ceilDiv(leastFailures(), 4)
              : allowedFailures / 2;
      allowedFailures = Math.clamp(next, leastFailures(), mostFailures);
    }
    return stamp == NONE && nowMs >= restUntilMs;
  }

  /**
   * Comes after judging.
   *
   * @param failures a running count of the stored instances that were not met
   * @param wasLong whether one judgement took far more than a step should. Other work then gets
   *     some time to itself
   */
  void noteJudged(long failures, boolean wasLong, long nowMs) {
    longStepAtMs = wasLong ? nowMs : NONE;
    if (failures - failuresBefore >= allowedFailures) {
      failuresBefore = failures;
      stamp = producer.newsStamp();
      waitsSinceMs = nowMs;
    } else if (producer.logged(producer.newsStamp())) {
      failuresBefore = failures;
    }
  }

  boolean waitsForTheLog() {
    return stamp != NONE;
  }

  /** When a rest is over. The log's answer brings a step by itself. */
  long dueMs(long nowMs) {
    return longStepAtMs != NONE ? nowMs : restUntilMs > nowMs ? restUntilMs : Long.MAX_VALUE;
  }
}
