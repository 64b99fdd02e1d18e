package obligo.language;

import java.util.List;
import obligo.model.Field;

/** Where an atom looks. If a field names the place and is absent, the place has no nodes. */
public sealed interface Place {
  /** A node or a group, with the numbers of its nodes in ascending order. */
  record Named(String name, List<Integer> members) implements Place {
    @Override
    public boolean equals(Object other) {
      return other instanceof Named that && name.equals(that.name) && members.equals(that.members);
    }

    /** By name alone: a group may have thousands of members, and every rule hashes its places. */
    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  /** The node of the triggering event. */
  record Here() implements Place {}

  /** The node that a field of the triggering event names. */
  record Addressed(Field triggerField) implements Place {}

  /** The node that a field of any other bound event names. */
  record OfBound(Variable event, Field field) implements Place {}
}
