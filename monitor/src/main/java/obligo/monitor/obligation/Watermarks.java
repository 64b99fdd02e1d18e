package obligo.monitor.obligation;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import obligo.monitor.plan.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * What makes silence a proof. For each node there is an epoch and a count of messages, which say:
 * every obligation in the first so many messages that is due by that epoch has had all of this
 * node's matches up to that epoch.
 *
 * <p>Nodes keep in step, so one pair serves for nearly all of them, and only the others are listed.
 * That is why a router can speak for hundreds of nodes in a few bits.
 */
public final class Watermarks {
  /** The least pair of some nodes, and their highest epoch. */
  private record Range(long lowest, long messages, long highest) {}

  /** In place of an epoch, for an obligation that was sent too late to be covered. */
  public static final long UNCOVERED = -FOREVER;

  private static final int[] NO_NODES = {};
  private static final long[] NO_VALUES = {};

  public static final Watermarks NONE = of(-1, 0);

  private final long epoch;
  private final long messages;
  private final int[] nodes;
  private final long[] epochs;
  private final long[] counts;

  /** Each group's range is asked for by thousands of obligations, and worked out once. */
  private @Nullable Map<NodeSet, Range> ranges;

  /** Takes the exceptions in ascending order, each with its pair in the two other arrays. */
  public Watermarks(long epoch, long messages, int[] nodes, long[] epochs, long[] counts) {
    this.epoch = epoch;
    this.messages = messages;
    this.nodes = nodes;
    this.epochs = epochs;
    this.counts = counts;
  }

  /** The epoch of the common pair. */
  public long epoch() {
    return epoch;
  }

  public long messages() {
    return messages;
  }

  /** The exceptions. */
  public int[] nodes() {
    return nodes;
  }

  public long[] epochs() {
    return epochs;
  }

  public long[] counts() {
    return counts;
  }

  /** The same pair for every node. */
  public static Watermarks of(long epoch, long messages) {
    return new Watermarks(epoch, messages, NO_NODES, NO_VALUES, NO_VALUES);
  }

  public long epochOf(int node) {
    int at = Arrays.binarySearch(nodes, node);
    return at < 0 ? epoch : epochs[at];
  }

  public long messagesOf(int node) {
    int at = Arrays.binarySearch(nodes, node);
    return at < 0 ? messages : counts[at];
  }

  /** A node's watermark for the obligations of one message, counted from 1. */
  public long at(int node, long message) {
    return pair(Arrays.binarySearch(nodes, node), message);
  }

  /** The same for a node that is no exception. */
  public long ofMost(long message) {
    return pair(-1, message);
  }

  public long lowest(NodeSet among, long message) {
    if (nodes.length == 0) {
      return ofMost(message);
    } else if (among.size() == 1) {
      return at(among.get(0), message);
    }
    Range range = rangeOf(among);
    return message <= range.messages ? range.lowest : UNCOVERED;
  }

  public long highest(NodeSet among) {
    return nodes.length == 0 || among.size() == 1 ? epochOf(among.get(0)) : rangeOf(among).highest;
  }

  /** The highest epoch of any node. */
  public long highest() {
    long highest = epoch;
    for (long each : epochs) {
      highest = Math.max(highest, each);
    }
    return highest;
  }

  /** Whether the two have the same exceptions, with the same pairs. */
  public boolean hasExceptionsOf(Watermarks other) {
    return Arrays.equals(nodes, other.nodes)
        && Arrays.equals(epochs, other.epochs)
        && Arrays.equals(counts, other.counts);
  }

  public boolean saysTheSameAs(Watermarks other) {
    return epoch == other.epoch && messages == other.messages && hasExceptionsOf(other);
  }

  private Range rangeOf(NodeSet among) {
    ranges = ranges == null ? new HashMap<>() : ranges;
    Range known = ranges.get(among);
    if (known == null) {
      long lowest = FOREVER;
      long covered = Long.MAX_VALUE;
      long highest = -1;
      int listed = 0;
      // The common pair comes last, and counts only if some node is no exception.
      for (int at = nodes.length - 1; at >= -1; at--) {
        if (at >= 0 ? among.contains(nodes[at]) : listed < among.size()) {
          listed++;
          lowest = Math.min(lowest, pair(at, 0));
          highest = Math.max(highest, pair(at, 0));
          covered = Math.min(covered, at < 0 ? messages : counts[at]);
        }
      }
      known = new Range(lowest, covered, highest);
      ranges.put(among, known);
    }
    return known;
  }

  private long pair(int at, long message) {
    if (at < 0) {
      return message <= messages ? epoch : UNCOVERED;
    }
    return message <= counts[at] ? epochs[at] : UNCOVERED;
  }
}
