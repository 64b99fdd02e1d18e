package obligo.storage.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.OptionalInt;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a follower stands for election. Ratis looks only once in each of its timeouts, so it
 * may take two to notice a silence, and a whole third if the follower that stands first is behind.
 * Its timer stays as the fallback. Either way the same votes are needed, through the same barrier.
 */
final class ElectionTimer {
  private static final Logger LOG = LoggerFactory.getLogger(ElectionTimer.class);
  private static final int STEPS_IN_ELECTION_TIMEOUT = 12;

  /** So long does the higher seat leave to the lower, so that they do not split the vote. */
  private static final int STEPS_BETWEEN_SEATS = 2;

  /** And so long does either leave to one that would lead better, which a probe may hold up. */
  private static final int STEPS_FOR_A_BETTER_SEAT = 8;

  private final Peers peers;
  private final long timeoutNanos;
  private final long stepNanos;
  private long lookedNanos = System.nanoTime();
  private long watchingSinceNanos = lookedNanos;
  private long awaitedNanos = lookedNanos;

  ElectionTimer(Peers peers, Duration electionTimeout) {
    this.peers = peers;
    this.timeoutNanos = electionTimeout.toNanos();
    this.stepNanos = timeoutNanos / STEPS_IN_ELECTION_TIMEOUT;
  }

  /** Stands if it is time to. Returns the most nanoseconds until it must be called again. */
  long review(Member member) {
    long now = System.nanoTime();
    if (now - lookedNanos > timeoutNanos) {
      watchingSinceNanos = now; // We were held up ourselves, and perhaps the leader with us.
    }
    lookedNanos = now;
    long term = member.term();
    OptionalInt leader = member.followed().seatIn(term);
    if (leader.isEmpty()) {
      return timeoutNanos;
    }
    int other = peers.thirdSeat(leader.getAsInt());
    long patience = timeoutNanos + stepNanos * (peers.seat() < other ? 1 : 1 + STEPS_BETWEEN_SEATS);
    long silence = Math.min(member.silenceNanos(), now - watchingSinceNanos);
    long probingFrom = patience - peers.detector().probeTime().toNanos();
    if (silence < probingFrom) {
      return probingFrom - silence;
    } else if (member.isLeaderMerelySlow()) {
      awaitedNanos = System.nanoTime();
      return stepNanos;
    }
    silence = Math.min(member.silenceNanos(), System.nanoTime() - watchingSinceNanos);
    if (silence < patience) {
      return Math.min(patience - silence, probingFrom);
    }
    long overdueNanos = Math.min(silence - patience, System.nanoTime() - awaitedNanos);
    if (overdueNanos < STEPS_FOR_A_BETTER_SEAT * stepNanos
        && peers.detector().wouldLeadBetter(other)) {
      return stepNanos;
    }
    try {
      stand(member, term, leader.getAsInt(), other);
    } catch (IOException e) {
      LOG.debug("{} could not stand", peers, e);
    }
    // It may be our own link that is narrow, and then the refusals take room on it.
    return member.followed().awaitedIn(term, silence).isPresent() ? timeoutNanos / 2 : stepNanos;
  }

  /** The other follower says yes only if it misses the leader too, and is not ahead of us. */
  private void stand(Member member, long term, int leader, int other) throws IOException {
    TermIndex last = member.lastEntry();
    Ballot ballot = new Ballot(term, last, true);
    if (!member.mayStand(ballot) || !ballot.putTo(peers, other).granted()) {
      return;
    }
    synchronized (member.receiving()) {
      if (member.silenceNanos() >= timeoutNanos && member.succeed(leader, last)) {
        LOG.info("{} stands for election, since seat {} is silent", peers, leader);
      }
    }
  }
}
