package obligo.storage.raft;

import java.time.Duration;

/**
 * Bounds how long a follower waits for a leader whose silences only a narrow link excuses. An
 * election needs both followers, so it comes only if the leader's links to both are too slow. If
 * the next leader is late too, a change does not help, and there is no bound until the links have
 * had room again. The reasons are in journal/narrow-links.md.
 */
final class LinkPatience {
  private static final int LATE_IN_ELECTION_TIMEOUTS = 32;
  private static final int NOBODY = -1;

  private final long enoughNanos;
  private final Rest restOfSeatZero;

  /** The time in such silences, less the time between them. */
  private long lateNanos;

  private long countedUntilNanos;
  private int blamed = NOBODY;
  private boolean isAnotherLateToo;

  LinkPatience(Duration electionTimeout, long nowNanos) {
    enoughNanos = LATE_IN_ELECTION_TIMEOUTS * electionTimeout.toNanos();
    restOfSeatZero = new Rest(electionTimeout, nowNanos);
    countedUntilNanos = nowNanos;
  }

  /** Counts such a silence, which still lasts. Returns whether another seat should try to lead. */
  synchronized boolean runsOut(int leader, long silenceNanos, long nowNanos) {
    long passed = Math.max(0, nowNanos - countedUntilNanos);
    long late = Math.min(silenceNanos, passed);
    countedUntilNanos += passed;
    lateNanos = Math.max(0, lateNanos - (passed - late));
    if (lateNanos == 0) {
      blamed = NOBODY;
      isAnotherLateToo = false;
    }
    lateNanos = Math.min(lateNanos + late, enoughNanos);
    isAnotherLateToo |= blamed != NOBODY && blamed != leader;
    if (lateNanos < enoughNanos || isAnotherLateToo) {
      return false;
    }
    if (leader == 0 && blamed == NOBODY) {
      restOfSeatZero.begin(nowNanos);
    } else if (leader == 0) {
      restOfSeatZero.beginAgain(nowNanos);
    }
    blamed = leader;
    return true;
  }

  /** Whether it has lately had such silences, and does not yet or no longer want another leader. */
  synchronized boolean bearsWith(int leader, long nowNanos) {
    return lateNanos > Math.max(0, nowNanos - countedUntilNanos)
        && (blamed != leader || isAnotherLateToo);
  }

  /** A follower sends little, so its link looks well until it leads again. */
  synchronized boolean doesSeatZeroRest(long nowNanos) {
    return restOfSeatZero.lasts(nowNanos);
  }
}
