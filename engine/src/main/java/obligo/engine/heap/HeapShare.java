package obligo.engine.heap;

/**
 * How a process's heap is divided among the things that input can make grow. A process holds either
 * journals or partitions of the log, and in each kind the shares add up to less than the whole, so
 * all may be full at once. The rest is for compiled rules, the epoch in hand and the collector.
 */
public enum HeapShare {
  /** Open instances, with their answers. Ingest stops a little before, at a quarter of the heap. */
  INSTANCES(27, Holder.ANY, Division.POOLED),
  /**
   * The instances that wait for an absent node, at a few bytes each. They may borrow from open
   * ones.
   */
  SPILLED_INSTANCES(4, Holder.NODE, Division.EQUAL),
  /** The epochs that a node's settler has taken and its owner has not. */
  SETTLED_EPOCHS(1, Holder.NODE, Division.EQUAL),
  /** What other monitors have asked a settler. */
  OBLIGATIONS(9, Holder.NODE, Division.POOLED),
  /** The keys of a node's states, with their past. They may borrow some from instances. */
  STATES(15, Holder.NODE, Division.POOLED),
  /** The recent events of all the indexes that a settler is asked about. */
  HISTORIES(10, Holder.NODE, Division.POOLED),
  /** Older events, while they are searched. */
  BACKFILL(2, Holder.NODE, Division.EQUAL),
  /** The matches that a settler has found and not yet sent. */
  PAST_MATCHES(4, Holder.NODE, Division.EQUAL),
  /** What the replicas of journals keep of their logs, whether they lead or not. */
  JOURNAL_BUFFERS(5, Holder.NODE, Division.EQUAL),
  /** The pending sets in a replica of the log, with their copies in snapshots and grants. */
  PENDING_SETS(26, Holder.LOG, Division.EQUAL),
  /** What other monitors have asked a hub's routers. It may borrow from instances. */
  ROUTED_OBLIGATIONS(11, Holder.LOG, Division.POOLED),
  /** The matches that they have yet to pass on. */
  ROUTED_MATCHES(1, Holder.LOG, Division.EQUAL),
  /** The events that a hub's routers have been fed. */
  RENDEZVOUS(6, Holder.LOG, Division.EQUAL),
  /** Older ones, which are kept while late obligations ask about them. */
  PAST_KEYS(2, Holder.LOG, Division.EQUAL),
  /** What sessions take beyond the first few comes out of the share of open instances. */
  SESSIONS(0, Holder.ANY, Division.POOLED),
  /** The packets that a monitor has yet to read. */
  INBOX(2, Holder.ANY, Division.EQUAL),
  /** The bodies of HTTP requests, what they are decoded to, and large answers. */
  REQUESTS(10, Holder.ANY, Division.EQUAL),
  /** The verdicts that subscribers have yet to read. */
  SUBSCRIBERS(5, Holder.ANY, Division.EQUAL);

  /** The kind of process that has a share. */
  public enum Holder {
    NODE,
    LOG,
    ANY
  }

  /** How the replicas in one process divide a share among them. */
  enum Division {
    /** Each has the same part, whether it leads or not. */
    EQUAL,
    /** A monitor has what the others leave, and says what it holds. */
    POOLED
  }

  public final Holder holder;
  final Division division;
  private final int percent;

  HeapShare(int percent, Holder holder, Division division) {
    this.percent = percent;
    this.holder = holder;
    this.division = division;
  }

  /** In bytes, for the whole process. */
  public long of(long heapBytes) {
    return heapBytes / 100 * percent;
  }
}
