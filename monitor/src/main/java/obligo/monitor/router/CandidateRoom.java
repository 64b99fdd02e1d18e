package obligo.monitor.router;

import obligo.engine.heap.HeapShare;
import obligo.monitor.Budget;

/**
 * Bounds the candidates that wait for replies at one router. There is one for each pair of an
 * obligation and an event that fits it, so neither credit nor the share of the tables bounds them.
 * Half of the room is for whichever node needs it. The other half is divided equally, so that a
 * node that never replies does not end the fetches from the others.
 */
final class CandidateRoom {
  /** With its event, its fetch and their places in a batch. */
  private static final int BYTES_A_CANDIDATE = 128;

  /** Candidates may take this part of the share for routed obligations. */
  private static final int PART_OF_THE_SHARE = 4;

  private final long common;
  private final long ofEachNode;
  private long candidates;

  /** {@code routers} share the hub's heap. */
  CandidateRoom(Budget budget, int routers, int nodes) {
    long bytes = HeapShare.ROUTED_OBLIGATIONS.of(budget.heapBytes()) / PART_OF_THE_SHARE / routers;
    common = bytes / BYTES_A_CANDIDATE / 2;
    ofEachNode = common / nodes;
  }

  /** Whether there is room for so many {@code more} of a node that has so many waiting. */
  boolean hasRoomFor(long more, long ofTheNode) {
    return candidates + more <= common || ofTheNode + more <= ofEachNode;
  }

  /** The change may be negative. */
  void add(long change) {
    candidates += change;
  }

  long bytes() {
    return BYTES_A_CANDIDATE * candidates;
  }
}
