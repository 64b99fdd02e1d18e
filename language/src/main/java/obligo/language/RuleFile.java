package obligo.language;

/**
 * The text of one rule file.
 *
 * @param name what a diagnostic calls it
 */
public record RuleFile(String name, String text) {}
