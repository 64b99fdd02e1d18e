package obligo.testbed.simulator;

/**
 * How long monitors may take to come to rest, once the trace and the faults are over.
 *
 * @param limitMs the time that they have in any case
 * @param extraMs the most that they may go on beyond that, while verdicts keep coming
 */
record Patience(long limitMs, long extraMs) {
  static final Patience USUAL = new Patience(300_000, 0);

  /** For a tiny heap in calm weather, where only the monitors can be to blame. */
  static final Patience ONE_AT_A_TIME_IN_CALM = new Patience(100_000, 0);

  /**
   * A settler with tiny pieces tells an owner a few dozen matches in a round trip, where a real one
   * tells 65,536. In bad weather a hot key's thousands then take many minutes.
   */
  private static final Patience PIECE_BY_PIECE = new Patience(USUAL.limitMs, 10 * USUAL.limitMs);

  private static final long LONGEST_LULL_MS = 100_000;

  /** A heap of this size has room for the instances of one event. */
  private static final long HEAP_BYTES_AN_EVENT = 9_000;

  /** A question to a group takes four legs, each of up to 600 ms. */
  private static final long ROUND_TRIP_MS = 2_400;

  /**
   * An owner with room for an event or two judges hundreds one after another, each with its own
   * round trip. In bad weather those take seconds, so the network sets its pace.
   */
  static Patience oneAtATime(long events, long heapBytes) {
    return new Patience(USUAL.limitMs, ROUND_TRIP_MS * events * HEAP_BYTES_AN_EVENT / heapBytes);
  }

  static Patience of(Trouble trouble) {
    return trouble.thresholds().filter(Thresholds::hasTinyPieces).isPresent()
        ? PIECE_BY_PIECE
        : USUAL;
  }

  boolean isOver(long waitedMs, long sinceLastVerdictMs) {
    return waitedMs >= limitMs + (sinceLastVerdictMs < LONGEST_LULL_MS ? extraMs : 0);
  }
}
