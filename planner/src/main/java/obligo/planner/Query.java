package obligo.planner;

import java.util.List;
import java.util.stream.Collectors;
import obligo.language.FieldTest;
import obligo.language.State;
import obligo.logic.Formula;
import obligo.model.Event;

/**
 * The fixed half of an obligation, which rules share. An obligation adds a key, arguments and a
 * window of epochs.
 */
public sealed interface Query {
  /** Its place in {@link Plan#queries}. */
  int id();

  QueryName name();

  /** What it is about, in an operator's words. */
  default String subject() {
    return switch (this) {
      case Events events -> events.index().type().name();
      case States states -> states.state().name();
      case Part part ->
          part.lookups().stream()
              .map(lookup -> lookup.query().subject())
              .distinct()
              .collect(Collectors.joining(", ", "the part about ", ""));
    };
  }

  /** Asks for the events that are filed under a key and pass the filter. */
  record Events(int id, QueryName name, Index index, List<FieldTest> filter) implements Query {
    /** Whether an event that has the obligation's key, and this position, passes the filter. */
    public boolean matches(Event event, int node, long epoch, int position, Values arguments) {
      return filter.isEmpty() || Filters.passes(filter, event, arguments.asEvent());
    }
  }

  /** Asks for the value of a state's key, and its changes. The key is in the declared order. */
  record States(int id, QueryName name, State state) implements Query {}

  /**
   * Asks one node for the verdict of a whole part of a rule, at the instance's epoch. It has no
   * key. The settler makes the lookups at itself, with {@link Values#asEvent} as their trigger.
   */
  record Part(int id, QueryName name, Formula formula, List<Lookup> lookups) implements Query {}
}
