package obligo.monitor.router;

import obligo.model.Epochs;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Subscription;

/**
 * One node's keys in a range of epochs that its live feed has left out. They come in slices, so the
 * node's watermark does not vouch for them. Until they have come, either the obligations that wait
 * for them are deferred, or this feed holds back what the router says of the node.
 */
final class PastFeed implements Subscription {
  /** The epoch of a state's key, which has none. */
  static final long ANY_EPOCH = -1;

  /** Takes what is fed. */
  interface Listener {
    void fed(NodeLink link, long digest, long epoch);

    /** The node cannot feed the epochs before this one, and must be asked about them. */
    void lacks(NodeLink link, long before);
  }

  private final NodeLink link;
  private final Feed.Terms terms;
  private final Listener listener;
  private final WatermarkHold hold = new WatermarkHold(0, WatermarkHold.NO_TICK);

  /** The epoch after the last one that it has fed. */
  private long next;

  private boolean holds;
  private boolean isOver;

  PastFeed(NodeLink link, Feed.Terms terms, Listener listener) {
    this.link = link;
    this.terms = terms;
    this.listener = listener;
    next = terms.from();
    link.subscribe(this, WatermarkHold.NO_TICK);
  }

  @Override
  public Feed.Terms terms() {
    return terms.startingAt(next);
  }

  /** Each fit costs a copy of an obligation, and many more wait than at a live feed. */
  @Override
  public int bits() {
    return Feed.LONGEST_FINGERPRINT;
  }

  @Override
  public void accept(Feed.Keys keys, int length, long watermark) {
    if (isOver) {
      return;
    }
    if (keys.restartsAt() > next) {
      listener.lacks(link, keys.restartsAt());
    }
    for (int i = 0; i < keys.digests().size(); i++) {
      long epoch = terms.index().ofState() ? ANY_EPOCH : keys.epochs().getLong(i);
      listener.fed(link, keys.digests().getLong(i), epoch);
    }
    next = Math.max(next, Math.min(keys.through(), watermark) + 1);
    if (next >= terms.until()) {
      close();
    } else if (next > Math.max(watermark, link.watermark())) {
      // The node's own epochs end here, and the rest may be long in coming.
      hold(WatermarkHold.NO_TICK);
    } else if (holds) {
      hold(hold.tick);
    }
  }

  NodeLink link() {
    return link;
  }

  long next() {
    return next;
  }

  boolean isOver() {
    return isOver;
  }

  /** Whether obligations that wait for it must be deferred. */
  boolean defers() {
    return !isOver && !holds;
  }

  /** Lets no watermark of its node cover a further message, until it has caught up with them. */
  void holdCoverage() {
    hold(link.publishedTick() + 1);
  }

  void close() {
    if (!isOver) {
      isOver = true;
      link.release(hold);
      link.unsubscribe(this);
    }
  }

  private void hold(long tick) {
    hold.tick = tick;
    hold.due = -Epochs.FOREVER;
    hold.cap = Math.max(next - 1, link.publishedEpoch());
    holds = true;
    link.holdUntilReleased(hold);
  }
}
