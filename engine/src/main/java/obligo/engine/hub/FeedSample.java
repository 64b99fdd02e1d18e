package obligo.engine.hub;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import obligo.protocol.Answers;
import obligo.protocol.Feed;
import obligo.protocol.Peers;

/**
 * Finds out what a feed would cost, from a small part of its keys in a few past epochs. A feed that
 * is begun on a guess cannot be ended while any obligation reads it.
 */
final class FeedSample {
  private static final int ONE_KEY_IN = 8;
  private static final int EPOCHS = 3;

  private final List<Peers.Inquiry> inquiries = new ArrayList<>();
  private final BitSet answered = new BitSet();
  private final long first;
  private final long last;
  private long rows;

  /** Asks these nodes about the epochs through {@code newest}. */
  FeedSample(Peers peers, Feed feed, int[] nodes, long newest) {
    first = Math.max(0, newest - EPOCHS);
    last = Math.max(first + 1, newest);
    var part =
        new Feed(feed.queries(), feed.partition() * ONE_KEY_IN, feed.partitions() * ONE_KEY_IN);
    for (int node : nodes) {
      NodeListener listener = answers -> count(node, answers);
      inquiries.add(peers.ask(node, part.toBatch(new int[] {node}, first), listener));
    }
  }

  private void count(int node, Answers answers) {
    for (int at = 0; at < answers.matches().size(); at++) {
      // The feed of a state begins with all its keys, which says nothing of its rate.
      long epoch = answers.matches().epoch(at);
      rows += epoch > first && epoch <= last ? 1 : 0;
    }
    answered.set(node, answers.coverage().through() >= last);
  }

  /** It does not wait long for nodes that are late. */
  boolean isReady(long newest) {
    return answered.cardinality() == inquiries.size() || newest > last + EPOCHS;
  }

  /** Ends it, and returns how many rows a node would feed in an epoch. */
  double finish() {
    inquiries.forEach(Peers.Inquiry::cancel);
    return (double) (rows * ONE_KEY_IN)
        / (double) (last - first)
        / Math.max(1, answered.cardinality());
  }
}
