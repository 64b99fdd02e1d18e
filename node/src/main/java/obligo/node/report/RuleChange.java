package obligo.node.report;

import java.util.List;
import obligo.language.Difference;
import org.jspecify.annotations.Nullable;

/**
 * The answer to {@code POST /v1/rules}.
 *
 * @param version the new one, or the base if nothing was applied
 * @param start the new version's first epoch; absent if nothing was applied
 * @param extraLookBack how many epochs further back the new rules read. They may have to start that
 *     much later, since journals must first have kept as much
 */
public record RuleChange(
    int version,
    @Nullable Long start,
    long extraLookBack,
    List<RuleVersions.LateRule> lateRules,
    Difference difference) {}
