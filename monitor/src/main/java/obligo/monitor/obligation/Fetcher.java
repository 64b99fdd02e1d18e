package obligo.monitor.obligation;

import java.util.List;

/** Decides what a router fetches from one node. Replies come in the order of the requests. */
public interface Fetcher {
  /** The fetches from one feed, with descending numbers. */
  record Group(Subscription feed, List<Fetch> fetches) {}

  /** What the message that is being written must ask. */
  List<Group> take();

  /**
   * The oldest request that was not empty has had its reply.
   *
   * @param guessesHold whether all its guessed keys were right
   */
  void replied(boolean guessesHold);
}
