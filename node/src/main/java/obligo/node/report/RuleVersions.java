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
   * A version, the first epoch whose instances it starts, how many rules it has, the rules whose
   * open instances were given up with it, and those that start later than it does.
   *
   * @param statesFrom the epoch from which the states that it adds are followed
   */
  public record Version(
      int version,
      long start,
      int rules,
      List<String> abandoned,
      List<LateRule> lateRules,
      long statesFrom) {}

  /** A rule that waits until the journals hold all that it reads, and its first epoch. */
  public record LateRule(String rule, long start) {
    public static List<LateRule> allOf(Rulebook.Version version, EpochOffset offset) {
      return version
          .starts()
          .lateRules()
          .mapToObj(
              rule ->
                  new LateRule(version.ruleName(rule), offset.external(version.starts().of(rule))))
          .toList();
    }
  }

  public static RuleVersions of(Rulebook rulebook, EpochOffset offset) {
    return new RuleVersions(
        rulebook.version(),
        rulebook.versions().stream()
            .map(
                each ->
                    new Version(
                        each.number(),
                        offset.external(each.start()),
                        each.summary().rules().size(),
                        each.abandoned(),
                        LateRule.allOf(each, offset),
                        offset.external(each.statesFrom())))
            .toList());
  }
}
