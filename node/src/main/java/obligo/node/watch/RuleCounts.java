package obligo.node.watch;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import obligo.node.report.Counts;

/**
 * The answer to {@code GET /v1/counts}: all verdicts that were ever logged, by rule.
 *
 * @param version the newest that any partition knows
 * @param missing what is left out, and why. If anything is, the counts are lower bounds
 */
public record RuleCounts(int version, Map<String, Counts> rules, List<String> missing) {
  /** From each rule's count for each verdict. */
  public static RuleCounts of(int version, Map<String, long[]> byRule, List<String> missing) {
    Map<String, Counts> rules = new TreeMap<>();
    byRule.forEach((rule, counts) -> rules.put(rule, Counts.of(counts)));
    return new RuleCounts(version, rules, missing);
  }

  public static RuleCounts sum(List<RuleCounts> parts) {
    Map<String, Counts> rules = new TreeMap<>();
    for (RuleCounts part : parts) {
      part.rules.forEach((rule, counts) -> rules.merge(rule, counts, Counts::plus));
    }
    return new RuleCounts(
        parts.stream().mapToInt(RuleCounts::version).max().orElse(0),
        rules,
        parts.stream().flatMap(part -> part.missing.stream()).toList());
  }
}
