package obligo.testbed.simulator;

/**
 * The trouble that lasts for a whole run, on top of the healthy delays.
 *
 * @param loss the share of packets that never arrive
 * @param repeats the share that arrive twice
 * @param stragglers the share that take seconds, and so may outlive their senders
 * @param jitterMs the most that is added to any packet's delay
 * @param slowDiskMs the most that is added to a commit or a checkpoint
 * @param wrongClocks whether each monitor's clock has its own offset and rate
 */
record Weather(
    double loss,
    double repeats,
    double stragglers,
    int jitterMs,
    int slowDiskMs,
    boolean wrongClocks,
    Skew skew) {
  static final Weather CALM = new Weather(0, 0, 0, 0, 0, false, Skew.NONE);

  Weather with(Skew other) {
    return new Weather(loss, repeats, stragglers, jitterMs, slowDiskMs, wrongClocks, other);
  }
}
