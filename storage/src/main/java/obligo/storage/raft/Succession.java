package obligo.storage.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import obligo.storage.ReplicaStatus.Phase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a leader gives up its lead: when it is stuck or its disk is unfit, or seat 0 is fit
 * again.
 */
final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
  private static final int STEADY_IN_ELECTION_TIMEOUTS = 8;

  /** A stand-in may be behind just because its process has more than its own work. */
  private static final int CATCHING_UP_IN_ELECTION_TIMEOUTS = 100;

  private static final int MAX_LAG_ENTRIES = 8;

  private final Peers peers;
  private final long steadyNanos;
  private final long catchingUpNanos;
  private final Stall stall = new Stall(System.nanoTime());

  Succession(Peers peers, Duration electionTimeout) {
    this.peers = peers;
    this.steadyNanos = STEADY_IN_ELECTION_TIMEOUTS * electionTimeout.toNanos();
    this.catchingUpNanos = CATCHING_UP_IN_ELECTION_TIMEOUTS * electionTimeout.toNanos();
  }

  /** It touches no file, and has a thread to itself, so it goes on while the disk hangs. */
  void stepDownIfStuck(Member member) throws IOException {
    Optional<LeaderTerm> leaderTerm = member.leaderTerm();
    boolean isStuck = isStuck(member, leaderTerm);
    if (isStuck) {
      leaderTerm.ifPresent(held -> held.end("it commits nothing"));
    }
    member.reviewLeadership();
    if (member.leadsInVain() || (isStuck && member.awaitsItsFirstEntry())) {
      member.handOver(OptionalInt.empty());
    }
  }

  void review(Member member, boolean fitToLead) {
    member.reviewLeadership();
    long ledNanos = member.leaderTerm().map(LeaderTerm::ageNanos).orElse(0L);
    try {
      if (!fitToLead) {
        handToFirstFit(member, peers.others(), 0);
      } else if (peers.seat() != 0 && isTimeToHandBack(ledNanos, member.isHostCatchingUp())) {
        handToFirstFit(member, List.of(0), steadyNanos);
      }
    } catch (IOException e) {
      LOG.debug("{} could not hand over", peers, e);
    }
  }

  /** Whether a stand-in that has led for so long gives the lead back, if seat 0 is fit. */
  boolean isTimeToHandBack(long ledNanos, boolean isCatchingUp) {
    return ledNanos > (isCatchingUp ? catchingUpNanos : steadyNanos);
  }

  /** Ratis notices neither its own hung disk nor, as long as it is busy, that it is cut off. */
  private boolean isStuck(Member member, Optional<LeaderTerm> leaderTerm) {
    long stallNanos =
        stall.review(
            leaderTerm.map(LeaderTerm::isWaiting).orElseGet(member::awaitsItsFirstEntry),
            member.applied().getIndex(),
            member::cpuNanosIfApplying,
            System.nanoTime());
    long stuckNanos = Math.min(stallNanos, leaderTerm.map(LeaderTerm::ageNanos).orElse(stallNanos));
    return !peers.alone() && Duration.ofNanos(stuckNanos).toMillis() > peers.patienceMs();
  }

  private void handToFirstFit(Member member, List<Integer> seats, long forNanos)
      throws IOException {
    for (int seat : seats) {
      if (isFit(member, seat, forNanos)) {
        LOG.info("{} hands the lead to seat {}", peers, seat);
        member.handOver(OptionalInt.of(seat));
        return;
      }
    }
  }

  private boolean isFit(Member member, int seat, long forNanos) throws IOException {
    if (member.leaderTerm().isEmpty()
        || member.senderTo(seat).filter(sender -> sender.isSteadyFor(forNanos)).isEmpty()) {
      return false;
    }
    long applied = member.applied().getIndex();
    Standing heir = Standing.ask(peers, seat);
    return heir.phase() == Phase.FOLLOWING
        && heir.fitToLead()
        && heir.applied() >= applied - MAX_LAG_ENTRIES;
  }
}
