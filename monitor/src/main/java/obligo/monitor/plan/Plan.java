package obligo.monitor.plan;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import obligo.language.Rule;
import obligo.language.Rulebook.Version;
import obligo.monitor.logic.Forms;
import obligo.monitor.logic.Operands;

/**
 * One version, compiled. Rules, probes and operands each sit at the place of their number.
 *
 * @param strands that of each probe
 * @param bounded whether every rule has a deadline
 */
public record Plan(
    Version version,
    List<RulePlan> rules,
    Forms forms,
    List<Probe> probes,
    Strand[] strands,
    List<Operands> operands,
    Map<Operands, Integer> operandIds,
    StandingProbes standing,
    boolean bounded) {

  /** A rule as it was written. */
  public Rule written(int rule) {
    return version.ruleSet().rules().get(rule);
  }

  public int numberOf(Operands sides) {
    return Objects.requireNonNull(operandIds.get(sides));
  }

  /** How many epochs before its own an instance can read. */
  long lookBack() {
    return rules.stream().mapToLong(rule -> Math.max(0, -rule.reach().first())).max().orElse(0);
  }
}
