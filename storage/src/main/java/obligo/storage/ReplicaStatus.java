package obligo.storage;

import java.util.OptionalInt;

/**
 * Where one replica stands.
 *
 * @param leaderSeat who leads, as far as this replica knows
 * @param applied the index of the last entry that it has applied
 */
public record ReplicaStatus(Phase phase, long term, OptionalInt leaderSeat, long applied) {
  /** In the order in which a replica goes through them. */
  public enum Phase {
    /** Not running: it is starting, or its disk has failed and it will try again. */
    DOWN,
    /** Takes no part until both other replicas have said how far they are. */
    AT_GATE,
    CATCHING_UP,
    FOLLOWING,
    LEADING
  }

  public boolean serving() {
    return phase == Phase.FOLLOWING || phase == Phase.LEADING;
  }
}
