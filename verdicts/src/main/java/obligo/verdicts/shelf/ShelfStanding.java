package obligo.verdicts.shelf;

/**
 * What the log tells an owner of its shelf with each acknowledgement. Neither part ever falls.
 *
 * @param first no earlier instance is open there, or ever will be
 * @param dropped how many of the owner's verdicts were for an instance that was not open
 */
public record ShelfStanding(ShelfKey first, long dropped) {
  /** Of a shelf that has never been used. */
  public static final ShelfStanding NONE = new ShelfStanding(ShelfKey.FIRST, 0);
}
