package obligo.engine.session;

import java.util.BitSet;
import obligo.model.Layout;
import obligo.protocol.Obligations;

/**
 * Tells the nodes that an owner or a hub asks much from those that it asks little. Two nodes that
 * deal directly trade about ten packets a second, however little those hold. Through a hub each key
 * is sent twice, but in packets that leave anyway.
 */
final class ThinFlows {
  private static final long PERIOD_MS = 2_000;

  /** A flow is heavy as soon as it has had so many keys in one period, both ways together. */
  private static final int HEAVY_KEYS = 116;

  /** It is thin again after a period with fewer, at which packets near a tenth of its events. */
  private static final int THIN_KEYS = 106;

  /**
   * More keys than this for one node do not count as scattered. A hub will find that flow heavy.
   */
  private static final int SCATTERED_KEYS = 16;

  /** With so many scattered keys in a period for each hub, more packets cost less than a relay. */
  private static final int WIDE_KEYS_A_HUB = 50;

  /** A hub is in touch with many nodes if one in so many of the other hubs' asks or feeds it. */
  private static final int MANY_PART = 3;

  /** A hub with fewer nodes has no packets to merge, and as a relay would only add two legs. */
  private static final int LEAST_NODES_A_HUB = 3;

  private final Layout layout;
  private final int[] keysAsked;
  private final BitSet heavy = new BitSet();
  private long periodEndMs = Long.MIN_VALUE;

  /** The other hubs' nodes that have asked or fed this hub, in this period and in the last. */
  private BitSet inTouch = new BitSet();

  private BitSet wereInTouch = new BitSet();
  private long scattered;
  private long wereScattered;

  ThinFlows(Layout layout) {
    this.layout = layout;
    keysAsked = new int[layout.capacity()];
  }

  /**
   * Whether an owner asks so much about groups, or about many nodes, that it needs several hubs.
   */
  boolean isWide() {
    return haveHubsFewNodes()
        || Math.max(scattered, wereScattered) >= (long) WIDE_KEYS_A_HUB * layout.partitions();
  }

  private boolean haveHubsFewNodes() {
    return layout.nodes() < LEAST_NODES_A_HUB * layout.partitions();
  }

  /** Notes that another hub's node has asked or fed this hub. */
  void noteInTouch(int node) {
    inTouch.set(node);
  }

  /**
   * Whether a hub saves packets by asking another hub's node through that one. It does not if it is
   * in touch with that node, or with many: their rounds would only be followed by further ones.
   */
  boolean isWorthRelaying(int node) {
    int nodesOfOthers = layout.nodes() - layout.nodes() / layout.partitions();
    return isThin(node)
        && !haveHubsFewNodes()
        && !inTouch.get(node)
        && !wereInTouch.get(node)
        && MANY_PART * Math.max(inTouch.cardinality(), wereInTouch.cardinality()) < nodesOfOthers;
  }

  boolean isThin(int node) {
    return !heavy.get(node);
  }

  /**
   * Counts what a node asks directly. Its answers need packets, on which the other way can ride.
   */
  void countAskedBy(int node, Obligations batch) {

    for (int row = 0;
        row < batch.size() && keysAsked[node] < HEAVY_KEYS;
        row = batch.bundleEnd(row)) {
      keysAsked[node]++;
    }
    if (keysAsked[node] >= HEAVY_KEYS) {
      heavy.set(node);
    }
  }

  /**
   * Counts a batch's rows about single nodes. Neighbours with one key cost about as much as one,
   * unless they repeat a question, which then has other arguments.
   */
  void count(Obligations batch, long nowMs) {
    if (nowMs >= periodEndMs) {
      periodEndMs = nowMs + PERIOD_MS;
      wereScattered = scattered;
      scattered = 0;
      wereInTouch = inTouch;
      inTouch = new BitSet();
      for (int node = 0; node < keysAsked.length; node++) {
        heavy.set(node, heavy.get(node) && keysAsked[node] >= THIN_KEYS);
        keysAsked[node] = 0;
      }
    }
    int previous = -1;
    for (int row = 0; row < batch.size(); row++) {
      int[] place = batch.nodesOf(row);
      int node = place.length == 1 ? place[0] : -1;
      if (node < 0) {
        scattered++;
      } else if (node != previous
          || batch.keyHigh(row) != batch.keyHigh(row - 1)
          || batch.questionOf(row).equals(batch.questionOf(row - 1))) {
        scattered += ++keysAsked[node] <= SCATTERED_KEYS ? 1 : 0;
        if (keysAsked[node] >= HEAVY_KEYS) {
          heavy.set(node);
          if (!batch.isMixed()) {
            return;
          }
        }
      }
      previous = node;
    }
  }
}
