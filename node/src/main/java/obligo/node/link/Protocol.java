package obligo.node.link;

import obligo.node.link.Frames.Frame;

/** What is spoken on one port. It is called on that port's thread, and must not block. */
interface Protocol {
  int maxBodyBytes();

  /** Frames are refused while more than this waits to be sent to their peer. */
  default int maxWaitingBytes() {
    return maxBodyBytes();
  }

  /**
   * Takes a frame from an authenticated peer.
   *
   * @throws obligo.model.BadInput to close the connection
   */
  void receive(String peer, Connection via, Frame frame);

  /** Bytes have been read from this peer, and any frames that they complete are delivered. */
  default void afterRead(String peer) {}

  /** What was sent to this peer may not have arrived, and no replies will come. */
  default void lost(String peer) {}
}
