package obligo.monitor.router;

import java.util.BitSet;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.Status;
import org.jspecify.annotations.Nullable;

/** An obligation that a router has been asked, with the copies that it has passed on. */
final class RoutedObligation implements Runnable {
  /** Beyond this many copies, a set remembers who has one. */
  private static final int LISTED = 8;

  final IncomingObligation asked;

  /** The router's count of messages when it arrived. */
  final long tick;

  final long originMs;

  /**
   * Whether its past is searched apart from the live feeds. A member that fits in either is asked
   * about all its epochs, so nothing is fetched for it, or a match would come twice.
   */
  boolean isSearched;

  /** That search covers the epochs before this one. */
  long searchedUntil = Long.MAX_VALUE;

  private @Nullable ForwardedObligation forwards;
  private @Nullable BitSet reached;
  private int count;
  private int finished;
  private int deferred;

  RoutedObligation(IncomingObligation asked, long tick, long originMs) {
    this.asked = asked;
    this.originMs = originMs;
    this.tick = tick;
    asked.onEnd(this);
  }

  /** It has ended. */
  @Override
  public void run() {
    for (ForwardedObligation each = forwards; each != null; each = each.sibling) {
      each.link.cancel(each);
    }
    forwards = null;
  }

  /** Whether this node is one of its own, and has not yet been asked. */
  boolean mayGoTo(int node) {
    if (asked.isOver() || !asked.nodes().contains(node)) {
      return false;
    }
    if (reached != null) {
      return !reached.get(node);
    }
    for (ForwardedObligation each = forwards; each != null; each = each.sibling) {
      if (each.link.node() == node) {
        return false;
      }
    }
    return true;
  }

  void add(ForwardedObligation forward) {
    forward.sibling = forwards;
    forwards = forward;
    if (reached != null) {
      reached.set(forward.link.node());
    } else if (++count > LISTED) {
      reached = new BitSet();
      for (ForwardedObligation each = forwards; each != null; each = each.sibling) {
        reached.set(each.link.node());
      }
    }
  }

  /** Gives it back to its asker, which knows its whole key and which of its matches it has had. */
  void askAgain() {
    asked.setStatus(Status.REPEAT);
  }

  /**
   * It has had matches. If the room for them is full, they leave without waiting for their round,
   * or are dropped if the asker has stopped reading or the room overflows.
   */
  void relieveRoom() {
    if (asked.isPilingUp() || asked.overflowsItsRoom()) {
      askAgain();
    } else if (asked.crowdsItsRoom()) {
      asked.outbox().sendAtOnce();
    }
  }

  void oneFinished() {
    if (++finished == asked.nodes().size()) {
      asked.setStatus(Status.FINISHED);
    }
  }

  boolean isDeferred() {
    return deferred > 0;
  }

  /** It is deferred for as long as any of its copies is. */
  void countDeferred(int change) {
    deferred += change;
    if (deferred == (change > 0 ? 1 : 0)) {
      asked.setStatus(change > 0 ? Status.DEFERRED : Status.READY);
    }
  }
}
