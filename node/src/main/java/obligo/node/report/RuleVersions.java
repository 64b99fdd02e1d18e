package obligo.node.report;

import java.time.Instant;
import java.util.List;
import obligo.language.ChangeDetails;
import obligo.language.Rulebook;
import obligo.model.EpochOffset;
import org.jspecify.annotations.Nullable;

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
   * @param restatementsFrom the first epoch in which a restatement covers those states
   * @param madeAt in ISO 8601. The first version has no such time, nor has one from before format
   *     level 10
   */
  public record Version(
      int version,
      long start,
      int rules,
      List<String> abandoned,
      List<LateRule> lateRules,
      long statesFrom,
      long restatementsFrom,
      boolean startsNow,
      @Nullable String madeAt,
      @Nullable String by,
      @Nullable String why) {}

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
        rulebook.versions().stream().map(each -> versionOf(each, offset)).toList());
  }

  private static Version versionOf(Rulebook.Version version, EpochOffset offset) {
    ChangeDetails details = version.details();
    return new Version(
        version.number(),
        offset.external(version.start()),
        version.summary().rules().size(),
        version.abandoned(),
        LateRule.allOf(version, offset),
        offset.external(version.stateStart().epoch()),
        offset.external(version.stateStart().restatementsFrom()),
        details.startsNow(),
        details.madeAtMs() == 0 ? null : Instant.ofEpochMilli(details.madeAtMs()).toString(),
        details.by().isEmpty() ? null : details.by(),
        details.why().isEmpty() ? null : details.why());
  }
}
