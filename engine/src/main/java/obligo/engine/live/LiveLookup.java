package obligo.engine.live;

import obligo.planner.Lookup;
import obligo.protocol.Question;
import org.jspecify.annotations.Nullable;

/**
 * A lookup, with all that is the same for each instance worked out. There are thousands, so most
 * are not in the processor's cache, and an instance should read only this object.
 *
 * @param question the one object that stands for it in this version
 * @param keyedLike the first lookup with the same parts in its key, so an event digests a key once
 * @param place its nodes, or null if the trigger names the node
 * @param nodeSlot where the trigger does so
 * @param isPlain whether it has no arguments, and is always worth asking
 */
record LiveLookup(
    Lookup source,
    Question question,
    Lookup keyedLike,
    int @Nullable [] place,
    int nodeSlot,
    long first,
    long last,
    boolean isDueAtEnd,
    boolean isPlain,
    Tabling tabling) {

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
