package obligo.node.report;

import java.util.List;
import obligo.language.Rulebook;
import obligo.model.EpochOffset;

/**
 * The answer to {@code GET /v1/rules}.
 *
 * @param version the newest, which a change must name as its base
 */
public record RuleVersions(int version, List<Version> versions) {
  /**
   * A version, the first epoch whose instances it starts, how many rules it has, and the rules
   * whose open instances were given up with it.
   */
  public record Version(int version, long start, int rules, List<String> abandoned) {}

  public static RuleVersions of(Rulebook rulebook, EpochOffset offset) {
    return new RuleVersions(
        rulebook.version(),
        rulebook.versions().stream()
            .map(
                each ->
                    new Version(
                        each.number(),
                        offset.external(each.start()),
                        each.ruleSet().rules().size(),
                        each.abandoned()))
            .toList());
  }
}
