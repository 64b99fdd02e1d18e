package obligo.formats;

/**
 * A place in one partition of the verdict log.
 *
 * <p>A count alone would also fit another cluster's log, or one that was restored from a copy and
 * has grown again. So each block of verdicts has a <b>history id</b>: a digest of the block, of a
 * random number that its leader drew, and of the id before it. Two logs that have the same id at a
 * place hold the same verdicts before it.
 *
 * @param count how many of the partition's verdicts lie before it
 * @param history the id of the verdict just before it, or just after it; 0 at the start
 */
public record LogPosition(long count, int history) {
  /** Before the first verdict, which is the same place in every history. */
  public static final LogPosition START = new LogPosition(0, 0);

  /** No history has this id. */
  private static final int NOWHERE = -1;

  /**
   * Where a reader with no cursor is until it has reached the partition. It then begins at the
   * oldest verdict that is kept, whereas one at {@link #START} is refused once any has been
   * dropped.
   */
  public static final LogPosition NOT_BEGUN = new LogPosition(0, NOWHERE);

  public LogPosition {
    history = count == 0 && history != NOWHERE ? 0 : history;
  }

  public boolean hasBegun() {
    return !equals(NOT_BEGUN);
  }

  /** The further of two positions in the same log. */
  public LogPosition orLater(LogPosition other) {
    return other.count > count || !hasBegun() ? other : this;
  }
}
