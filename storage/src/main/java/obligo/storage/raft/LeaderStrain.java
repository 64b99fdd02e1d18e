package obligo.storage.raft;

import java.time.Duration;
import obligo.storage.ProcessHealth;

/**
 * Finds that a leader cannot do its work where another seat might: it has been behind for long, and
 * either its process is starved or its host hangs. Being behind is not enough, since a successor
 * would have the same work. The reasons are in journal/a-starved-leader.md.
 */
final class LeaderStrain {
  private static final int BEHIND_IN_ELECTION_TIMEOUTS = 16;
  private static final int HUNG_IN_ELECTION_TIMEOUTS = 100;

  /** A longer time between two reviews was a pause, which says nothing of the work. */
  private static final int LONGEST_ROUND_IN_ELECTION_TIMEOUTS = 2;

  /** Time that was spare makes up for so much time behind. */
  private static final int WORTH_OF_SPARE_TIME = 3;

  /**
   * How a replica is doing at one moment.
   *
   * @param inStep see {@link obligo.storage.Leadership#timeInStep}
   * @param uncommitted for how long its oldest command has waited
   * @param slowdown see {@link ProcessHealth#steadySlowdown}
   */
  record Signs(boolean leads, Duration inStep, Duration uncommitted, int slowdown) {}

  private final long timeoutNanos;
  private final Rest rest;
  private long reviewedNanos;
  private volatile long behindNanos;
  private volatile boolean isHung;
  private boolean wasRelieved;

  LeaderStrain(Duration electionTimeout, long nowNanos) {
    timeoutNanos = electionTimeout.toNanos();
    reviewedNanos = nowNanos;
    rest = new Rest(electionTimeout, nowNanos);
  }

  /** Returns whether it should give the lead to a seat that {@link #couldRelieve} it. */
  synchronized boolean review(Signs now, long nowNanos) {
    long passed =
        Math.min(nowNanos - reviewedNanos, LONGEST_ROUND_IN_ELECTION_TIMEOUTS * timeoutNanos);
    reviewedNanos = nowNanos;
    boolean isBehind = now.inStep().isPositive() || now.uncommitted().toNanos() > timeoutNanos;
    long change = isBehind ? passed : -WORTH_OF_SPARE_TIME * passed;
    long enough = BEHIND_IN_ELECTION_TIMEOUTS * timeoutNanos;
    behindNanos = now.leads() ? Math.clamp(behindNanos + change, 0, enough) : 0;
    isHung = now.inStep().toNanos() > HUNG_IN_ELECTION_TIMEOUTS * timeoutNanos;
    return behindNanos == enough
        && (isHung || now.slowdown() > ProcessHealth.MOST_SLOWDOWN_WITH_ROOM);
  }

  /**
   * Where most machines are nearly full, a lead that moves only fills another, and adds a replay.
   * But a leader that hangs does no work at all.
   */
  boolean couldRelieve(Pulse heir, int ownSlowdown) {
    return heir.isWarmAndHasRoom()
        && (isHung || (heir.keepsUp() && heir.isFarQuickerThan(ownSlowdown)));
  }

  /** Whether it has been behind for half of that time. Any thread may call this. */
  boolean isBehind() {
    return 2 * behindNanos > BEHIND_IN_ELECTION_TIMEOUTS * timeoutNanos;
  }

  /** Its machine or disk may have room only because the lead has gone. So it rests. */
  synchronized void noteHandedOver(long nowNanos) {
    rest.begin(nowNanos);
    behindNanos = 0;
  }

  /** The same for a lead that it has handed over under strain. */
  synchronized void noteRelieved(long nowNanos) {
    noteHandedOver(nowNanos);
    wasRelieved = true;
  }

  /**
   * Whether it has been relieved, and the longest rest has not passed since its own. Only taking
   * the lead back would show whether it can now keep up, and that may cost two replays.
   */
  synchronized boolean wasStarvedLately(long nowNanos) {
    wasRelieved &= rest.isRemembered(nowNanos);
    return wasRelieved;
  }

  /** Meanwhile it can still be elected, and relieve a leader that is unfit or about to stop. */
  synchronized boolean isResting(long nowNanos) {
    return rest.lasts(nowNanos);
  }

  /** Any thread may call this. */
  boolean isHung() {
    return isHung;
  }
}
