package obligo.model;

/**
 * A declared field.
 *
 * @param slot where an {@link Event} keeps the value: in its texts for a text, else in its words
 */
public record Field(String name, FieldType type, int slot) {}
