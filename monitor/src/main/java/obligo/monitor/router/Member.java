package obligo.monitor.router;

import obligo.model.Epochs;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Subscription;

/** One node's feed to one rendezvous. */
final class Member implements Subscription {
  private static final long LONG_WAIT_EPOCHS = 256;

  private final Rendezvous rendezvous;
  private final NodeLink link;
  private int bits;

  /** Tells it from its node's other feeds. */
  final int order;

  /** Its keys are all here from this epoch on. */
  private long first;

  /** The epoch after the last one that it has fed. */
  private long next;

  /** Whether it has fed anything since its session began. */
  private boolean isEstablished;

  // These number its keys across all sessions. The node counts from the start of this one.
  private long keysFed;
  private long firstOfSession;
  private long firstFetchable;

  Member(Rendezvous rendezvous, NodeLink link, int order, long first, int bits) {
    this.bits = bits;
    this.rendezvous = rendezvous;
    this.link = link;
    this.order = order;
    this.first = first;
    this.next = first;
  }

  @Override
  public Feed.Terms terms() {
    return rendezvous.terms().startingAt(next);
  }

  @Override
  public int bits() {
    return bits;
  }

  @Override
  public void accept(Feed.Keys keys, int length, long watermark) {
    if (rendezvous.isClosed()) {
      return;
    }
    if (keys.restartsAt() != Feed.Keys.CONTINUES) {
      rendezvous.restartFeed(this, keys.restartsAt());
      first = Math.max(first, keys.restartsAt());
    }
    if (rendezvous.terms().index().ofState()) {
      keys.digests().forEach(digest -> rendezvous.addStateKey(this, digest, length));
    } else {
      keysFed += keys.digests().size();
      rendezvous.addEvents(this, keys, length, keysFed - keys.digests().size());
    }
    long through = Math.min(watermark, Epochs.MAX);
    // A state's first keys are all that it has, and say nothing of how fast more will come.
    if (isEstablished || !rendezvous.terms().index().ofState()) {
      rendezvous.countFed(
          keys.digests().size(),
          Math.clamp(through + 1 - Math.max(next, first), 0, LONG_WAIT_EPOCHS));
    }
    next = Math.max(next, through + 1);
    isEstablished = true;
  }

  void wantBits(double wanted) {
    int length = (int) Math.min(Feed.LONGEST_FINGERPRINT, Math.round(wanted));
    if (Math.abs(wanted - bits) >= 1 && length != bits) {
      bits = length;
      link.asker().subscriber().subscribe(this);
    }
  }

  int node() {
    return link.node();
  }

  NodeLink link() {
    return link;
  }

  long first() {
    return first;
  }

  long next() {
    return next;
  }

  /** The number that the node knows an event by. It is negative for one of an earlier session. */
  long numberOf(FedEvent event) {
    return event.number(keysFed) - firstOfSession;
  }

  boolean canFetch(long number) {
    return number >= firstFetchable && !rendezvous.isClosed();
  }

  void cannotFetchThrough(long number) {
    firstFetchable = Math.max(firstFetchable, number + 1);
  }

  void countFetchedKey() {
    rendezvous.countFetchedKey();
  }

  void restarted() {
    isEstablished = false;
    firstOfSession = keysFed;
    firstFetchable = 0;
  }

  /**
   * Asks the node about an obligation that has waited, and that may have been said to have no
   * match.
   */
  void forwardWaiting(RoutedObligation routed) {
    ForwardedObligation forward = link.forward(routed, resumePoint(routed));
    forward.holdEpoch();
    // A feed that began while its node was catching up is behind the node's old watermark.
    if (!isEstablished || next <= link.watermark()) {
      forward.holdCoverage();
    }
  }

  /** An obligation that has waited for long asks only about what the feed has not ruled out. */
  private long resumePoint(RoutedObligation routed) {
    boolean isOld = routed.asked.from() < next - LONG_WAIT_EPOCHS;
    return isOld && routed.tick <= link.publishedTick() ? Math.min(next, link.watermark() + 1) : 0;
  }
}
