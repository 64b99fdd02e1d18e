package obligo.engine.owner;

/**
 * Where a declared instance is. Before that it is only an event in the journal, whose epoch has not
 * been declared or has been postponed.
 *
 * <pre>
 * from       to               when
 * DECLARED   LIVE             it is opened
 *            IN_A_JOB         the same, if its rule has steps or is about to end, if its trigger
 *                             came late, or if an earlier monitor left few open in its epoch
 *            HELD             its rule has no room or no time for it
 * LIVE       IN_A_JOB         it is a straggler, is often judged in vain, has too many matches, was
 *                             declined by its settler, or its rule is about to end
 * IN_A_JOB   IN_A_JOB         likewise, to another job
 * either     PARKED           it awaits only nodes that are absent
 *            HELD             the room has overflowed, or no epoch comes and others wait for it
 * PARKED     LIVE, IN_A_JOB   one of those nodes has reached its window, or the rules have changed
 *            HELD             the same, but its rule has no room
 * HELD       LIVE, IN_A_JOB   its rule has room and time
 * any        STORED           the durable path has taken its epoch and its rule
 *            DECIDED          which is final
 * </pre>
 *
 * <p>An open instance is in just one of these, which the simulator audits. The store has a copy of
 * it shortly before it is {@link #STORED}, and either may decide it first. A new monitor finds each
 * instance {@link #DECLARED} or {@link #STORED}.
 */
public enum InstanceState {
  /**
   * It is in the pending set, and this monitor has yet to look at it, or it waits for its routers.
   */
  DECLARED,
  /** It is in a slab, with its trigger and its answers. It may wait there in its rule's lane. */
  LIVE,
  /** The same in a job, which can fold it, follow its steps, and read its windows in spans. */
  IN_A_JOB,
  /** It takes eight bytes, and one question stands for all that await the same nodes. */
  PARKED,
  /** It takes about a byte, and asks nothing. */
  HELD,
  /** It is a row of the state store, and may have left the pending set for the shelf. */
  STORED,
  DECIDED;

  /** It is an error to make a move that the table does not have. */
  public void requireMoveTo(InstanceState next) {
    if (!mayMoveTo(next)) {
      throw new IllegalStateException("An instance cannot go from " + this + " to " + next);
    }
  }

  private boolean mayMoveTo(InstanceState next) {
    return switch (next) {
      case DECLARED -> false;
      case LIVE -> isInTheJournal();
      case IN_A_JOB -> isInTheJournal() || isAsking();
      case PARKED -> isAsking();
      case HELD -> this == DECLARED || this == PARKED || isAsking();
      case STORED -> isInTheJournal() || isAsking();
      case DECIDED -> this != DECIDED;
    };
  }

  /** Whether its trigger must be read from the journal before it can be judged. */
  private boolean isInTheJournal() {
    return this == DECLARED || this == PARKED || this == HELD;
  }

  private boolean isAsking() {
    return this == LIVE || this == IN_A_JOB;
  }
}
