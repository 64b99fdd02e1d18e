package obligo.node.watch;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import obligo.node.report.Counts;

/**
 * The answer to {@code GET /v1/counts}: verdicts by rule, as each process of the log has counted
 * them since it started.
 *
 * @param version the newest that any of them knows
 * @param missing the processes that did not answer, whose counts are left out
 */
public record RuleCounts(int version, Map<String, Counts> rules, List<String> missing) {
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
