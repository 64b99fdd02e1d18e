package obligo.testbed.bench.drive;

/**
 * A silence on the way from one machine to another, as the {@link Sounder} saw it. Where both are
 * the same machine, it was the driver itself that did not run.
 *
 * @param atMs when it began, since the start of epoch 0
 * @param lost how many of its datagrams never came; the others were held up
 */
public record Outage(String from, String to, long atMs, long lengthMs, long lost) {
  /** Where a TCP timeout is from. It lasted for half of its stated length at least. */
  static final String SOME_PEER = "some peer";

  public boolean isStall() {
    return from.equals(to);
  }

  public boolean overlaps(long fromMs, long untilMs) {
    return atMs < untilMs && fromMs < atMs + lengthMs;
  }
}
