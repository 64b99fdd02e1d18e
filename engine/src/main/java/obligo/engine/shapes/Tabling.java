package obligo.engine.shapes;

/** How much of a match an {@link Outlook} must know. */
public enum Tabling {
  /** Only whether the window has as many as the formula counts to. */
  TOTAL,
  /** Which epochs have one. */
  EPOCHS,
  /** How many there are in which epoch. */
  COUNTS,
  /** The value of a state at one node, from some epoch on. */
  STATE,
  /** How many there are in which epoch at a group, for as long as all are at one member. */
  NODES,
  /** The value of a state at a group, for as long as only one member has had one. */
  STATE_AT_A_GROUP,
  /** Its fields, which seldom repeat. */
  NONE;

  public boolean isOfAState() {
    return this == STATE || this == STATE_AT_A_GROUP;
  }

  public boolean countsNodes() {
    return this == NODES || this == STATE_AT_A_GROUP || this == NONE;
  }
}
