package obligo.monitor.metrics;

import obligo.engine.session.SessionMeter;
import obligo.monitor.plan.Join;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Template;

/** Hears, on a monitor's thread, of what it exchanges with other monitors, and not with itself. */
public interface TrafficListener extends SessionMeter {
  TrafficListener NONE = new TrafficListener() {};

  /** What a part of a message is about. */
  enum Content {
    /** Obligations of one template. */
    OBLIGATION,
    /** Answers to obligations of one template. */
    ANSWER,
    /** What a rendezvous and its members say to each other about one index. */
    FEED
  }

  /** The owner has sent an obligation about these nodes, to a hub or straight to the node. */
  default void obligationSent(Join join, Template template, NodeSet nodes, boolean toHub) {}

  /** The owner has had so many matches for such an obligation. A subformula's truth counts as 1. */
  default void matchesReceived(Join join, Template template, int matches) {}

  /**
   * So many bits have been written into a message. A hub's shards say so on their own threads.
   *
   * @param subject the template, or for a feed the index
   */
  default void bitsSent(Content content, Object subject, long bits) {}
}
