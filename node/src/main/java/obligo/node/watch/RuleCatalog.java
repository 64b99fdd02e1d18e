package obligo.node.watch;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.language.Rule;
import obligo.language.Rulebook;

/**
 * The answer to {@code GET /v1/catalog}: each rule that has ever been in force, as it last was.
 *
 * @param version the newest
 */
public record RuleCatalog(int version, List<Entry> rules) {
  /** A rule that is not in the newest version is {@code removed}. */
  public record Entry(
      String name, String description, Map<String, String> labels, boolean removed) {}

  public static RuleCatalog of(Rulebook rulebook) {
    int newest = rulebook.versions().getLast().number();
    Map<String, Entry> entries = new LinkedHashMap<>();
    for (Rulebook.Version version : rulebook.versions().reversed()) {
      for (Rule rule : version.ruleSet().rules()) {
        entries.putIfAbsent(
            rule.name(),
            new Entry(rule.name(), rule.description(), rule.labels(), version.number() < newest));
      }
    }
    return new RuleCatalog(newest, List.copyOf(entries.values()));
  }
}
