package obligo.sources;

/**
 * How often a partition has lately been silent for longer than {@code max_outage}, with no sign
 * that the brokers failed. One such silence looks just like a producer that dropped its records.
 * But a partition that falls silent again and again is written in bursts, or in turns with others.
 *
 * <p>One that has long been written without them is taken to have ticks, until they have lasted a
 * tenth as long. So a producer whose link flaps teaches no habit at once.
 *
 * <p>This is not saved, so a node's next leader is as wary as its first.
 *
 * @param untilMs they are forgotten if no other begins by then
 * @param writtenMs for how long it was written, less ten times the length of its pauses
 */
record LongPauses(int count, long untilMs, long writtenMs) {
  static final LongPauses NONE = new LongPauses(0, 0, 0);

  private static final int COUNT_OF_A_HABIT = 2;

  /** A pause is remembered for so many times its length. */
  private static final int MEMORY = 10;

  /** An hour of pauses outweighs it. */
  private static final long MOST_WRITTEN_MS = MEMORY * 3_600_000L;

  /** Whether it is expected that the partition pauses between these times. */
  boolean explain(long fromMs, long toMs, Source.Ticks ticks) {
    return switch (ticks) {
      case WRITTEN -> false;
      case NONE -> true;
      case UNSTATED -> countAt(fromMs) == COUNT_OF_A_HABIT && and(fromMs, toMs).writtenMs == 0;
    };
  }

  LongPauses and(long fromMs, long toMs) {
    return new LongPauses(
        Math.min(countAt(fromMs) + 1, COUNT_OF_A_HABIT),
        Math.max(untilMs, toMs + MEMORY * (toMs - fromMs)),
        Math.max(0, writtenMs - MEMORY * (toMs - fromMs)));
  }

  LongPauses afterWritingFor(long ms) {
    return new LongPauses(count, untilMs, Math.min(writtenMs + ms, MOST_WRITTEN_MS));
  }

  private int countAt(long timeMs) {
    return timeMs <= untilMs ? count : 0;
  }
}
