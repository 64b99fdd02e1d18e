package obligo.sources;

/**
 * How often a partition has lately been silent for longer than {@code max_outage}, with no sign
 * that the brokers failed. One such silence looks just like a producer that dropped its records.
 * But a partition that falls silent again and again is written in bursts, or in turns with others.
 *
 * <p>This is not saved, so a node's next leader is as wary as its first.
 *
 * @param untilMs they are forgotten if no other begins by then
 */
record LongPauses(int count, long untilMs) {
  static final LongPauses NONE = new LongPauses(0, 0);

  private static final int COUNT_OF_A_HABIT = 2;

  /** A pause is remembered for so many times its length. */
  private static final int MEMORY = 10;

  /** Whether it is expected that the partition pauses at that time. */
  boolean explainOneFrom(long timeMs, Source.Ticks ticks) {
    return switch (ticks) {
      case WRITTEN -> false;
      case NONE -> true;
      case UNSTATED -> countAt(timeMs) == COUNT_OF_A_HABIT;
    };
  }

  LongPauses and(long fromMs, long toMs) {
    return new LongPauses(
        Math.min(countAt(fromMs) + 1, COUNT_OF_A_HABIT),
        Math.max(untilMs, toMs + MEMORY * (toMs - fromMs)));
  }

  private int countAt(long timeMs) {
    return timeMs <= untilMs ? count : 0;
  }
}
