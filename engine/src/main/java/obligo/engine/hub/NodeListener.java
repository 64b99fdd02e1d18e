package obligo.engine.hub;

import obligo.protocol.Peers;

/** Takes a node's answers, which stand even if the node restarts. */
interface NodeListener extends Peers.Listener {
  @Override
  default void voided() {
    throw new IllegalStateException("A node's answers are never void");
  }
}
