package obligo.testbed.simulator;

/**
 * How long monitors may take to come to rest, once the trace and the faults are over.
 *
 * @param limitMs the time that they have in any case
 * @param longestLullMs beyond that they may go on, until no verdict has come for so long
 */
record Patience(long limitMs, long longestLullMs) {
  static final Patience USUAL = new Patience(300_000, 0);

  /**
   * An owner with room for an event or two judges hundreds one after another, each with its own
   * round trips. In bad weather those take seconds, so the network sets its pace.
   */
  static final Patience ONE_AT_A_TIME = new Patience(USUAL.limitMs, 100_000);

  /** For the same owner in calm weather, where only the monitors can be to blame. */
  static final Patience ONE_AT_A_TIME_IN_CALM = new Patience(100_000, 0);

  boolean isOver(long waitedMs, long sinceLastVerdictMs) {
    return waitedMs >= limitMs && sinceLastVerdictMs >= longestLullMs;
  }
}
