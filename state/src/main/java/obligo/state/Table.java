package obligo.state;

/** The tables of a {@link StateStore}. Their names are stored, and their order is not. */
public enum Table {
  /** An owner's open instances, each with its trigger and what has been answered. */
  INSTANCES(false),

  /** The epoch of a node at which an instance must be judged again. */
  DEADLINES(false),

  /** Decided instances whose obligations a node has yet to be told to drop. */
  RELEASES(false),
  /** What owners have asked of this node, by the digest of the key. */
  OBLIGATIONS(true),

  /** The same, for obligations about states. */
  STATE_OBLIGATIONS(true),
  /** This node's events that long look-backs read, by the digest of the key. */
  EVENTS(true),
  /** The few rows that a monitor reads whole when it starts: names, gaps and cursors. */
  PROGRESS(false);

  private final boolean byDigest;

  Table(boolean byDigest) {
    this.byDigest = byDigest;
  }

  /** Whether each key begins with eight bytes of a digest, which a filter can rule out. */
  public boolean isByDigest() {
    return byDigest;
  }
}
