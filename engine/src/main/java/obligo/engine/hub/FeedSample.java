package obligo.engine.hub;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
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
  private final Feed feed;

  /** By the sum of a node and the first half of a key. */
  private final Long2IntOpenHashMap rows = new Long2IntOpenHashMap();

  /** Asks these nodes about the epochs through {@code newest}. */
  FeedSample(Peers peers, Feed feed, int[] nodes, long newest) {
    this.feed = feed;
    first = Math.max(0, newest - EPOCHS);
    last = Math.max(first + 1, newest);
    var part =
        new Feed(
            feed.queries(),
            feed.partition() * ONE_KEY_IN,
            feed.partitions() * ONE_KEY_IN,
            feed.namesBusyKeys(),
            Feed.NO_FILTER);
    for (int node : nodes) {
      NodeListener listener = answers -> count(node, answers);
      inquiries.add(peers.ask(node, part.toBatch(new int[] {node}, first), listener));
    }
  }

  private void count(int node, Answers answers) {
    for (int at = 0; at < answers.matches().size(); at++) {
      // The feed of a state begins with all its keys, which says nothing of its rate.
      long epoch = answers.matches().epoch(at);
      long key = node + answers.matches().keyHigh(at);
      if (feed.namesBusyKeys() && answers.matches().value(at) == Feed.BUSY) {
        rows.remove(key); // It would cost no more.
      } else if (epoch > first && epoch <= last) {
        rows.addTo(key, 1);
      }
    }
    answered.set(node, answers.coverage().through() >= last);
  }

  Feed feed() {
    return feed;
  }

  /** It does not wait long for a few nodes that are late. Their silence says nothing of a rate. */
  boolean isReady(long newest) {
    int heard = answered.cardinality();
    return heard == inquiries.size() || (newest > last + EPOCHS && 2 * heard >= inquiries.size());
  }

  /** Ends it, and returns how many rows a node would feed in an epoch. */
  double finish() {
    inquiries.forEach(Peers.Inquiry::cancel);
    return (double) (rows.values().intStream().asLongStream().sum() * ONE_KEY_IN)
        / (double) (last - first)
        / Math.max(1, answered.cardinality());
  }
}
