package obligo.engine.hub;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The epoch that nodes are expected to have reached. No answer rests on it. Idle ledgers seal
 * epochs in advance, and to name all other nodes as late for that would cost nodes squared. So in a
 * large cluster it is the median node's, unless that stands still or trails a node that keeps
 * going. Otherwise it is the newest epoch of any node.
 */
final class Present {
  /** So few are cheap to name. */
  private static final int FEW_NODES = 16;

  private static final int TURN_EPOCHS = 2;

  /** A turn, and one more that is missed. */
  private static final long SLACK_MS = 400;

  /** By node, the first epoch that it has not told of, or 0. */
  private long[] next = {};

  /** The same as of the last look. */
  private long[] before = {};

  /** By node, when it last got further. */
  private long[] movedAtMs = {};

  /** The last epoch that some node has had, and later gone on from. */
  private long passed = -1;

  private long newest = -1;
  private long median = -1;

  /** When the median node will have stood still for too long, unless it gets further. */
  private long stalledAtMs = Long.MIN_VALUE;

  void note(int node, long epoch) {
    next = LongArrays.grow(next, node + 1);
    next[node] = Math.max(next[node], epoch + 1);
    newest = Math.max(newest, epoch);
  }

  /** The newest epoch that some node has told of, or -1. */
  long newest() {
    return newest;
  }

  /** The last epoch that most of these nodes have told of, or -1. It is an error to name none. */
  long reachedByMostOf(IntStream nodes) {
    long[] told = nodes.mapToLong(node -> node < next.length ? next[node] : 0).sorted().toArray();
    return told[(told.length - 1) / 2] - 1;
  }

  long at(long nowMs) {
    for (int node = 0; node < before.length; node++) {
      passed = next[node] > before[node] ? Math.max(passed, before[node] - 1) : passed;
    }
    movedAtMs = LongArrays.grow(movedAtMs, next.length);
    for (int node = 0; node < next.length; node++) {
      if (next[node] > (node < before.length ? before[node] : 0)) {
        movedAtMs[node] = nowMs;
      }
    }
    before = next.clone();
    long[] heard = Arrays.stream(next).filter(epoch -> epoch > 0).sorted().toArray();
    if (heard.length > FEW_NODES && heard[heard.length / 2] - 1 > median) {
      stalledAtMs = nowMs + SLACK_MS;
      median = heard[heard.length / 2] - 1;
    }
    return nowMs < stalledAtMs && passed <= median + TURN_EPOCHS ? median : newest;
  }

  /** Whether a node has got further after this time, as of the last look. */
  boolean hasMovedAfter(int node, long timeMs) {
    return node < before.length && before[node] > 0 && movedAtMs[node] > timeMs;
  }

  /** When it will move on though no node does. */
  long movesAtMs(long nowMs) {
    return median < newest && nowMs < stalledAtMs ? stalledAtMs : Long.MAX_VALUE;
  }
}
