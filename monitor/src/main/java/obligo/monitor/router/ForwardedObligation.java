package obligo.monitor.router;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.Selector;
import org.jspecify.annotations.Nullable;

/** The copy of an obligation that a router has passed on to one node. */
final class ForwardedObligation extends OutgoingObligation {
  private static final long[] NO_ROW = {};

  final NodeLink link;
  private final RoutedObligation original;
  @Nullable ForwardedObligation sibling;

  private boolean countedAsDeferred;
  private boolean hasMatched;

  /** Whether some matches of its past have gone on, and no watermark says which. */
  private boolean hasSlices;

  ForwardedObligation(RoutedObligation original, NodeLink link, long from) {
    super(
        original.asked.template(),
        original.asked.anchor(),
        original.asked.span(),
        from,
        link.alone());
    this.original = original;
    this.link = link;
    setKey(original.asked.keyHigh(), original.asked.keyLow());
    setBindings(original.asked.bindings());
    original.add(this);
  }

  /**
   * Holds back any watermark that would cover the original for the first time. One that is due
   * before its own epoch is due already, however long ago its node last had reason to say so.
   */
  void holdCoverage() {
    link.hold(
        original.tick > link.publishedTick() ? original.tick : WatermarkHold.NO_TICK,
        due() < anchor() ? -FOREVER : due(),
        FOREVER);
  }

  /** Holds the node's watermark where it is: up to there, the original has had all its matches. */
  void holdEpoch() {
    link.hold(WatermarkHold.NO_TICK, due(), Math.max(link.watermark(), due() - 1));
  }

  /** Keeps the original deferred until the node has answered, since a watermark covers it. */
  void deferUntilAnswered() {
    countedAsDeferred = true;
    original.countDeferred(1);
    link.awaitRepeated(this);
  }

  /** Has the original asked again if it is about other nodes too, and says whether it is. */
  boolean giveBackIfOfGroup() {
    boolean isOfGroup = original.asked.nodes().size() > 1;
    if (isOfGroup) {
      original.askAgain();
    }
    return isOfGroup;
  }

  /**
   * A deferral ends silently if the node answers the repeated obligation at once. True once it is
   * known.
   */
  boolean settleDeferral(long covered) {
    boolean isAnswered = isOver() || message() <= covered;
    if (isAnswered) {
      syncDeferred();
    }
    return isAnswered;
  }

  @Override
  protected void onMatches(Matches matches) {
    hasMatched = true;
    hasSlices |= isDeferred();
    // The message's age is that of its most urgent answer, which need not be this one.
    long originMs = link.policy().originMs();
    link.policy().setOrigin(Math.max(originMs, original.originMs));
    original.asked.addMatches(matches);
    original.relieveRoom();
    link.policy().setOrigin(originMs);
  }

  @Override
  public boolean hasRoomBehind(long bytesOfOthers) {
    return !original.asked.isRoomOverflowedBy(bytesOfOthers);
  }

  @Override
  public void onMatchesDropped() {
    original.askAgain();
  }

  @Override
  protected void onStatus(Status status) {
    hasSlices &= isDeferred();
    if (status == Status.READY && link.isCatchingUp()) {
      link.awaitRepeated(this); // The published watermark does not yet hold for it.
    } else {
      syncDeferred();
    }
    if (status == Status.FINISHED) {
      original.oneFinished();
    } else if (status.isTruth() || status == Status.TOO_LARGE) {
      original.asked.setStatus(status);
    }
  }

  /**
   * The node's watermark may have passed a match that is yet to come, so only what was said stands.
   */
  @Override
  public void onRepeated() {
    holdCoverage();
    link.hold(WatermarkHold.NO_TICK, due(), Math.max(link.publishedEpoch(), due() - 1));
    if (countedAsDeferred) {
      link.awaitRepeated(this);
    }
  }

  /** Its matches have gone on to the owner, so it must resume exactly where they stopped. */
  @Override
  protected long resumePoint() {
    long watermark = requireNonNull(source()).watermarks().at(link.node(), message());
    return isDeferred() || isFormula() ? from() : Math.min(last(), watermark) + 1;
  }

  @Override
  public void onLost() {
    if (hasSlices) {
      original.askAgain();
      return;
    }
    // The node will not mention a state that has the default value, so the owner is told that now.
    for (int slot = 0; hasMatched && slot < template().selectors(); slot++) {
      Selector selector = template().selector(slot);
      if (selector.index().ofState() && first(selector) <= last(selector)) {
        original.asked.addMatch(first(selector), link.node(), slot, Matches.DEFAULT, NO_ROW, 0);
      }
    }
    link.asker().ask(this);
    onRepeated();
  }

  private void syncDeferred() {
    if (isDeferred() != countedAsDeferred) {
      countedAsDeferred = isDeferred();
      original.countDeferred(countedAsDeferred ? 1 : -1);
    }
  }
}
