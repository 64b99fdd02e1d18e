package obligo.storage.raft;

import java.time.Duration;
import java.util.OptionalLong;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Leaves the first election after a start to seat 0, if that can win it. Any other winner would
 * start a monitor only to give the lead back, just as the load has come. This only ever makes a
 * replica wait, and for a bounded time, so it has no part in what makes an election safe.
 */
final class HeadStart {
  /**
   * On busy cores, a new process may pass its own barrier seconds after it has answered at ours.
   */
  private static final int LENGTH_IN_ELECTION_TIMEOUTS = 10;

  private final RecoveryBarrier barrier;
  private final long lengthNanos;
  private OptionalLong beganNanos = OptionalLong.empty();
  private volatile boolean hasEnded;

  HeadStart(RecoveryBarrier barrier, Duration electionTimeout) {
    this.barrier = barrier;
    this.lengthNanos = LENGTH_IN_ELECTION_TIMEOUTS * electionTimeout.toNanos();
  }

  /** The first election is over, and a failover must not wait. Or seat 0 has gone again. */
  void end() {
    hasEnded = true;
  }

  /** Whether a replica whose log ends there must still leave the election to seat 0. */
  synchronized boolean holdsBack(TermIndex last, long nowNanos) {
    if (hasEnded || !barrier.couldWin(0, last)) {
      return false;
    }
    if (beganNanos.isEmpty()) {
      beganNanos = OptionalLong.of(nowNanos);
    }
    return nowNanos - beganNanos.getAsLong() < lengthNanos;
  }
}
