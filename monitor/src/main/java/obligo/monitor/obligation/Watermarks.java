package obligo.monitor.obligation;

import static obligo.model.Epochs.FOREVER;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import obligo.monitor.plan.NodeSet;
import org.jspecify.annotations.Nullable;

/**
 * What makes silence a proof. For each node there is an epoch and a count of messages, which say:
 * every obligation in the first so many messages that is due by that epoch has had all of this
 * node's matches up to that epoch.
 *
 * <p>Nodes keep in step, so one pair serves for nearly all of them, and only the others are listed.
 * That is why a router can speak for hundreds of nodes in a few bits.
 */
public final class Watermarks {
  /** The distinct pairs of a set of nodes, each with how many of them have it. They are few. */
  public static final class Spread {
    private static final int WORDS = 3;

    /** For each pair its epoch, its count of messages, and its number of nodes. */
    private long[] words = new long[4 * WORDS];

    private int size;
    private long lowest = FOREVER;
    private long highest = -1;
    private long leastMessages = Long.MAX_VALUE;

    public int size() {
      return size;
    }

    /** The watermark that a pair gives the obligations of one message. */
    public long at(int pair, long message) {
      return message <= words[WORDS * pair + 1] ? words[WORDS * pair] : UNCOVERED;
    }

    public int nodes(int pair) {
      return (int) words[WORDS * pair + 2];
    }

    private void add(long epoch, long messages, int nodes) {
      int at = 0;
      while (at < WORDS * size && (words[at] != epoch || words[at + 1] != messages)) {
        at += WORDS;
      }
      if (at == WORDS * size) {
        words = at < words.length ? words : Arrays.copyOf(words, 2 * at);
        words[at] = epoch;
        words[at + 1] = messages;
        size++;
        lowest = Math.min(lowest, epoch);
        highest = Math.max(highest, epoch);
        leastMessages = Math.min(leastMessages, messages);
      }
      words[at + 2] += nodes;
    }
  }

  /** In place of an epoch, for an obligation that was sent too late to be covered. */
  public static final long UNCOVERED = -FOREVER;

  private static final int[] NO_NODES = {};
  private static final long[] NO_VALUES = {};

  public static final Watermarks NONE = of(-1, 0);

  private final long epoch;
  private final long messages;
  private final int[] nodes;
  private final long[] epochs;
  private final long[] counts;

  /** Each group's is asked for by thousands of obligations, and worked out once. */
  private @Nullable Map<NodeSet, Spread> spreads;

  /**
   * Made when first needed: for each 32 nodes, how many exceptions come before, and a bit for each.
   */
  private long[] places = NO_VALUES;

  /** Takes the exceptions in ascending order, each with its pair in the two other arrays. */
  public Watermarks(long epoch, long messages, int[] nodes, long[] epochs, long[] counts) {
    this.epoch = epoch;
    this.messages = messages;
    this.nodes = nodes;
    this.epochs = epochs;
    this.counts = counts;
  }

  /** The epoch of the common pair. */
  public long epoch() {
    return epoch;
  }

  public long messages() {
    return messages;
  }

  /** The exceptions. */
  public int[] nodes() {
    return nodes;
  }

  public long[] epochs() {
    return epochs;
  }

  public long[] counts() {
    return counts;
  }

  /** The same pair for every node. */
  public static Watermarks of(long epoch, long messages) {
    return new Watermarks(epoch, messages, NO_NODES, NO_VALUES, NO_VALUES);
  }

  /** The epoch of the slowest node. */
  public long lowest() {
    return Arrays.stream(epochs).reduce(epoch, Math::min);
  }

  public long epochOf(int node) {
    int at = placeOf(node);
    return at < 0 ? epoch : epochs[at];
  }

  public long messagesOf(int node) {
    int at = placeOf(node);
    return at < 0 ? messages : counts[at];
  }

  /** A node's watermark for the obligations of one message, counted from 1. */
  public long at(int node, long message) {
    return pair(placeOf(node), message);
  }

  public long lowest(NodeSet among, long message) {
    if (nodes.length == 0) {
      return pair(-1, message);
    } else if (among.size() == 1) {
      return at(among.get(0), message);
    }
    Spread spread = spreadOf(among);
    return message <= spread.leastMessages ? spread.lowest : UNCOVERED;
  }

  public long highest(NodeSet among) {
    return nodes.length == 0 || among.size() == 1 ? epochOf(among.get(0)) : spreadOf(among).highest;
  }

  /** The highest epoch of any node. */
  public long highest() {
    long highest = epoch;
    for (long each : epochs) {
      highest = Math.max(highest, each);
    }
    return highest;
  }

  /** Whether the two have the same exceptions, with the same pairs. */
  public boolean hasExceptionsOf(Watermarks other) {
    return Arrays.equals(nodes, other.nodes)
        && Arrays.equals(epochs, other.epochs)
        && Arrays.equals(counts, other.counts);
  }

  public boolean saysTheSameAs(Watermarks other) {
    return epoch == other.epoch && messages == other.messages && hasExceptionsOf(other);
  }

  public Spread spreadOf(NodeSet among) {
    spreads = spreads == null ? new HashMap<>() : spreads;
    Spread known = spreads.get(among);
    if (known == null) {
      known = new Spread();
      int inStep = among.size();
      for (int at = 0; at < nodes.length; at++) {
        if (among.contains(nodes[at])) {
          known.add(epochs[at], counts[at], 1);
          inStep--;
        }
      }
      if (inStep > 0) {
        known.add(epoch, messages, inStep);
      }
      spreads.put(among, known);
    }
    return known;
  }

  /** Where a node is among the exceptions, or -1. */
  private int placeOf(int node) {
    if (places.length == 0 && nodes.length > 0) {
      places = new long[nodes[nodes.length - 1] / Integer.SIZE + 1];
      for (int at = nodes.length - 1; at >= 0; at--) {
        int word = nodes[at] / Integer.SIZE;
        places[word] =
            (long) at << Integer.SIZE | Integer.toUnsignedLong((int) places[word] | 1 << nodes[at]);
      }
    }
    long word = node >>> 5 < places.length ? places[node >>> 5] : 0;
    int bit = 1 << node;
    return ((int) word & bit) == 0
        ? -1
        : (int) (word >>> Integer.SIZE) + Integer.bitCount((int) word & (bit - 1));
  }

  private long pair(int at, long message) {
    if (at < 0) {
      return message <= messages ? epoch : UNCOVERED;
    }
    return message <= counts[at] ? epochs[at] : UNCOVERED;
  }
}
