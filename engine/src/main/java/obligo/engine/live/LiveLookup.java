package obligo.engine.live;

import obligo.planner.Lookup;
import obligo.planner.Need;

/**
 * A lookup, with all that is the same for each instance worked out. There are thousands, so most
 * are not in the processor's cache, and opening an instance should read only this object.
 */
record LiveLookup(
    Lookup source, Ask ask, long first, long last, Need need, boolean isDueAtEnd, Tabling tabling) {

  /** How much of a match an {@link Outlook} must know. */
  enum Tabling {
    /** Only how many there are in the window. */
    TOTAL,
    /** How many there are in which epoch. */
    BY_EPOCH,
    /** The value of a state at one node, from some epoch on. */
    STATE,
    /** Its node or its fields, which seldom repeat. */
    NONE
  }
}
