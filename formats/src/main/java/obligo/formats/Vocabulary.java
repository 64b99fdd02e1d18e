package obligo.formats;

import obligo.model.Schema;
import obligo.model.Topology;

/**
 * What it takes to read or write an event: the declarations, and the names of the nodes.
 *
 * @param allowsUndeclared whether a batch may hold events of other types, which only take an index
 */
public record Vocabulary(Schema schema, Topology topology, boolean allowsUndeclared) {
  /** Allows declared types only. */
  public Vocabulary(Schema schema, Topology topology) {
    this(schema, topology, false);
  }

  /** With whichever schema is the later one. Events are only ever added. */
  public Vocabulary widened(Schema other) {
    return other.types().size() > schema.types().size()
        ? new Vocabulary(other, topology, allowsUndeclared)
        : this;
  }

  public String nodeName(int node) {
    return topology.nodes().get(node);
  }
}
