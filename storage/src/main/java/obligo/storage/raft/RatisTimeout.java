package obligo.storage.raft;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.TimeDuration;

/**
 * Lengthens the time for which Ratis waits for votes, and a leader for a majority, while disks are
 * slow, and for a leader whose followers may be. Voters and followers sync before they answer, so
 * with a fixed time every election would be given up just before it was won. Ratis has no way to
 * change the time of a running server, and a restart would wait at the {@link RecoveryBarrier}, so
 * this sets the field. No answer's safety rests on it.
 */
final class RatisTimeout {
  private static final Duration VOTE_REMEMBERED = Duration.ofMinutes(1);
  private static final Duration MOST_EXTRA = Duration.ofSeconds(20);
  private static final int SYNCS_IN_A_VOTE = 2;

  /** Ratis draws each wait at random up to this time, and most draws should be long enough. */
  private static final int VOTES_IN_TIMEOUT = 4;

  private final DivisionProperties properties;
  private final Duration usual;
  private Duration slowVote = Duration.ZERO;
  private long slowVoteAtNanos;
  private Duration slowSync = Duration.ZERO;
  private Duration forSlowFollowers = Duration.ZERO;
  private volatile long extraMs;

  RatisTimeout(DivisionProperties properties) {
    this.properties = properties;
    this.usual = Duration.ofMillis(properties.maxRpcTimeoutMs());
  }

  /** Another replica took so long to answer a request for its vote. */
  synchronized void noteVote(Duration took) {
    if (took.toMillis() > properties.minRpcTimeoutMs()) {
      slowVote = took;
      slowVoteAtNanos = System.nanoTime();
      review(slowSync);
    }
  }

  /** Takes the time of a sync of this replica's own disk if that is slow, and otherwise zero. */
  synchronized void review(Duration ownSlowSync) {
    slowSync = ownSlowSync;
    if (System.nanoTime() - slowVoteAtNanos > VOTE_REMEMBERED.toNanos()) {
      slowVote = Duration.ZERO;
    }
    long voteMs = Math.max(slowVote.toMillis(), SYNCS_IN_A_VOTE * slowSync.toMillis());
    extraMs = Math.min(VOTES_IN_TIMEOUT * voteMs, MOST_EXTRA.toMillis());
    long wantedMs = longestUsualMs() + forSlowFollowers.toMillis();
    if (wantedMs != properties.maxRpcTimeoutMs()) {
      RatisFields.set(
          properties, "rpcTimeoutMax", TimeDuration.valueOf(wantedMs, TimeUnit.MILLISECONDS));
    }
  }

  /** Only while it leads, or its elections would be slow. {@link Succession} does not wait so. */
  synchronized void allowForSlowFollowers(Duration extra) {
    forSlowFollowers = extra;
    review(slowSync);
  }

  /** By how much slow disks lengthen it now. */
  long extraMs() {
    return extraMs;
  }

  /** With no allowance for slow followers. */
  long longestUsualMs() {
    return usual.toMillis() + extraMs;
  }

  /**
   * Ratis would have a leader step down after a pause, though its followers have waited for it. Its
   * one setting for that also keeps a former leader out of elections for as long.
   */
  static void ignorePauses(RaftServer server) {
    ((JvmPauseMonitor) RatisFields.get(server, "pauseMonitor")).stop();
  }
}
