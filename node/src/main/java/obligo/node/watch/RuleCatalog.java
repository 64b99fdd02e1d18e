package obligo.node.watch;

import java.util.HashMap;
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
  /**
   * A rule that is not in the newest version is {@code removed}.
   *
   * @param earlier its earlier descriptions, each by the last version that had it
   */
  public record Entry(
      String name,
      String description,
      Map<String, String> labels,
      boolean removed,
      Map<Integer, String> earlier) {
    public Entry(String name, String description, Map<String, String> labels, boolean removed) {
      this(name, description, labels, removed, new HashMap<>());
    }
  }

  public static RuleCatalog of(Rulebook rulebook) {
    int newest = rulebook.versions().getLast().number();
    Map<String, Entry> entries = new LinkedHashMap<>();
    Map<String, String> later = new HashMap<>();
    for (Rulebook.Version version : rulebook.versions().reversed()) {
      for (Rule rule : version.ruleSet().rules()) {
        Entry entry =
            entries.computeIfAbsent(
                rule.name(),
                name ->
                    new Entry(name, rule.description(), rule.labels(), version.number() < newest));
        String next = later.put(rule.name(), rule.description());
        if (next != null && !next.equals(rule.description())) {
          entry.earlier.put(version.number(), rule.description());
        }
      }
    }
    return new RuleCatalog(newest, List.copyOf(entries.values()));
  }
}
