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
  /** A version, the first epoch whose instances it starts, and how many rules it has. */
  public record Version(int version, long start, int rules) {}

  public static RuleVersions of(Rulebook rulebook, EpochOffset offset) {
    return new RuleVersions(
        rulebook.version(),
        rulebook.versions().stream()
            .map(
                each ->
                    new Version(
                        each.number(),
                        offset.external(each.start()),
                        each.ruleSet().rules().size()))
            .toList());
  }
}
