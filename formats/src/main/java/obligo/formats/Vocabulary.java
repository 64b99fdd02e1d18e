package obligo.formats;

import java.util.Optional;
import obligo.model.EpochTimes;
import obligo.model.Schema;
import obligo.model.Topology;
import org.jspecify.annotations.Nullable;

/**
 * What it takes to read or write an event: the declarations, and the names of the nodes.
 *
 * @param allowsUndeclared whether a batch may hold events of other types, which only take an index
 * @param timetable present if epochs count from 1970, so that verdicts have times
 */
public record Vocabulary(
    Schema schema, Topology topology, boolean allowsUndeclared, Optional<EpochTimes> timetable) {
  /** For epochs that are only numbers. */
  public Vocabulary(Schema schema, Topology topology, boolean allowsUndeclared) {
    this(schema, topology, allowsUndeclared, Optional.empty());
  }

  /** Allows declared types only. */
  public Vocabulary(Schema schema, Topology topology) {
    this(schema, topology, false);
  }

  /** Whether those have an event or a node that this lacks. Both are only ever added. */
  public boolean lacksAnyOf(Schema events, Topology nodes) {
    return events.isLaterThan(schema) || nodes.nodes().size() > topology.nodes().size();
  }

  /** With whichever schema, and whichever topology, is the later one. */
  public Vocabulary widened(Schema events, Topology nodes) {
    return new Vocabulary(
        events.isLaterThan(schema) ? events : schema,
        nodes.nodes().size() > topology.nodes().size() ? nodes : topology,
        allowsUndeclared,
        timetable);
  }

  /** Whether what both have has the same numbers in each. Only a restore can make that false. */
  public boolean agreesWith(Vocabulary other) {
    int common = Math.min(topology.nodes().size(), other.topology.nodes().size());
    return schema.agreesWith(other.schema)
        && topology.nodes().subList(0, common).equals(other.topology.nodes().subList(0, common));
  }

  public Vocabulary withTimetable(Optional<EpochTimes> other) {
    return new Vocabulary(schema, topology, allowsUndeclared, other);
  }

  /** When an epoch begins, as JSON gives it. Null if epochs are no times of day. */
  public @Nullable String timeOf(long epoch) {
    return timetable.map(times -> times.startText(epoch)).orElse(null);
  }

  public String nodeName(int node) {
    return topology.name(node);
  }
}
