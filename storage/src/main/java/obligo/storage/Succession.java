package obligo.storage;

import java.io.IOException;
import java.time.Duration;
import java.util.OptionalInt;
import obligo.storage.ReplicaStatus.Phase;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when a leader gives up its lead: when it is stuck, or when seat 0 is fit again. */
final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
  private static final int STEADY_IN_ELECTION_TIMEOUTS = 8;
  private static final int MAX_LAG_ENTRIES = 8;

  private final Peers peers;
  private final long steadyNanos;
  private long applied;
  private long progressNanos = System.nanoTime();

  Succession(Peers peers, Duration electionTimeout) {
    this.peers = peers;
    this.steadyNanos = STEADY_IN_ELECTION_TIMEOUTS * electionTimeout.toNanos();
  }

  void review(Member member) {
    member
        .tenure()
        .filter(tenure -> isStuck(member, tenure))
        .ifPresent(tenure -> tenure.end("it commits nothing"));
    member.reviewLeadership();
    try {
      if (member.leadsInVain()) {
        member.handOver(OptionalInt.empty());
      } else if (isFirstSeatFit(member)) {
        LOG.info("{} hands the lead back to seat 0", peers);
        member.handOver(OptionalInt.of(0));
      }
    } catch (IOException e) {
      LOG.debug("{} could not hand over", peers, e);
    }
  }

  /** Ratis notices neither its own hung disk nor, as long as it is busy, that it is cut off. */
  private boolean isStuck(Member member, Tenure tenure) {
    long now = System.nanoTime();
    if (!tenure.isWaiting() || member.applied().getIndex() != applied) {
      applied = member.applied().getIndex();
      progressNanos = now;
    }
    long stuckNanos = Math.min(now - progressNanos, tenure.ageNanos());
    return !peers.alone() && Duration.ofNanos(stuckNanos).toMillis() > peers.patienceMs();
  }

  private boolean isFirstSeatFit(Member member) throws IOException {
    if (member.tenure().filter(tenure -> tenure.ageNanos() > steadyNanos).isEmpty()
        || member.senderTo(0).filter(sender -> sender.isSteadyFor(steadyNanos)).isEmpty()) {
      return false;
    }
    Standing first = Standing.ask(peers, 0);
    return first.phase() == Phase.FOLLOWING && first.applied() >= applied - MAX_LAG_ENTRIES;
  }
}
