package obligo.monitor.router;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.List;
import obligo.monitor.obligation.Watermarks;

/**
 * Sums up the watermarks of all a router's nodes as one pair and a few exceptions. Each node leaves
 * a range to choose from: no more than it has answered for, and no less than is due by now. The
 * common pair is the one that lies in the most ranges.
 */
final class WatermarkMerger {
  /**
   * The result.
   *
   * @param watermarks their counts are ticks
   * @param requiredEpoch how much of the common epoch must be told by now
   * @param requiredOf the same for each node
   */
  record Merged(Watermarks watermarks, long requiredEpoch, long[] requiredOf) {}

  private WatermarkMerger() {}

  /**
   * Merges, and tells each link what has been published of it.
   *
   * @param links in the order of their nodes
   * @param dueByMs news with an origin up to this time must be told now
   * @param requiredTick so must the messages up to this tick, where their nodes have answered
   */
  static Merged merge(
      List<NodeLink> links,
      int nodes,
      Merged before,
      long tick,
      long requiredTick,
      long dueByMs,
      int epochMs) {
    long newest = -1;
    for (NodeLink link : links) {
      newest = Math.max(newest, link.watermark());
    }
    long[] highest = new long[links.size()];
    long[] required = new long[links.size()];
    long[] reached = new long[links.size()];
    for (int i = 0; i < links.size(); i++) {
      NodeLink link = links.get(i);
      highest[i] = link.highestEpoch(newest);
      required[i] = link.requiredEpoch(highest[i], dueByMs, epochMs);
      reached[i] = Math.min(highest[i], link.watermark());
    }
    long epoch = commonEpoch(required, highest, reached);

    long[] epochs = new long[links.size()];
    long[] ticks = new long[links.size()];
    long leastTick = Math.max(requiredTick, before.watermarks.messages());
    long commonTick = tick;
    for (int i = 0; i < links.size(); i++) {
      NodeLink link = links.get(i);
      epochs[i] = required[i] > epoch || highest[i] < epoch ? reached[i] : epoch;
      ticks[i] = link.highestTick(epochs[i], tick);
      if (ticks[i] < leastTick) {
        epochs[i] = Math.min(epochs[i], reached[i]);
        ticks[i] = link.highestTick(epochs[i], tick);
      } else if (epochs[i] == epoch) {
        commonTick = Math.min(commonTick, ticks[i]);
      }
    }

    var exceptions = new IntArrayList();
    long[] requiredOf = new long[nodes];
    Arrays.fill(requiredOf, -1);
    long requiredEpoch = -1;
    for (int i = 0; i < links.size(); i++) {
      NodeLink link = links.get(i);
      ticks[i] = Math.min(ticks[i], Math.max(commonTick, link.publishedTick()));
      link.published(epochs[i], ticks[i]);
      requiredOf[link.node()] = required[i];
      if (epochs[i] != epoch || ticks[i] != commonTick) {
        exceptions.add(i);
      } else {
        requiredEpoch = Math.max(requiredEpoch, required[i]);
      }
    }
    var merged =
        new Watermarks(
            epoch,
            commonTick,
            exceptions.intStream().map(i -> links.get(i).node()).toArray(),
            exceptions.intStream().mapToLong(i -> epochs[i]).toArray(),
            exceptions.intStream().mapToLong(i -> ticks[i]).toArray());
    return new Merged(merged, requiredEpoch, requiredOf);
  }

  /** The highest of the epochs that nodes have reached among those that lie in the most ranges. */
  private static long commonEpoch(long[] required, long[] highest, long[] reached) {
    long[] starts = sorted(required);
    long[] ends = sorted(highest);
    long best = -1;
    int most = 0;
    int begun = 0;
    int over = 0;
    for (long candidate : sorted(reached)) {
      while (begun < starts.length && starts[begun] <= candidate) {
        begun++;
      }
      while (over < ends.length && ends[over] < candidate) {
        over++;
      }
      if (begun - over >= most) {
        most = begun - over;
        best = candidate;
      }
    }
    return best;
  }

  private static long[] sorted(long[] values) {
    long[] copy = values.clone();
    Arrays.sort(copy);
    return copy;
  }
}
