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
  /** Its node or its fields, which seldom repeat. */
  NONE
}
