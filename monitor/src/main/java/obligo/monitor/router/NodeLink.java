package obligo.monitor.router;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import obligo.model.Epochs;
import obligo.monitor.obligation.Matches;
import obligo.monitor.obligation.OutgoingObligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.obligation.Subscription;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Template;
import obligo.monitor.protocol.Asker;
import obligo.monitor.time.FlushPolicy;
import org.jspecify.annotations.Nullable;

/**
 * A router's dealings with one node, and how much it may claim of that node. Its claims count
 * <b>ticks</b>, the messages that the router has had from all its askers together.
 */
final class NodeLink {
  /**
   * Is answered once the node has read it, and has reached the highest watermark that it has sent.
   */
  private final class WatermarkRequest extends OutgoingObligation {
    WatermarkRequest() {
      super(Template.WATERMARK, Math.clamp(watermark, 0, Epochs.MAX + 1), 0, 0, alone);
    }

    @Override
    protected void onMatches(Matches matches) {}

    @Override
    protected void onStatus(Status status) {}

    @Override
    public void onLost() {
      asker.ask(this);
    }
  }

  /** A node that owes so many is away. One stricter hold then stands for all further ones. */
  private static final int MOST_HOLDS = 2_048;

  private final int node;
  private final NodeSet alone;
  private final Asker asker;
  private final FlushPolicy policy;
  private final List<WatermarkHold> holds = new ArrayList<>();

  /** Holds that no message ends. */
  private final Set<WatermarkHold> standingHolds = new LinkedHashSet<>();

  /** Forwards that were deferred, and have been asked again. */
  private final List<ForwardedObligation> repeated = new ArrayList<>();

  /**
   * A node that has restarted may be behind what was said of it before. Until it has answered this,
   * nothing more is said of it, so that watermarks never go back.
   */
  private @Nullable WatermarkRequest catchingUp;

  private @Nullable WatermarkRequest reminder;
  private @Nullable WatermarkRequest hurried;
  private @Nullable WatermarkHold oldestAtReview;
  private final Set<Subscription> feeds = new LinkedHashSet<>();
  private final Fetches fetches;
  private final Silence silence = new Silence();
  private int feedsBegun;
  private long watermark = -1;
  private long watermarkOriginMs;

  /** No forward that the node has acknowledged, and that is still open, is due before this. */
  private long earliestDue = Long.MAX_VALUE;

  private boolean earliestDueMayRise;
  private long publishedTick;

  /** The highest watermark that has been published and that the node had really reached. */
  private long publishedEpoch = -1;

  NodeLink(
      int node,
      NodeSet alone,
      Asker asker,
      FlushPolicy policy,
      KnownDigests known,
      CandidateRoom candidates,
      boolean alwaysGuesses) {
    this.policy = policy;
    fetches = new Fetches(this, known, candidates, alwaysGuesses);
    this.node = node;
    this.alone = alone;
    this.asker = asker;
  }

  int node() {
    return node;
  }

  NodeSet alone() {
    return alone;
  }

  Asker asker() {
    return asker;
  }

  FlushPolicy policy() {
    return policy;
  }

  Fetches fetches() {
    return fetches;
  }

  boolean hasFeeds() {
    return !feeds.isEmpty();
  }

  /** A number for a new feed. */
  int nextFeed() {
    return feedsBegun++;
  }

  /** The highest that the node has sent, before the message that is being read. */
  long watermark() {
    return watermark;
  }

  long publishedEpoch() {
    return publishedEpoch;
  }

  long publishedTick() {
    return publishedTick;
  }

  /** Passes an obligation on. The caller says what that holds back. */
  ForwardedObligation forward(RoutedObligation routed, long from) {
    var forward = new ForwardedObligation(routed, this, Math.max(from, routed.asked.from()));
    asker.ask(forward);
    return forward;
  }

  /**
   * Passes on all of an obligation that may have come long ago, unless the node has it already.
   * Watermarks must not yet have counted for the matches that this finds.
   */
  void forwardLate(RoutedObligation routed) {
    if (!routed.mayGoTo(node)) {
      return;
    }
    if (routed.asked.keyBits() < Digests.KEY_BITS) {
      routed.askAgain();
      return;
    }
    ForwardedObligation forward = forward(routed, 0);
    forward.holdCoverage();
    if (routed.tick <= publishedTick) {
      forward.holdEpoch();
      forward.deferUntilAnswered();
    }
  }

  void holdUntilReleased(WatermarkHold hold) {
    standingHolds.add(hold);
  }

  void release(WatermarkHold hold) {
    standingHolds.remove(hold);
  }

  boolean hasStandingHolds() {
    return !standingHolds.isEmpty();
  }

  Silence silence() {
    return silence;
  }

  /**
   * Holds back watermarks until the node has answered for all that is queued for it. See {@link
   * WatermarkHold}.
   */
  void hold(long tick, long due, long cap) {
    WatermarkHold last = holds.isEmpty() ? null : holds.getLast();
    boolean areMany = holds.size() >= MOST_HOLDS;
    if (last == null
        || (last.message != asker.nextMessage() && !(areMany && last.ticket > 0))
        || (last.tick != tick && !areMany)) {
      last = new WatermarkHold(asker.nextMessage(), tick);
      holds.add(last);
    }
    awaitAllThatIsQueued(last);
    last.add(tick, due, cap);
    last.originMs = Math.min(last.originMs, policy.originMs());
  }

  /** If a cancelled forward is left out of its message, the node may see no reason to answer. */
  void cancel(ForwardedObligation forward) {
    forward.cancel();
    if (forward.message() >= asker.nextMessage()) {
      for (int i = holds.size() - 1; i >= 0 && holds.get(i).message >= asker.nextMessage(); i--) {
        holds.get(i).originMs = Long.MAX_VALUE;
      }
    }
  }

  /** Whether the node has restarted, and may be behind what was published of it. */
  boolean isCatchingUp() {
    return catchingUp != null;
  }

  void awaitRepeated(ForwardedObligation forward) {
    repeated.add(forward);
  }

  void subscribe(Subscription feed, long tick) {
    if (feeds.add(feed)) {
      hold(tick, -FOREVER, FOREVER);
    }
    asker.subscriber().subscribe(feed);
  }

  void unsubscribe(Subscription feed) {
    feeds.remove(feed);
    asker.subscriber().unsubscribe(feed);
  }

  /** The node's message has been read. */
  void advance() {
    Watermarks told = asker.watermarks();
    silence.end();
    catchingUp = catchingUp == null || catchingUp.finishIfAnswered() ? null : catchingUp;
    for (WatermarkHold each : holds) {
      earliestDue = isAnswered(each) ? Math.min(earliestDue, each.due) : earliestDue;
    }
    holds.removeIf(this::isAnswered);
    if (catchingUp == null) {
      repeated.removeIf(each -> each.settleDeferral(told.messages()));
    }
    earliestDueMayRise = true;
    if (told.epoch() > watermark) {
      watermark = told.epoch();
      watermarkOriginMs = asker.epochEndMs();
    }
  }

  /** The session has started afresh, and the open forwards have been asked again. */
  void restarted() {
    holds.forEach(this::awaitAllThatIsQueued);
    fetches.restarted();
    feeds.forEach(asker.subscriber()::subscribe);
    if (watermark >= 0 && catchingUp == null) {
      catchingUp = new WatermarkRequest();
      asker.ask(catchingUp);
    }
  }

  /**
   * Allows for forwards that have been cancelled. The node may no longer owe a watermark, and it
   * has no reason to answer a message from which they were left out, though a hold waits for that.
   */
  void review() {
    fetches.review(RendezvousPlanner.WINDOW_EPOCHS);
    silence.review();
    earliestDueMayRise = true;
    WatermarkHold oldest = holds.isEmpty() ? null : holds.getFirst();
    if (oldest != null && oldest.equals(oldestAtReview)) {
      if (reminder == null || reminder.finishIfAnswered()) {
        reminder = new WatermarkRequest();
        asker.ask(reminder);
      } else if (silence.isLong()) {
        stopDeferring();
      }
    }
    oldestAtReview = oldest;
  }

  /**
   * A deferral keeps back what the rest of a group says, so none may wait for a node that is gone.
   * Those obligations come again in later messages, which its watermark is held from covering.
   */
  private void stopDeferring() {
    if (repeated.removeIf(ForwardedObligation::giveBackIfOfGroup)) {
      silence.noteGivenUp();
      hold(publishedTick + 1, -FOREVER, FOREVER);
    }
  }

  /**
   * The highest epoch that may be published for the node. It can be beyond the node's own
   * watermark, since a watermark says nothing about obligations that are not yet due.
   *
   * @param enough an epoch beyond which the answer does not matter
   */
  long highestEpoch(long enough) {
    long highest = watermark;
    if (feeds.isEmpty() && catchingUp == null && watermark < FOREVER) {
      if (earliestDueMayRise && earliestDue <= enough && watermark < enough) {
        earliestDue = asker.earliestDue(watermark + 1);
        earliestDueMayRise = false;
      }
      highest = Math.clamp(earliestDue - 1, watermark, FOREVER);
    }
    for (WatermarkHold each : allHolds()) {
      highest = Math.min(highest, each.cap);
      if (each.tick <= publishedTick) {
        highest = Math.min(highest, Math.max(publishedEpoch, each.due - 1));
      }
    }
    return catchingUp == null ? highest : Math.min(highest, publishedEpoch);
  }

  /** The epoch that must be published by now, if verdicts that wait for it are to be on time. */
  long requiredEpoch(long highest, long dueByMs, int epochMs) {
    long notYetDue =
        watermark == FOREVER ? 0 : Math.max(0, Math.ceilDiv(watermarkOriginMs - dueByMs, epochMs));
    return Math.min(highest, Math.max(publishedEpoch, watermark - notYetDue));
  }

  /**
   * Asks the node to answer at once, if what must be published by now is held back for fresher
   * news. A watermark covers ticks in their order, so an old obligation can wait behind a new one
   * that the node has no reason to hurry. That is no use while obligations wait for credit.
   */
  void hurryIfHeldBack(long requiredTick, long dueByMs) {
    long epoch = requiredEpoch(watermark, dueByMs, policy.epochMs());
    if ((publishedTick >= requiredTick && publishedEpoch >= epoch)
        || asker.ticket() > 0
        || (hurried != null && !hurried.finishIfAnswered())) {
      return;
    }
    for (WatermarkHold each : holds.reversed()) {
      if (each.originMs <= dueByMs) {
        return; // Its answer is due already, and will end the holds before it too.
      }
      boolean holdsBack =
          each.tick <= publishedTick
              ? each.due <= epoch
              : each.tick <= requiredTick && each.due <= watermark;
      if (holdsBack || each.cap < epoch) {
        hurried = new WatermarkRequest();
        asker.ask(hurried);
        return;
      }
    }
  }

  /** When more of its watermark will be required, as an origin, or {@code Long.MAX_VALUE}. */
  long nextRequirementMs(long dueByMs, int epochMs) {
    long notYetDue = Math.ceilDiv(watermarkOriginMs - dueByMs, epochMs);
    return notYetDue <= 0 ? Long.MAX_VALUE : watermarkOriginMs - (notYetDue - 1) * epochMs;
  }

  /** The last tick that a watermark of this epoch may cover. */
  long highestTick(long epoch, long now) {
    long highest = catchingUp == null ? now : publishedTick;
    for (WatermarkHold each : allHolds()) {
      // Each hold that is covered keeps a close untold, and new ones may come for ever.
      boolean wouldHideTheClose = watermark == FOREVER && each.tick > publishedTick;
      highest = each.due <= epoch || wouldHideTheClose ? Math.min(highest, each.tick - 1) : highest;
    }
    return Math.max(highest, publishedTick);
  }

  void published(long epoch, long tick) {
    publishedEpoch = Math.max(publishedEpoch, Math.min(epoch, watermark));
    publishedTick = tick;
  }

  private void awaitAllThatIsQueued(WatermarkHold hold) {
    hold.message = asker.nextMessage();
    hold.ticket = asker.ticket();
  }

  private boolean isAnswered(WatermarkHold hold) {
    return asker.hasAnsweredFor(hold.message, hold.ticket);
  }

  private List<WatermarkHold> allHolds() {
    List<WatermarkHold> all = new ArrayList<>(holds);
    all.addAll(standingHolds);
    fetches.forEachHold(all::add);
    return all;
  }
}
