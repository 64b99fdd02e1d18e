package obligo.monitor.router;

import obligo.model.Epochs;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Subscription;
import obligo.monitor.plan.Digests;

/** One node's feed to one rendezvous. */
final class Member implements Subscription {
  private static final long MOST_EPOCHS_COUNTED = 256;

  private final Rendezvous rendezvous;
  private final NodeLink link;
  private int bits;

  /** Tells it from its node's other feeds. */
  final int order;

  /** Its keys are all here from this epoch on. */
  private long first;

  /** The epoch after the last one that it has fed. */
  private long next;

  /** Whether the feed of a state has sent its first keys since its session began. */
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
          Math.clamp(through + 1 - Math.max(next, first), 0, MOST_EPOCHS_COUNTED));
    }
    next = Math.max(next, through + 1);
    isEstablished |= keys.restartsAt() != Feed.Keys.CONTINUES;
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

  /** Asks the node about an obligation that has waited, since one of its feeds has had a fit. */
  void forwardWaiting(RoutedObligation routed) {
    // Once its past has been ruled out, the node need not search its journal for that again.
    boolean isSearching = routed.isSearched && (routed.isDeferred() || link.hasStandingHolds());
    if (isSearching || routed.asked.keyBits() < Digests.KEY_BITS) {
      link.forwardLate(routed);
    } else if (routed.tick > link.publishedTick()) {
      // Another of its feeds may have yet to begin, so nothing is ruled out.
      link.forward(routed, 0).holdCoverage();
    } else {
      // All its feeds have begun, and what they have ruled out may have been published.
      link.forward(routed, link.watermark() + 1).holdEpoch();
    }
  }
}
