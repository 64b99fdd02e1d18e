package obligo.verdicts.shelf;

/**
 * How many instances each part of a shelf holds. They decide the bytes of its files, so all
 * replicas must have the same.
 *
 * @param tail the newest stay in the heap until there are so many
 * @param block a verdict reads one block
 * @param volume the most in a file
 * @param openPerMark a file is written anew once it has more than one decided instance for so many.
 *     Until then each takes a mark in the heap and in snapshots
 * @param page the most that an owner is sent at once
 */
public record ShelfSizes(int tail, int block, int volume, int openPerMark, int page) {
  public static final ShelfSizes USUAL = new ShelfSizes(4096, 256, 1 << 18, 64, 1 << 15);

  /** So that a simulation with a few dozen old instances has many files. */
  public static final ShelfSizes TINY = new ShelfSizes(4, 3, 16, 3, 5);
}
