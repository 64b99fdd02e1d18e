package obligo.node.watch;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.language.Rule;
import obligo.language.Rulebook;

/**
 * The answer to {@code GET /v1/catalog}: each rule that has ever been in force, as it last was.
 *
 * @param version of the newest edition
 */
public record Catalog(int version, List<Entry> rules) {
  /** A rule that is not in the newest edition is {@code removed}. */
  public record Entry(
      String name, String description, Map<String, String> labels, boolean removed) {}

  public static Catalog of(Rulebook rulebook) {
    int newest = rulebook.editions().getLast().version();
    Map<String, Entry> entries = new LinkedHashMap<>();
    for (Rulebook.Edition edition : rulebook.editions().reversed()) {
      for (Rule rule : edition.ruleSet().rules()) {
        entries.putIfAbsent(
            rule.name(),
            new Entry(rule.name(), rule.description(), rule.labels(), edition.version() < newest));
      }
    }
    return new Catalog(newest, List.copyOf(entries.values()));
  }
}
