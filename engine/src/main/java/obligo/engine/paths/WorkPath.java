package obligo.engine.paths;

/**
 * A way that an instance or its questions can take. Each knows the answers in a form of its own.
 */
public enum WorkPath {
  /** The live path has judged an instance. */
  LIVE,
  /** Catch-up has. */
  CATCH_UP,
  /** An instance has waited in the journal for its routers. */
  WINDOW,
  /** A stored instance has been judged. */
  STORE,
  /** A keeper has asked a member for its keys. */
  KEEPERS,
  /** A lane of a hub has asked a node. */
  LANES,
  /** A hub has passed questions on through another. */
  RELAYS,
  /** Totals have taken the place of matches. */
  TOTALS,
  /** A settler has read a part of its past from the disk. */
  INDEX_ON_DISK
}
