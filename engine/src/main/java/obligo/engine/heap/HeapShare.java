package obligo.engine.heap;

/**
 * How a process's heap is divided among the things that input can make grow. Whichever replicas it
 * holds and leads, their shares add up to less than the whole, so all may be full at once. The rest
 * is for compiled rules, the epoch in hand and the collector.
 */
public enum HeapShare {
  /** Open instances, with their answers. At a hub, all that its {@link HubRooms} divide. */
  INSTANCES(27),
  /** What a hub's global rules have however much its routers take. */
  GLOBAL_RULES(4),
  /** The records that wait at a hub for a slow log, with their copies. */
  PROPOSALS(3),
  /** What other monitors have asked of a node. */
  OBLIGATIONS(9),
  /** The keys of a node's states, with their past. */
  STATES(15),
  /**
   * The recent events of all the indexes that a node is asked about. At a hub, the keys that are
   * fed to its routers, which have half each while some take over from others.
   */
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

  /** A record is copied so often on its way to the log. */
  static final int COPIES_OF_A_PROPOSAL = 3;

  private final int percent;

  HeapShare(int percent) {
    this.percent = percent;
  }

  /** In bytes, for the whole process. */
  public long of(long heapBytes) {
    return heapBytes / 100 * percent;
  }

  /** Its size where another share has so many bytes. */
  long beside(HeapShare other, long bytes) {
    return bytes / other.percent * percent;
  }
}
