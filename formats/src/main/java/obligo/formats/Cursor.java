package obligo.formats;

import java.util.Arrays;
import java.util.regex.Pattern;
import obligo.model.BadInput;

/**
 * A place in the verdict log: for each partition, how many of its verdicts lie before it. Every
 * replica numbers a partition's verdicts alike, so a cursor means the same at any process.
 */
public final class Cursor {
  static final int RADIX = 36;

  /** Each count is terminated, so that a cursor cut short is not taken for an earlier one. */
  private static final Pattern TEXT = Pattern.compile("c(?:[0-9a-z]{1,12}+_)++");

  private final long[] counts;

  private Cursor(long[] counts) {
    this.counts = counts;
  }

  /** Before every verdict. */
  public static Cursor start(int partitions) {
    return new Cursor(new long[partitions]);
  }

  public static Cursor of(long... counts) {
    return new Cursor(counts.clone());
  }

  /** Reads what {@link #toString} wrote. */
  public static Cursor parse(String text) {
    if (!TEXT.matcher(text).matches()) {
      throw new BadInput(Json.quote(text) + " is not a cursor");
    }
    return new Cursor(
        Arrays.stream(text.substring(1).split("_"))
            .mapToLong(count -> Long.parseLong(count, RADIX))
            .toArray());
  }

  public int partitions() {
    return counts.length;
  }

  /** The number of the partition's next verdict. */
  public long count(int partition) {
    return counts[partition];
  }

  public Cursor with(int partition, long count) {
    Cursor moved = of(counts);
    moved.counts[partition] = count;
    return moved;
  }

  @Override
  public String toString() {
    return textBefore(0) + Long.toString(counts[0], RADIX) + textAfter(0);
  }

  /** The text up to one partition's count, which is all that changes within a block. */
  String textBefore(int partition) {
    return "c" + text(0, partition);
  }

  String textAfter(int partition) {
    return "_" + text(partition + 1, counts.length);
  }

  private String text(int from, int to) {
    StringBuilder text = new StringBuilder();
    for (int partition = from; partition < to; partition++) {
      text.append(Long.toString(counts[partition], RADIX)).append('_');
    }
    return text.toString();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Cursor that && Arrays.equals(counts, that.counts);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(counts);
  }
}
