package obligo.monitor;

import obligo.transport.Transport;

/**
 * Has an owner ask about its old instances in rounds, each once its peers have read the last. A
 * stream is read in order, so whatever is sent ahead of a slower peer delays the new epochs too.
 */
final class CatchUpPace {
  /** A peer that takes longer may be gone, and must not hold up what is asked of the others. */
  private static final int LONGEST_WAIT_MS = 2_000;

  private static final int STEPS_A_ROUND = 4;

  private final Transport transport;
  private final long workARound;
  private long work;
  private long waitsUntilMs = Long.MIN_VALUE;

  CatchUpPace(Transport transport, Budget budget) {
    this.transport = transport;
    this.workARound = STEPS_A_ROUND * budget.eventsAStep();
  }

  boolean allowsMore(long nowMs) {
    return nowMs >= waitsUntilMs || !transport.awaitsAReceipt(nowMs, LONGEST_WAIT_MS);
  }

  /** Notes work that has just put obligations in the sessions. */
  void count(long more, long nowMs) {
    work += more;
    if (work >= workARound) {
      work = 0;
      waitsUntilMs = nowMs + LONGEST_WAIT_MS;
      transport.requestReceipts(nowMs);
    }
  }
}
