package obligo.monitor.explain;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import obligo.engine.explain.ExplainedInstance;
import obligo.engine.explain.ExplainedRule;
import obligo.engine.explain.Proof;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Rulebook;
import obligo.language.Window;
import obligo.model.Topology;
import obligo.monitor.plan.AtomQuery;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;

/**
 * One rule, compiled as if there were no others. Its queries then ask just what it needs, and every
 * process numbers them alike.
 */
public final class SingleRulePlan implements ExplainedRule {

  final Plan plan;
  final RulePlan compiled;
  final FormulaPrinter printer;

  public SingleRulePlan(RuleSet among, Rule rule) {
    RuleSet alone = among.withRules(List.of(rule));
    plan = new Plans(Rulebook.of(alone)).version(1);
    compiled = plan.rules().getFirst();
    printer = new FormulaPrinter(plan, rule.trigger());
  }

  @Override
  public Rule rule() {
    return plan.written(0);
  }

  @Override
  public Topology topology() {
    return plan.version().ruleSet().topology();
  }

  @Override
  public boolean mayTravel() {
    return compiled.subformulas().length > 0;
  }

  @Override
  public Window reach() {
    return new Window(compiled.reach().first(), compiled.reach().last());
  }

  @Override
  public Proof proofOf(ExplainedInstance subject) {
    return new OldProof(this, subject);
  }

  @Override
  public String formulaText() {
    return printer.of(compiled.formula());
  }

  /** The parts of the formula that may travel whole. */
  public List<String> subformulas() {
    return Arrays.stream(compiled.subformulas())
        .map(part -> printer.of(part.body().formula()))
        .toList();
  }

  List<AtomQuery> queries() {
    return IntStream.range(0, plan.queries())
        .mapToObj(plan::query)
        .filter(AtomQuery.class::isInstance)
        .map(AtomQuery.class::cast)
        .toList();
  }
}
