package obligo.language;

/**
 * The text of one rule file.
 *
 * @param name what a diagnostic calls it
 */
public record Source(String name, String text) {}
