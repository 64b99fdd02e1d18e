package obligo.engine.owner;

/**
 * Where an instance is. One path answers for an open one, though the next may have a copy.
 *
 * <pre>
 * from       to
 * LIVE       CATCH_UP   an absence or a restart has left a hole in its answers
 *            DURABLE    it is old, and has window left to read
 * CATCH_UP   LIVE       its hole is filled, and it is young
 *            DURABLE    its hole is filled, and it is old
 *            CATCH_UP   its job has handed it back, and another takes it
 * any        DECIDED    which is final
 * </pre>
 *
 * <p>A new instance begins live, unless its rule has several steps or is about to end. One that an
 * earlier monitor left open begins in catch-up, unless its epoch has many. Nothing moves one back
 * to the live path yet.
 */
public enum InstanceState {
  LIVE,
  CATCH_UP,
  DURABLE,
  DECIDED;

  /** It is an error to make a move that the table does not have. */
  public void requireMoveTo(InstanceState next) {
    boolean isLegal =
        switch (this) {
          case LIVE -> next != LIVE;
          case CATCH_UP -> true;
          case DURABLE -> next == DECIDED;
          case DECIDED -> false;
        };
    if (!isLegal) {
      throw new IllegalStateException("An instance cannot go from " + this + " to " + next);
    }
  }
}
