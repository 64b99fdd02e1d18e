package obligo.protocol;

import it.unimi.dsi.fastutil.longs.LongImmutableList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * The epoch that each node of a place has reached. It names only those that differ from the usual.
 *
 * <pre>
 * of one node = epoch
 * of several  = -2 nodes usual count (step-of-node epoch)...      epochs count from the usual
 * </pre>
 */
public final class Frontier {
  public static final Frontier NOTHING = of(-1);
  private static final long SEVERAL = -2;

  private final int nodes;
  private final long usual;
  private final int[] others;
  private final long[] epochs;
  private final long least;
  private final long most;
  private @Nullable LongList levels;

  private Frontier(int nodes, long usual, int[] others, long[] epochs) {
    this.nodes = nodes;
    this.usual = usual;
    this.others = others;
    this.epochs = epochs;
    long low = usual;
    long high = usual;
    for (long epoch : epochs) {
      low = Math.min(low, epoch);
      high = Math.max(high, epoch);
    }
    least = low;
    most = high;
  }

  /** For one node. */
  public static Frontier of(long epoch) {
    return ofAll(1, epoch);
  }

  public static Frontier ofAll(int nodes, long epoch) {
    return new Frontier(nodes, epoch, new int[0], new long[0]);
  }

  /** For these nodes, in ascending order, each with its epoch. */
  public static Frontier of(int[] place, long[] epochs) {
    if (place.length == 1) {
      return of(epochs[0]);
    }
    long usual = medianOf(epochs);
    int[] unusual = IntStream.range(0, place.length).filter(at -> epochs[at] != usual).toArray();
    return new Frontier(
        place.length,
        usual,
        Arrays.stream(unusual).map(at -> place[at]).toArray(),
        Arrays.stream(unusual).mapToLong(at -> epochs[at]).toArray());
  }

  public static long medianOf(long[] epochs) {
    long[] sorted = epochs.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length / 2];
  }

  /** How many it speaks of. */
  public int nodes() {
    return nodes;
  }

  public long at(int node) {
    int at = Arrays.binarySearch(others, node);
    return at < 0 ? usual : epochs[at];
  }

  public long least() {
    return least;
  }

  public long most() {
    return most;
  }

  /** The different epochs that its nodes have reached, in ascending order. */
  public LongList levels() {
    if (levels == null) {
      levels =
          LongImmutableList.toList(
              LongStream.concat(LongStream.of(usual), Arrays.stream(epochs)).sorted().distinct());
    }
    return levels;
  }

  /** Whether each of these nodes is at least as far as in another. */
  public boolean covers(Frontier other, int[] place) {
    return least >= other.most || Arrays.stream(place).allMatch(node -> at(node) >= other.at(node));
  }

  /** For these nodes, the further of this and another. */
  public Frontier max(Frontier other, int[] place) {
    return least >= other.most
        ? this
        : of(
            place,
            Arrays.stream(place).mapToLong(node -> Math.max(at(node), other.at(node))).toArray());
  }

  /** The store keeps these bytes too. */
  public void write(ByteWriter out) {
    if (nodes == 1) {
      out.writeZigzag(usual);
      return;
    }
    out.writeZigzag(SEVERAL);
    out.writeVarint(nodes);
    out.writeZigzag(usual);
    out.writeVarint(others.length);
    for (int at = 0; at < others.length; at++) {
      out.writeVarint(at == 0 ? others[at] : others[at] - others[at - 1]);
      out.writeZigzag(epochs[at] - usual);
    }
  }

  public static Frontier read(ByteReader in) {
    long first = in.readZigzag();
    if (first != SEVERAL) {
      return of(checked(first, in));
    }
    int nodes = in.readInt();
    long usual = checked(in.readZigzag(), in);
    int[] others = new int[in.readCount()];
    long[] epochs = new long[others.length];
    for (int at = 0; at < others.length; at++) {
      others[at] = (at == 0 ? 0 : others[at - 1]) + in.readInt();
      epochs[at] = checked(usual + in.readZigzag(), in);
    }
    return new Frontier(nodes, usual, others, epochs);
  }

  private static long checked(long epoch, ByteReader in) {
    if (epoch < -1 || epoch > Epochs.FOREVER) {
      throw in.bad("a cursor names an epoch that does not exist");
    }
    return epoch;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Frontier that
        && usual == that.usual
        && Arrays.equals(others, that.others)
        && Arrays.equals(epochs, that.epochs);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(usual) + 31 * Arrays.hashCode(epochs);
  }

  @Override
  public String toString() {
    return least == most ? "epoch " + least : "epochs " + least + " to " + most;
  }
}
