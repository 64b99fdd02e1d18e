package obligo.monitor;

import java.util.stream.Stream;

/**
 * How a process's heap is divided among the things that input can make grow. The shares add up to
 * less than the whole, so all may be full at once. The rest is for compiled rules, the epoch in
 * hand and the collector.
 */
public enum HeapShare {
  /** An owner's open instances. Ingest stops a little before, at a quarter of the heap. */
  INSTANCES(27),
  /**
   * The instances that wait for an absent node, at a few bytes each. They may borrow from open
   * ones.
   */
  SPILLED_INSTANCES(4),
  /** The epochs that a node's settler has taken and its owner has not. */
  SETTLED_EPOCHS(1),
  /** What other monitors have asked a settler or a router. */
  OBLIGATIONS(9),
  /** The keys of a node's states, with their past. They may borrow some from instances. */
  STATES(15),
  /** The recent events of all the indexes that a settler is asked about. */
  HISTORIES(10),
  /** Older events, while they are searched. */
  BACKFILL(2),
  /** What that search has found for an obligation. */
  PAST_MATCHES(4),
  /** The packets that a monitor has yet to read. */
  INBOX(2),
  /** The bodies of HTTP requests, what they are decoded to, and large answers. */
  REQUESTS(10),
  /** The verdicts that subscribers have yet to read. */
  SUBSCRIBERS(5);

  private final int percent;

  HeapShare(int percent) {
    this.percent = percent;
  }

  /** In bytes. */
  public long of(long heapBytes) {
    return heapBytes / 100 * percent;
  }

  /** A hub has no settler. It keeps its nodes' spilled instances in most of the shares of one. */
  static long spilledAtAHub(long heapBytes) {
    return sum(heapBytes, SPILLED_INSTANCES, SETTLED_EPOCHS, STATES, HISTORIES, PAST_MATCHES);
  }

  /** Its routers have the remaining one. */
  static long obligationsAtAHub(long heapBytes) {
    return sum(heapBytes, OBLIGATIONS, BACKFILL);
  }

  private static long sum(long heapBytes, HeapShare... shares) {
    return Stream.of(shares).mapToLong(share -> share.of(heapBytes)).sum();
  }
}
