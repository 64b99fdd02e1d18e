package obligo.protocol;

import obligo.model.PerNode;

/** What nodes and hubs tell each other besides obligations. Each is told again in a new session. */
public sealed interface Notice extends Frame {
  /** Which monitor serves a participant now. */
  record Lease(int participant, long fencingToken, int replica) implements Notice {}

  /** The last epoch that any of the sender's nodes has ended, or -1, and whether one has closed. */
  record Ended(long epoch, boolean anyClosed) implements Notice {}

  /**
   * To a node, among how many lanes it is to divide each hub's keys. To a hub, how many the sender
   * needs.
   */
  record Lanes(int count) implements Notice {}

  /** The first epoch that the owners whom the sender speaks for can still ask about. */
  record LowWatermark(long epoch) implements Notice {}

  /**
   * For each journal, the first epoch whose instances may still read it, among the owners whom the
   * sender speaks for. Their look-backs are not taken off.
   */
  record Claims(PerNode epochs) implements Notice {}
}
