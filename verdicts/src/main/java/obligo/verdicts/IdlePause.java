package obligo.verdicts;

/**
 * Has an idle owner wait for a version of the rules that is on its way. If no ledger has begun,
 * that starts at the very next epoch. An owner that started that epoch first would lose its lease,
 * and to start again takes longer than to wait.
 */
final class IdlePause {
  /** The change may fail, and nobody says so. */
  private static final int LONGEST_MS = 500;

  private long activeMs = Long.MAX_VALUE;
  private long untilMs = Long.MIN_VALUE;

  /** The owner has had its lease or a version, or has written a record. */
  void noteActivity(long nowMs) {
    activeMs = nowMs;
    untilMs = Long.MIN_VALUE;
  }

  /** The hub has asked for the owner's version. However often it asks, the pauses do not add up. */
  void beginIfIdle(long nowMs) {
    if (activeMs <= nowMs - VerdictLogServer.IDLE_MS) {
      untilMs = nowMs + LONGEST_MS;
      activeMs = untilMs;
    }
  }

  boolean lasts(long nowMs) {
    return nowMs < untilMs;
  }
}
