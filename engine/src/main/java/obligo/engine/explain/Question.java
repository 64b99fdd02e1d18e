package obligo.engine.explain;

import java.util.List;

/**
 * One atom of an instance, and the nodes that are asked about it.
 *
 * @param text the atom as those nodes see it: with the trigger's values, and no place
 * @param knownFrom the epoch of the event that gave its key or place; 0 if the trigger gave all
 */
public record Question(
    Lookup lookup, String text, boolean ofState, List<Integer> nodes, long knownFrom) {}
