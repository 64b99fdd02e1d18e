package obligo.monitor.router;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.obligation.Feed;

/**
 * Serves the obligations that ask about epochs before a rendezvous's live feeds, as all do after a
 * restart or an absence. To ask every member about each would multiply the backlog by the size of
 * the group. Instead the members feed those epochs from their journals, once for all obligations.
 *
 * <p>Passes begin only while none is being read. So if their keys cannot be kept, the obligations
 * that come meanwhile share the next, and the more there are, the less each costs.
 */
final class PastSearch {
  /** Passes are rounded outwards to this, since the next obligations will need their neighbours. */
  private static final long UNIT_EPOCHS = 64;

  /** One selector of an obligation, which needs the epochs from the first until before the last. */
  private record Need(RoutedObligation routed, int slot, long from, long until) {}

  private final Feed.Terms terms;
  private final CatchUpRoom room;
  private final Supplier<List<NodeLink>> members;
  private final List<PastPass> passes = new ArrayList<>();
  private List<Need> unserved = new ArrayList<>();
  private EpochSet wanted = EpochSet.NONE;

  /** {@code terms} name the index and the partition. */
  PastSearch(Feed.Terms terms, CatchUpRoom room, Supplier<List<NodeLink>> members) {
    this.terms = terms;
    this.room = room;
    this.members = members;
  }

  /** Searches for one selector in these epochs. The live feeds cover those from {@code live} on. */
  void admit(RoutedObligation routed, int slot, long from, long through, long live) {
    var need = new Need(routed, slot, from, Math.min(through + 1, live));
    if (need.from >= need.until) {
      return;
    }
    if (isKept(need)) {
      join(need);
      return;
    }
    routed.countDeferred(1);
    unserved.add(need);
    if (wanted.firstMissing(from) < need.until) {
      wanted = wanted.union(around(need, live));
    }
  }

  void step() {
    passes.forEach(PastPass::step);
    if (unserved.isEmpty() || passes.stream().anyMatch(PastPass::defers)) {
      return;
    }
    for (PastPass pass : passes) {
      if (pass.keepsKeys()) {
        wanted = wanted.without(EpochSet.of(pass.terms().from(), pass.terms().until()));
      }
    }
    for (int run = 0; run < wanted.runs(); run++) {
      Feed.Terms range = terms.between(wanted.start(run), wanted.end(run));
      passes.add(new PastPass(range, members.get(), room));
    }
    for (Need need : unserved) {
      if (!need.routed.asked.isOver()) {
        join(need);
        need.routed.countDeferred(-1);
      }
    }
    unserved = new ArrayList<>();
    wanted = EpochSet.NONE;
  }

  void review() {
    passes.removeIf(PastPass::review);
    unserved.removeIf(need -> need.routed.asked.isOver());
  }

  /** The passes so far lack a new member's keys, so no more obligations may join them. */
  void memberJoined() {
    passes.forEach(PastPass::dropKeys);
  }

  /** Ends the passes. What waited for them must be asked again. */
  void close() {
    passes.forEach(PastPass::close);
    unserved.forEach(need -> need.routed.askAgain());
  }

  /** Any pass of a state brings all the keys that stay set, so each at least doubles the range. */
  private EpochSet around(Need need, long live) {
    long from = need.from / UNIT_EPOCHS * UNIT_EPOCHS;
    return terms.index().ofState()
        ? EpochSet.of(live - 2 * Long.highestOneBit(live - from), live)
        : EpochSet.of(from, Math.min(live, Math.ceilDiv(need.until, UNIT_EPOCHS) * UNIT_EPOCHS));
  }

  /** The passes that keep their keys do not overlap. */
  private boolean isKept(Need need) {
    long epochs = 0;
    for (PastPass pass : passes) {
      epochs += epochsKept(pass, need);
    }
    return epochs == need.until - need.from;
  }

  private void join(Need need) {
    for (PastPass pass : passes) {
      if (epochsKept(pass, need) > 0) {
        pass.admit(need.routed, need.slot);
      }
    }
  }

  private static long epochsKept(PastPass pass, Need need) {
    long from = Math.max(need.from, pass.terms().from());
    return pass.keepsKeys() ? Math.max(0, Math.min(need.until, pass.terms().until()) - from) : 0;
  }
}
