package obligo.formats;

import java.util.Arrays;
import obligo.model.Epochs;
import obligo.model.PerNode;

/**
 * Neighbours with one value are written as a run.
 *
 * <pre>
 * | the value of the rest | how many come before those | for each run: length - 1, value |
 * </pre>
 */
public final class PerNodeBytes {
  private static final int MOST_NODES = 1 << 20;

  private PerNodeBytes() {}

  public static void write(PerNode values, ByteWriter out) {
    out.writeVarint(values.rest());
    out.writeVarint(values.count());
    for (int from = 0, to = 0; from < values.count(); from = to) {
      while (to < values.count() && values.of(to) == values.of(from)) {
        to++;
      }
      out.writeVarint(to - from - 1L);
      out.writeVarint(values.of(from));
    }
  }

  public static PerNode read(ByteReader in) {
    long rest = in.readAtMost(Epochs.FOREVER);
    long[] first = new long[in.readBelow(MOST_NODES)];
    for (int from = 0; from < first.length; ) {
      int to = from + 1 + in.readBelow(first.length - from);
      Arrays.fill(first, from, to, in.readAtMost(Epochs.FOREVER));
      from = to;
    }
    return new PerNode(first.length, node -> first[node], rest);
  }
}
