package obligo.sources.writers;

/**
 * How far one writer has come, in milliseconds since 1970.
 *
 * @param reachedMs nothing before this is waited for
 * @param completeMs nothing before this is missing. It is the lesser of the two only for a writer
 *     that has been given up, whose time passes as gaps
 */
public record Watermark(long reachedMs, long completeMs) {
  /** All that the writer has before this time is saved. */
  public static Watermark at(long timeMs) {
    return new Watermark(timeMs, Long.MAX_VALUE);
  }

  public Watermark least(Watermark other) {
    return new Watermark(
        Math.min(reachedMs, other.reachedMs), Math.min(completeMs, other.completeMs));
  }
}
