package obligo.monitor.router;

import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.plan.NodeSet;
import obligo.monitor.plan.Selector;
import org.jspecify.annotations.Nullable;

/**
 * One pass of a rendezvous's members through a range of their past. Their keys are joined with the
 * waiting obligations as they come, and an obligation is forwarded only to a member that fits.
 * While there is room the keys are kept, so that later obligations can join the pass too.
 */
final class PastPass implements PastFeed.Listener {
  private static final int IDLE_REVIEWS = 5;

  private final Feed.Terms terms;
  private final CatchUpRoom room;
  private final Int2ObjectMap<PastFeed> feeds = new Int2ObjectLinkedOpenHashMap<>();
  private final IntArrayList found = new IntArrayList();
  private List<RoutedObligation> deferred = new ArrayList<>();
  private WaitingObligations waiting = new WaitingObligations();

  /** An entry's tag is its node, and its word its epoch. */
  private @Nullable FingerprintTable kept = new FingerprintTable(1, 0);

  // The members that could not feed some of the epochs before lackedBefore.
  private final BitSet lackingNodes = new BitSet();
  private @Nullable NodeSet lacking;
  private long lackedBefore;

  /** A silent member's watermark may have covered the obligations up to this tick. */
  private long coveredTick = -1;

  private boolean defers = true;
  private boolean isOver;
  private int idleReviews;

  PastPass(Feed.Terms terms, List<NodeLink> members, CatchUpRoom room) {
    this.terms = terms;
    this.room = room;
    members.forEach(link -> feeds.put(link.node(), new PastFeed(link, terms, this)));
    goOnWithoutTheSilent();
  }

  Feed.Terms terms() {
    return terms;
  }

  /** Whether an obligation may still join it. */
  boolean keepsKeys() {
    return kept != null;
  }

  /** Whether obligations wait for members to read their journals. */
  boolean defers() {
    return defers;
  }

  /** Searches what has been fed for one selector of an obligation, and keeps it for the rest. */
  void admit(RoutedObligation routed, int slot) {
    idleReviews = 0;
    FingerprintTable keys = kept;
    if (keys == null || routed.tick <= coveredTick) {
      routed.askAgain();
      return;
    }
    keys.find(routed.asked.keyHigh(), routed.asked.keyBits(), found);
    for (int i = 0; i < found.size(); i++) {
      int entry = found.getInt(i);
      offer(feeds.get(keys.tag(entry)).link(), keys.word(entry, 0), routed, slot);
    }
    if (!isOver) {
      waiting.add(routed, slot);
    }
    if (defers) {
      routed.countDeferred(1);
      deferred.add(routed);
    } else {
      askTheLacking(routed);
    }
  }

  @Override
  public void fed(NodeLink link, long digest, long epoch) {
    FingerprintTable keys = kept;
    if (keys != null && room.takeRoomForAKey()) {
      keys.setWord(keys.add(digest, Feed.LONGEST_FINGERPRINT, link.node()), 0, epoch);
    } else {
      dropKeys();
    }
    waiting.find(digest, Feed.LONGEST_FINGERPRINT, found);
    for (int i = 0; i < found.size(); i++) {
      offer(link, epoch, waiting.get(found.getInt(i)), waiting.slot(found.getInt(i)));
    }
  }

  @Override
  public void lacks(NodeLink link, long before) {
    lackingNodes.set(link.node());
    lacking = NodeSet.of(lackingNodes.stream().toArray());
    lackedBefore = Math.max(lackedBefore, before);
    for (int place = 0; !defers && place < waiting.size(); place++) {
      askTheLacking(waiting.get(place));
    }
  }

  /** Ends the deferrals once no member is still reading. */
  void step() {
    if (defers && feeds.values().stream().noneMatch(PastFeed::defers)) {
      defers = false;
      for (RoutedObligation routed : deferred) {
        askTheLacking(routed);
        routed.countDeferred(-1);
      }
      deferred = new ArrayList<>();
    }
    if (!isOver && feeds.values().stream().allMatch(PastFeed::isOver)) {
      isOver = true;
      waiting = new WaitingObligations();
    }
  }

  /** Returns whether it is of no more use, and has closed. */
  boolean review() {
    deferred.removeIf(routed -> routed.asked.isOver());
    if (waiting.hasGrown()) {
      waiting.sweep(0, Long.MAX_VALUE);
    }
    goOnWithoutTheSilent();
    if (defers || ++idleReviews < IDLE_REVIEWS) {
      return false;
    }
    idleReviews = 0;
    dropKeys();
    waiting.sweep(0, Long.MAX_VALUE);
    if (waiting.size() == 0) {
      close();
    }
    return waiting.size() == 0;
  }

  /** Ends the feeds. What waited for them must be asked again. */
  void close() {
    for (int place = 0; place < waiting.size(); place++) {
      waiting.get(place).askAgain();
    }
    feeds.values().forEach(PastFeed::close);
    dropKeys();
  }

  void dropKeys() {
    if (kept != null) {
      room.freeKeys(kept.size());
      kept = null;
    }
  }

  /**
   * A deferral would keep back what the others say, so a silent member's watermark is held instead.
   * That is too late for the obligations that it has covered, which must come in a later message.
   */
  private void goOnWithoutTheSilent() {
    long before = coveredTick;
    for (PastFeed feed : feeds.values()) {
      if (feed.defers() && feed.link().silence().isLong()) {
        feed.link().silence().noteGivenUp();
        feed.holdCoverage();
        coveredTick = Math.max(coveredTick, feed.link().publishedTick());
      }
    }
    for (int i = 0; coveredTick > before && i < deferred.size(); i++) {
      if (deferred.get(i).tick <= coveredTick) {
        deferred.get(i).askAgain();
      }
    }
  }

  private void askTheLacking(RoutedObligation routed) {
    if (lacking != null && routed.asked.from() < lackedBefore && !routed.asked.isOver()) {
      room.forwardInTurn(routed, lacking);
    }
  }

  private static void offer(NodeLink link, long epoch, RoutedObligation routed, int slot) {
    IncomingObligation asked = routed.asked;
    Selector selector = asked.template().selector(slot);
    if (epoch == PastFeed.ANY_EPOCH
        || (epoch >= asked.first(selector) && epoch <= asked.last(selector))) {
      link.forwardLate(routed);
    }
  }
}
