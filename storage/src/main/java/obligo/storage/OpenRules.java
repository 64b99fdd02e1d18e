package obligo.storage;

import java.util.Set;

/**
 * What a partition's pending set and shelf say of one event. They hold every open instance, however
 * long the log is and whatever it has dropped.
 *
 * @param rules those whose instances are declared and have no verdict
 */
public record OpenRules(Declared declared, Set<Integer> rules) {
  /** How many of the instances of the event's epoch the log has been told of. */
  public enum Declared {
    NONE,
    SOME,
    ALL
  }

  /** For a replica that cannot say. */
  public static final OpenRules UNKNOWN = new OpenRules(Declared.SOME, Set.of());
}
