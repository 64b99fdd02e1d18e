package obligo.node.host;

/** How far a process goes to report on itself. */
public enum Depth {
  /** It disturbs no monitor. */
  COUNTERS,
  /** It asks its monitors, and takes its leads on trust. Nothing is written or sent. */
  GLANCE,
  /** It proves each journal's lead first, which takes a write at its replicas. */
  PROOF
}
