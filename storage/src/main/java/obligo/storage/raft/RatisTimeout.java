package obligo.storage.raft;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.util.TimeDuration;

/**
 * Lengthens the time for which Ratis waits for votes, and a leader for a majority, while disks are
 * slow. Voters and followers sync before they answer, so with a fixed time every election would be
 * given up just before it was won. Ratis has no way to change the time of a running server, and a
 * restart would wait at the {@link RecoveryBarrier}, so this sets the field. No answer's safety
 * rests on it.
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
    long wantedMs = usual.toMillis() + Math.min(VOTES_IN_TIMEOUT * voteMs, MOST_EXTRA.toMillis());
    if (wantedMs != properties.maxRpcTimeoutMs()) {
      set(wantedMs);
    }
  }

  /** By how much it is longer than usual now. */
  long extraMs() {
    return properties.maxRpcTimeoutMs() - usual.toMillis();
  }

  private void set(long millis) {
    try {
      Field field = properties.getClass().getDeclaredField("rpcTimeoutMax");
      field.setAccessible(true);
      field.set(properties, TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of Ratis keeps its timeout elsewhere", e);
    }
  }
}
