package obligo.node.link;

import obligo.node.link.Frames.Frame;

/** What is spoken on one port. It is called on that port's thread, and must not block. */
interface Protocol {
  int maxBodyBytes();

  /**
   * Takes a frame from an authenticated peer.
   *
   * @throws obligo.model.BadInput to close the connection
   */
  void receive(String peer, Connection via, Frame frame);

  /** What was sent to this peer may not have arrived, and no replies will come. */
  default void lost(String peer) {}
}
