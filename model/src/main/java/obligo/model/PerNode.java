package obligo.model;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/** An epoch, or a count of epochs, for every node that there can ever be. It never changes. */
public final class PerNode {
  private final long[] first;
  private final long rest;

  /** The nodes from {@code count} on all have {@code rest}. */
  public PerNode(int count, IntToLongFunction ofNode, long rest) {
    long[] all = IntStream.range(0, count).mapToLong(ofNode).toArray();
    int length = count;
    while (length > 0 && all[length - 1] == rest) {
      length--;
    }
    first = Arrays.copyOf(all, length);
    this.rest = rest;
  }

  public static PerNode everywhere(long value) {
    return new PerNode(0, node -> value, value);
  }

  public long of(int node) {
    return node < first.length ? first[node] : rest;
  }

  /** The nodes from this number on all have the same. */
  public int count() {
    return first.length;
  }

  public long rest() {
    return rest;
  }

  public PerNode combine(PerNode other, LongBinaryOperator both) {
    return new PerNode(
        Math.max(count(), other.count()),
        node -> both.applyAsLong(of(node), other.of(node)),
        both.applyAsLong(rest, other.rest));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof PerNode that && rest == that.rest && Arrays.equals(first, that.first);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(first) + Long.hashCode(rest);
  }

  @Override
  public String toString() {
    return Arrays.toString(first) + " and then " + rest;
  }
}
