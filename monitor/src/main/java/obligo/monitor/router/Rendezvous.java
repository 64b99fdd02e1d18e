package obligo.monitor.router;

import static obligo.model.Epochs.plus;

import it.unimi.dsi.fastutil.ints.Int2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectSortedMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import obligo.model.Epochs;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.Subscription;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Selector;

/**
 * Where one partition of the keys of one index meet. The members feed it short fingerprints of
 * their keys, and it passes an obligation on only to those whose fingerprints fit, now or later. A
 * false fit costs a needless ask and nothing else, since the member's own answer is what counts.
 */
final class Rendezvous {
  /** The feed of one member. */
  private final class Member implements Subscription {
    private final NodeLink link;

    /** Its keys are all here from this epoch on. */
    private long first;

    /** The epoch after the last one that it has fed. */
    private long next;

    /** Whether it has fed anything since its session began. */
    private boolean isEstablished;

    Member(NodeLink link, long first) {
      this.link = link;
      this.first = first;
      this.next = first;
    }

    @Override
    public Feed.Terms terms() {
      return new Feed.Terms(
          terms.version(), terms.index(), terms.partition(), terms.partitions(), next);
    }

    @Override
    public int bits() {
      return bits;
    }

    @Override
    public void accept(Feed.Keys keys, int length, long watermark) {
      if (isClosed) {
        return;
      }
      if (keys.restartsAt() != Feed.Keys.CONTINUES) {
        restartAt(keys.restartsAt());
      }
      boolean ofState = terms.index().ofState();
      for (int i = 0; i < keys.digests().size(); i++) {
        long digest = keys.digests().getLong(i) & -1L << (Long.SIZE - length);
        long epoch = ofState ? -1 : keys.epochs().getLong(i);
        fed.add(link.node(), digest, length, epoch);
        waitingByKey.forEachMatch(
            digest,
            length,
            place -> {
              RoutedObligation routed = waiting.get((int) place);
              IncomingObligation asked = routed.asked;
              if (ofState
                  ? asked.last() >= next
                  : epoch >= asked.from()
                      && Math.max(next, epoch - Feed.Keys.EPOCH_SLACK) <= asked.last()) {
                forward(routed);
              }
            });
      }
      long through = Math.min(watermark, Epochs.MAX);
      // A state's first keys are all that it has, and say nothing of how fast more will come.
      if (isEstablished || !ofState) {
        keysFed += keys.digests().size();
        epochsFed += Math.clamp(through + 1 - Math.max(next, first), 0, LONG_WAIT_EPOCHS);
      }
      next = Math.max(next, through + 1);
      isEstablished = true;
    }

    private void restartAt(long epoch) {
      fed.restart(link.node());
      if (epoch > next) {
        waiting.stream().filter(each -> each.asked.from() < epoch).forEach(this::forward);
      }
      first = Math.max(first, epoch);
      latestFirst = Math.max(latestFirst, first);
    }

    /** The obligation has waited here, so the router may already have said that it has no match. */
    private void forward(RoutedObligation routed) {
      if (routed.mayGoTo(link.node())) {
        ForwardedObligation forward = link.forward(routed, resumePoint(routed));
        forward.holdEpoch();
        // A feed that began while its node was catching up is behind the node's old watermark.
        if (!isEstablished || isClosed || next <= link.watermark()) {
          forward.holdCoverage();
        }
      }
    }

    /** An obligation that has waited for long asks only about what the feed has not ruled out. */
    private long resumePoint(RoutedObligation routed) {
      boolean isOld = routed.asked.from() < next - LONG_WAIT_EPOCHS;
      return isOld && routed.tick <= link.publishedTick()
          ? Math.min(next, link.watermark() + 1)
          : 0;
    }
  }

  private static final long LONG_WAIT_EPOCHS = 256;

  private final Feed.Terms terms;
  private final IntFunction<NodeLink> links;
  private final FedKeys fed;
  private final Int2ObjectSortedMap<Member> members = new Int2ObjectRBTreeMap<>();
  private final Set<NodeSet> groups = new HashSet<>();
  private List<RoutedObligation> waiting = new ArrayList<>();
  private FingerprintTable waitingByKey = new FingerprintTable();
  private int sweepAt;
  private int bits;
  private long firstHeld;

  /** No member's feed begins after this. */
  private long latestFirst;

  private long keysFed;

  /** Summed over the members. */
  private long epochsFed;

  private boolean isClosed;

  /** {@code terms} name the index, the partition and the first epoch to be fed. */
  Rendezvous(Feed.Terms terms, int bits, IntFunction<NodeLink> links) {
    this.terms = terms;
    this.bits = bits;
    this.links = links;
    this.fed = FedKeys.of(terms.index());
    this.firstHeld = terms.from();
    this.latestFirst = terms.from();
  }

  /** How many keys an epoch it has been fed since the last call, or -1 if that is not yet known. */
  double takeFeedRate() {
    if (epochsFed < members.size()) {
      return -1;
    }
    double rate = (double) keysFed * members.size() / epochsFed;
    keysFed = 0;
    epochsFed = 0;
    return rate;
  }

  /** Passes a new obligation on to the members that may have its key, and keeps it for the rest. */
  void admit(RoutedObligation routed, Selector selector, IntConsumer forward) {
    IncomingObligation asked = routed.asked;
    if (groups.add(asked.nodes())) {
      asked.nodes().stream()
          .filter(node -> !members.containsKey(node))
          .forEach(node -> join(node, routed.tick));
    }
    long from = asked.first(selector);
    if (from < Math.max(firstHeld, latestFirst)) {
      asked.nodes().stream()
          .filter(node -> from < Math.max(firstHeld, members.get(node).first))
          .forEach(forward);
    }
    fed.forEachNode(
        asked.keyHigh(), from, plus(asked.last(selector), Feed.Keys.EPOCH_SLACK), forward);
    if (waiting.size() >= sweepAt) {
      sweep();
    }
    waitingByKey.add(asked.keyHigh(), Integer.SIZE, waiting.size());
    waiting.add(routed);
  }

  void setBits(int length) {
    bits = length;
    members.values().forEach(member -> member.link.asker().subscribe(member));
  }

  int bits() {
    return bits;
  }

  void restarted(int node) {
    Member member = members.get(node);
    if (member != null) {
      member.isEstablished = false;
    }
  }

  void forgetBefore(long epoch) {
    firstHeld = Math.max(firstHeld, fed.forgetBefore(epoch));
  }

  /** Ends the feeds. What waited for them is asked of every member. */
  void close() {
    isClosed = true;
    for (RoutedObligation routed : waiting) {
      routed.asked.nodes().stream()
          .mapToObj(members::get)
          .filter(member -> routed.asked.last() >= member.next)
          .forEach(member -> member.forward(routed));
    }
    members.values().forEach(member -> member.link.unsubscribe(member));
  }

  private void join(int node, long tick) {
    var member = new Member(links.apply(node), firstHeld);
    members.put(node, member);
    member.link.subscribe(member, tick);
  }

  private void sweep() {
    List<RoutedObligation> open = new ArrayList<>();
    waitingByKey = new FingerprintTable();
    for (RoutedObligation each : waiting) {
      if (!each.asked.isOver()) {
        waitingByKey.add(each.asked.keyHigh(), Integer.SIZE, open.size());
        open.add(each);
      }
    }
    waiting = open;
    sweepAt = 2 * open.size() + 64;
  }
}
