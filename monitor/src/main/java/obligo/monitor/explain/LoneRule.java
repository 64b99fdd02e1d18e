package obligo.monitor.explain;

import java.util.List;
import java.util.stream.IntStream;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.monitor.plan.AtomProbe;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;

/**
 * One rule, compiled as if there were no others. Its probes then ask just what it needs, and every
 * process numbers them alike.
 */
public final class LoneRule {

  final Plan plan;
  final RulePlan compiled;
  final Wording wording;

  public LoneRule(RuleSet among, Rule rule) {
    RuleSet alone =
        new RuleSet(among.topology(), among.schema(), among.states(), List.of(rule), List.of());
    plan = new Plans(Rulebook.of(alone)).version(1);
    compiled = plan.rules().getFirst();
    wording = new Wording(plan, rule.trigger());
  }

  public Rule rule() {
    return plan.written(0);
  }

  public String triggerText() {
    return wording.trigger();
  }

  /** The formula as it is monitored, which may be simpler than it was written. */
  public String formulaText() {
    return wording.of(compiled.term());
  }

  List<AtomProbe> probes() {
    return IntStream.range(0, plan.probes())
        .mapToObj(plan::probe)
        .filter(AtomProbe.class::isInstance)
        .map(AtomProbe.class::cast)
        .toList();
  }
}
