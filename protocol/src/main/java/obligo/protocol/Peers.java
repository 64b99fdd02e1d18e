package obligo.protocol;

import obligo.model.Layout;

/** How an owner or a hub asks any participant, itself included. Nothing calls back at once. */
public interface Peers {
  /** Takes the answers to one batch, in order. */
  interface Listener {
    void answered(Answers answers);

    /** Takes an answer with no match and no gap, as most are. */
    default void heardSilence(Coverage coverage) {
      answered(Answers.silence(coverage));
    }

    /**
     * The participant has no room for it, and has just answered all that it will until asked again.
     */
    default void handedBack() {}

    /**
     * The hub that was asked is lost, or had handed the batch back. Forget all that it answered:
     * the batch is being asked again from its start. It is never called for a batch that was asked
     * of a node.
     */
    void voided();
  }

  /** A batch that has been asked. It is asked again after any restart, until its last answer. */
  interface Inquiry {
    /** No more answers are wanted, and none will be given to the listener. */
    void cancel();
  }

  /** Asks a node about itself, or a hub about any nodes. It never refuses. */
  Inquiry ask(int participant, Obligations batch, Listener listener);

  /**
   * The same for a hub that asks a node. The batch may travel through the node's own hub, which
   * changes nothing in its answers.
   */
  default Inquiry forward(int node, Obligations batch, Listener listener) {
    return ask(node, batch, listener);
  }

  /** How much longer replies take lately, for waiting at the hubs that relay them. */
  default int relayWaitMs() {
    return 0;
  }

  /**
   * Whom to ask about one node: the node, or a hub if this monitor has so little to ask that it
   * should share the packets of others. Either gives the same answers.
   */
  default int routeTo(int node, long keyHigh) {
    return node;
  }

  /**
   * Among how many lanes each hub's keys are divided now. Any router gives the same answers, but
   * only if all owners ask the same one about a key can it ask the members once.
   */
  default int lanes() {
    return 0;
  }

  /** Whom to ask about a key at a group. */
  default int routerOf(long keyHigh, Layout layout) {
    return layout.router(KeyDigest.partition(keyHigh, layout.routers(lanes())), lanes());
  }

  /** Whether a message has come from every node, at this time or later. */
  default boolean haveAllSpokenSince(long timeMs) {
    return false;
  }

  /** Whether a peer has just handed back, for want of room, a batch with so many epochs to go. */
  default boolean hasHandedBack(long epochs) {
    return false;
  }

  /** Whether messages have come that can be read only after a round trip, for their keys. */
  default boolean isMoreComing() {
    return false;
  }

  /** False while too many bytes wait to leave for a participant. Put off what can wait. */
  boolean hasCredit(int participant);
}
