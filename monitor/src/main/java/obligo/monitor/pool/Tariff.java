package obligo.monitor.pool;

import obligo.monitor.Wire;

/** Bytes an epoch, roughly, for deciding whether a pool is worth having. */
final class Tariff {
  /** A pool must gain clearly to open, so that it does not flap. It may never lose. */
  static final double GAIN_TO_OPEN = 1.3;

  /** What a pool costs for each owner, whether or not that asks anything. */
  static final int MARKS_BYTES = 20;

  /** What it costs for each member, besides the events. */
  static final int FEEDING_BYTES = 100;

  /** A fingerprint and its answer. */
  private static final int OBLIGATION_BYTES = 5;

  private static final int DIGEST_BYTES = 16;
  private static final int HEADERS_BYTES = 16;
  private static final int PACKETS_BYTES = 2 * Wire.USUAL_OVERHEAD_BYTES;
  private static final int RELAY_HOPS = 2;
  private static final double MOST_LETTERS_AN_EPOCH = 0.5;

  private Tariff() {}

  /** What one owner's obligations to one settler cost, with their answers, by the better route. */
  static double asking(double obligations, int keyBytes) {
    double letters = Math.min(obligations, MOST_LETTERS_AN_EPOCH);
    double payload =
        Math.min(keyBytes * obligations, OBLIGATION_BYTES * obligations + DIGEST_BYTES * letters)
            + HEADERS_BYTES * letters;
    return Math.min(RELAY_HOPS * payload, payload + PACKETS_BYTES * letters);
  }
}
