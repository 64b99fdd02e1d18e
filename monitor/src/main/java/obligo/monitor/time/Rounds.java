package obligo.monitor.time;

/**
 * When a hub sends. Nodes send at the end of an epoch, so their packets arrive in a burst. A hub
 * that answered each as it came would send several packets an epoch to every node. Instead it holds
 * one <b>round</b> an epoch, just after the burst. News that cannot wait for that leaves in one of
 * a few slots in between.
 *
 * <p>A hub has no ledger to tell it when epochs end. It puts the round where the packets that it
 * has lately had would have waited least.
 */
final class Rounds {
  private static final int PHASES = 20;
  private static final int SLOTS_A_ROUND = 3;
  private static final int REVIEW_EVERY_EPOCHS = 4;

  /** The round comes this many phases after the best one, so that it catches the stragglers too. */
  private static final int MARGIN_PHASES = 3;

  private final int epochMs;
  private final int slotMs;
  private final int[] arrivals = new int[PHASES];
  private long phaseMs;
  private long reviewAtMs = Long.MIN_VALUE;
  private long nextSlotMs = Long.MIN_VALUE;
  private long soonestMs;

  Rounds(int epochMs, int patiencePercent) {
    this.epochMs = epochMs;
    slotMs = Math.max(1, Math.ceilDiv(epochMs * patiencePercent, 100 * SLOTS_A_ROUND));
  }

  /** Begins a step. */
  void tick(long nowMs) {
    if (nowMs < nextSlotMs) {
      soonestMs = nextSlotMs;
      return;
    }
    if (nowMs >= reviewAtMs && isInRound(nowMs)) {
      reviewAtMs = nowMs + (long) REVIEW_EVERY_EPOCHS * epochMs;
      review();
    }
    long round = atOrBefore(nowMs);
    soonestMs = nowMs;
    nextSlotMs = Math.min(round + epochMs, nowMs + slotMs - (nowMs - round) % slotMs);
  }

  /** Notes that a message has come from a node. */
  void arrived(long nowMs) {
    arrivals[Math.floorMod(nowMs, epochMs) * PHASES / epochMs]++;
  }

  /** This step, if it is in a slot, and otherwise the next slot. */
  long soonestMs() {
    return soonestMs;
  }

  /** Whether this time is in the first slot of a round. */
  boolean isInRound(long timeMs) {
    return timeMs - atOrBefore(timeMs) < slotMs;
  }

  /** The time of the last round that is not after this time. */
  long atOrBefore(long timeMs) {
    return timeMs - Math.floorMod(timeMs - phaseMs, epochMs);
  }

  private void review() {
    long leastWait = Long.MAX_VALUE;
    for (int phase = 0; phase < PHASES; phase++) {
      long wait = 0;
      for (int arrival = 0; arrival < PHASES; arrival++) {
        wait += (long) arrivals[arrival] * Math.floorMod(phase - arrival, PHASES);
      }
      if (wait < leastWait) {
        leastWait = wait;
        phaseMs = (phase + 1L + MARGIN_PHASES) * epochMs / PHASES;
      }
    }
    for (int phase = 0; phase < PHASES; phase++) {
      arrivals[phase] /= 2;
    }
  }
}
