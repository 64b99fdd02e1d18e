package obligo.model;

import java.util.Arrays;

/**
 * The declared fields of one event, each at its {@link Field#slot}. Nobody changes the arrays.
 *
 * @param type the id of its {@link EventType}
 * @param words an int as itself, a bool as 0 or 1, a node as its number in the {@link Topology}, a
 *     uuid as two words with the high half first
 */
public record Event(int type, long[] words, String[] texts) {
  /** Shared by all events that have no text field. */
  @SuppressWarnings("MutablePublicArray") // Empty, so there is nothing to change.
  public static final String[] NO_TEXTS = {};

  /** An event of a type that is not declared: no rule sees it, but it takes an index. */
  public static final Event UNDECLARED = new Event(-1, new long[0], NO_TEXTS);

  @Override
  public boolean equals(Object other) {
    return other instanceof Event that
        && type == that.type
        && Arrays.equals(words, that.words)
        && Arrays.equals(texts, that.texts);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * type + Arrays.hashCode(words)) + Arrays.hashCode(texts);
  }

  @Override
  public String toString() {
    return "Event" + type + Arrays.toString(words) + Arrays.toString(texts);
  }
}
