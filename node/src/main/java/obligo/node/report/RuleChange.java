package obligo.node.report;

import java.util.List;
import obligo.language.Difference;
import obligo.sources.settings.SourceChange;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code POST /v1/rules}.
 *
 * @param version the new one, or the base if nothing was applied
 * @param start the new version's first epoch; absent if nothing was applied
 * @param extraLookBack how many epochs further back the new rules read. They may have to start that
 *     much later, since journals must first have kept as much
 * @param hastened the rules that were waiting for their history, and now start with the version
 */
public record RuleChange(
    int version,
    @Nullable Long start,
    long extraLookBack,
    List<RuleVersions.LateRule> lateRules,
    List<String> hastened,
    List<SourceChange> sources,
    Difference difference) {
  public RuleChange madeAs(int number, long firstEpoch, List<RuleVersions.LateRule> late) {
    return new RuleChange(number, firstEpoch, extraLookBack, late, hastened, sources, difference);
  }

  public boolean changesNothing() {
    return difference.changesNothing() && hastened.isEmpty() && sources.isEmpty();
  }
}
