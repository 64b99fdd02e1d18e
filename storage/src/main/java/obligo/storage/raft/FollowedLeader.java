package obligo.storage.raft;

import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;

/**
 * The leader that a replica last heard from. Ratis forgets its leader whenever its own timer runs
 * out, even if no election follows.
 */
final class FollowedLeader {
  private record Leader(int seat, long term, long appends, boolean isGone) {}

  /** The wait for the append that follows so many. */
  private record Allowance(long appends, CompletableFuture<?> end) {}

  private final FailureDetector detector;
  private Allowance allowance = new Allowance(-1, CompletableFuture.completedFuture(null));
  private volatile Leader last = new Leader(0, -1, 0, true);

  FollowedLeader(FailureDetector detector) {
    this.detector = detector;
  }

  synchronized void note(int seat, long term) {
    last = new Leader(seat, term, last.appends + 1, false);
  }

  OptionalInt seatIn(long term) {
    Leader leader = last;
    return leader.term == term ? OptionalInt.of(leader.seat) : OptionalInt.empty();
  }

  /** The same, unless it has been given up. */
  OptionalInt awaitedIn(long term, long silenceNanos) {
    Leader leader = last;
    return isAwaited(leader, term, silenceNanos)
        ? OptionalInt.of(leader.seat)
        : OptionalInt.empty();
  }

  /**
   * Whether the leader of that term should be waited for after such a silence. Finding out takes up
   * to {@link FailureDetector#probeTime}, and a probe's no stands until the leader is heard again.
   */
  boolean isMerelySlow(long term, long silenceNanos) {
    Leader leader = last;
    if (!isAwaited(leader, term, silenceNanos)
        || detector.isItsLinkTooSlow(leader.seat, silenceNanos)) {
      return false;
    }
    var _ = allowanceFor(leader);
    return detector.isThere(leader.seat, pulse -> pulse.termLed() == term) || !giveUpOn(leader);
  }

  /** Ratis would back a candidate after any silence, so one follower's patience would decide. */
  boolean isAwaitedOverANarrowLink(long term, long silenceNanos) {
    Leader leader = last;
    return detector.bearsWithItsLink(leader.seat) && isAwaited(leader, term, silenceNanos);
  }

  private boolean isAwaited(Leader leader, long term, long silenceNanos) {
    return !leader.isGone
        && leader.term == term
        && !detector.isOverdue(leader.seat, silenceNanos, () -> !allowanceFor(leader).isDone());
  }

  /** It begins when the silence is first in question. */
  private synchronized CompletableFuture<?> allowanceFor(Leader leader) {
    if (allowance.appends < leader.appends) {
      allowance = new Allowance(leader.appends, detector.allowForAHeartbeat(leader.seat));
    }
    return allowance.end;
  }

  /** Returns false if it has been heard meanwhile. */
  private synchronized boolean giveUpOn(Leader leader) {
    if (last.appends == leader.appends) {
      last = new Leader(leader.seat, leader.term, leader.appends, true);
    }
    return last.isGone;
  }
}
