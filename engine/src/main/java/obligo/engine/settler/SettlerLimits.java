package obligo.engine.settler;

/**
 * The bounds on a settler's heap. Reaching one costs time, and never an answer.
 *
 * @param indexBytes for the index of recent epochs
 * @param roomBytes for each {@link Room} of batches
 * @param matches it searches for no further obligation once so many wait to be sent
 */
public record SettlerLimits(long indexBytes, long roomBytes, int matches) {
  public static final SettlerLimits USUAL = new SettlerLimits(64L << 20, 128L << 20, 1 << 16);

  /** Makes the rare paths common, for the simulator. */
  public static final SettlerLimits TINY = new SettlerLimits(20_000, 30_000, 2);

  public SettlerLimits withIndexBytes(long bytes) {
    return new SettlerLimits(bytes, roomBytes, matches);
  }
}
