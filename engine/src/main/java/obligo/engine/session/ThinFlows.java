package obligo.engine.session;

import java.util.BitSet;
import obligo.protocol.Obligations;

/**
 * Tells the nodes that an owner asks much from those that it asks little. Two nodes that deal
 * directly trade about ten packets a second, however little those hold. Through a hub each key is
 * sent twice, but in packets that leave anyway.
 */
final class ThinFlows {
  private static final long PERIOD_MS = 2_000;

  /** A flow is heavy as soon as it has had so many keys in one period, both ways together. */
  private static final int HEAVY_KEYS = 116;

  /** It is thin again after a period with fewer, at which packets near a tenth of its events. */
  private static final int THIN_KEYS = 106;

  private final int[] keysAsked;
  private final BitSet heavy = new BitSet();
  private long periodEndMs = Long.MIN_VALUE;

  ThinFlows(int nodes) {
    keysAsked = new int[nodes];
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
      for (int node = 0; node < keysAsked.length; node++) {
        heavy.set(node, heavy.get(node) && keysAsked[node] >= THIN_KEYS);
        keysAsked[node] = 0;
      }
    }
    int previous = -1;
    for (int row = 0; row < batch.size(); row++) {
      int[] place = batch.nodesOf(row);
      int node = place.length == 1 ? place[0] : -1;
      if (node >= 0
          && (node != previous
              || batch.keyHigh(row) != batch.keyHigh(row - 1)
              || batch.questionOf(row).equals(batch.questionOf(row - 1)))
          && ++keysAsked[node] >= HEAVY_KEYS) {
        heavy.set(node);
        if (!batch.isMixed()) {
          return;
        }
      }
      previous = node;
    }
  }
}
