package obligo.storage.raft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Finds that a leader's commits wait for its own disk alone. A commit needs the leader's disk and
 * one other, so only if both followers save sooner would another leader commit sooner. All three
 * write the same entries, and so are compared on those. See
 * journal/a-lead-moves-when-that-helps.md.
 */
final class DiskLag {
  /** It goes by the median of this time, so that one long sync moves no lead. */
  private static final Duration WINDOW = Duration.ofSeconds(2);

  /** Syncs of 100 ms give about this median, and a verdict waits for four of them. */
  private static final long LEAST_WAIT_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * A handover costs seconds itself. So waits must add up to one of this length throughout the
   * window, which takes shorter ones longer.
   */
  private static final long WORTH_A_HANDOVER_NANOS = Duration.ofMillis(200).toNanos();

  /** On a disk that is just as quick, an entry may wait for the sync before its own too. */
  private static final int ALIKE = 2;

  /**
   * How the leader compares with one follower at one moment.
   *
   * @param ownNanos how long ago the follower was sent an entry that it has saved and the leader
   *     has not, or 0
   * @param followerNanos how long the follower takes for an append, with the way there and back
   */
  record Race(long ownNanos, long followerNanos) {
    /** The race against the slower of two followers. */
    Race and(Race other) {
      return new Race(
          Math.min(ownNanos, other.ownNanos), Math.max(followerNanos, other.followerNanos));
    }
  }

  private final int roundsInWindow;
  private final Deque<Race> latest = new ArrayDeque<>();
  private long lostNanos;

  DiskLag(Duration round) {
    roundsInWindow = (int) Math.ceilDiv(WINDOW.toMillis(), Math.max(1, round.toMillis()));
  }

  /**
   * Takes one round's races, of which a replica that does not lead has none. Returns whether it
   * should hand over.
   */
  boolean review(List<Race> races) {
    if (races.isEmpty()) {
      latest.clear();
      lostNanos = 0;
      return false;
    }
    latest.addLast(races.stream().reduce(races.getFirst(), Race::and));
    if (latest.size() <= roundsInWindow) {
      return false;
    }
    long ownNanos = median(Race::ownNanos);
    boolean lags = ownNanos >= LEAST_WAIT_NANOS && ownNanos > ALIKE * median(Race::followerNanos);
    lostNanos = lags ? lostNanos + latest.getLast().ownNanos() : 0;
    latest.removeFirst();
    return lostNanos >= roundsInWindow * WORTH_A_HANDOVER_NANOS;
  }

  private long median(ToLongFunction<Race> time) {
    return latest.stream().mapToLong(time).sorted().toArray()[latest.size() / 2];
  }
}
