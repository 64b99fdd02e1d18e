package obligo.planner;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import obligo.language.State;
import obligo.logic.Facts;
import obligo.model.Event;
import obligo.model.Field;
import org.jspecify.annotations.Nullable;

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
    };
  }

  /**
   * Asks for the events that are filed under a key and pass the filter.
   *
   * @param reported the fields that the answer gives of each match, for {@link Need#EVENTS}. It is
   *     null if counts will do
   */
  record Events(int id, QueryName name, Index index, Filter filter, @Nullable Report reported)
      implements Query {
    /** Whether an event that has the obligation's key, and this position, passes the filter. */
    public boolean matches(Event event, int node, long epoch, int position, Values arguments) {
      return filter.passes(event, node, epoch, position, arguments);
    }

    /** The fields of an event that {@link #matches} and {@link #report} read. */
    public List<Field> fieldsRead() {
      return Stream.concat(
              filter.fieldsRead().stream(),
              reported == null ? Stream.empty() : reported.projection().fields().stream())
          .distinct()
          .toList();
    }

    public boolean reportsEvents() {
      return reported != null;
    }

    /** What a settler sends of a match. */
    public Values report(Event match) {
      return requireNonNull(reported).projection().pack(match);
    }

    /**
     * One report that can be sent in place of two of the same node and epoch, such as their sum; or
     * null if both are needed.
     */
    public @Nullable Values merge(Values one, Values other) {
      return requireNonNull(reported).merge(one, other);
    }

    /** What an owner makes of a report, for {@link Facts#event}. */
    public Event eventOf(Values report) {
      return requireNonNull(reported).projection().unpack(report);
    }
  }

  /** Asks for the value of a state's key, and its changes. The key is in the declared order. */
  record States(int id, QueryName name, State state) implements Query {}
}
