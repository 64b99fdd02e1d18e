package obligo.language;

import java.util.List;
import obligo.model.EventType;
import obligo.model.Field;

/**
 * A declared state.
 *
 * @param id its place among the rule set's states
 * @param fromKey the key fields as {@code from} has them, in the declared order
 * @param toKey the same fields as {@code to} has them
 */
public record State(
    int id, String name, EventType from, List<Field> fromKey, EventType to, List<Field> toKey) {}
