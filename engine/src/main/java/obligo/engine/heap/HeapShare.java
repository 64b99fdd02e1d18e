package obligo.engine.heap;

/**
 * How a process's heap is divided among the things that input can make grow. A process holds either
 * journals or partitions of the log, and in each kind the shares add up to less than the whole, so
 * all may be full at once. The rest is for compiled rules, the epoch in hand and the collector.
 */
public enum HeapShare {
  /** Open instances, with their answers. */
  INSTANCES(27),
  /** What other monitors have asked. */
  OBLIGATIONS(9),
  /** The keys of a node's states, with their past. */
  STATES(15),
  /** The recent events of all the indexes that a monitor is asked about. */
  HISTORIES(10),
  /** The matches that a settler has found and not yet sent. */
  PAST_MATCHES(4),
  /** What the replicas of journals keep of their logs, whether they lead or not. */
  JOURNAL_BUFFERS(5),
  /** The pending sets in a replica of the log, with their copies in snapshots and grants. */
  PENDING_SETS(26),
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

  /** In bytes, for the whole process. */
  public long of(long heapBytes) {
    return heapBytes / 100 * percent;
  }
}
