package obligo.verdicts.shelf;

/**
 * What the log tells an owner of its shelf with each acknowledgement. Neither number ever falls.
 *
 * @param first no earlier epoch has an instance there, or ever will
 * @param dropped how many of the owner's verdicts were for an instance that was not open
 */
public record ShelfStanding(long first, long dropped) {
  /** Of a shelf that has never been used. */
  public static final ShelfStanding NONE = new ShelfStanding(0, 0);
}
