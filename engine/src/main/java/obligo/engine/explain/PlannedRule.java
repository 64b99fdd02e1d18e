package obligo.engine.explain;

import java.util.List;
import obligo.engine.rules.PlanCache;
import obligo.language.Rule;
import obligo.language.RuleSet;
import obligo.language.Window;
import obligo.logic.Formula;
import obligo.logic.SlotUse;
import obligo.model.Topology;
import obligo.planner.RulePlan;
import obligo.planner.SlotAtoms;

/** One rule, as the planner has compiled it. */
public final class PlannedRule implements ExplainedRule {
  final RulePlan plan;
  final SlotAtoms atoms;
  final Phrases phrases;

  private final Topology topology;
  private final Window reach;

  public PlannedRule(RuleSet among, Rule rule) {
    this(among, rule, among.topology());
  }

  /** The same, where events may name nodes that a later topology has added. */
  public PlannedRule(RuleSet among, Rule rule, Topology names) {
    this(names, PlanCache.compile(among.withRules(List.of(rule))).rule(0));
  }

  PlannedRule(Topology topology, RulePlan plan) {
    this.plan = plan;
    atoms = new SlotAtoms(plan);
    this.topology = topology;
    phrases = new Phrases(topology, plan.source().trigger());
    List<SlotUse> uses = SlotUse.of(plan.formula(), 0, 0);
    reach =
        new Window(
            uses.stream().mapToLong(SlotUse::first).min().orElse(0),
            uses.stream().mapToLong(SlotUse::last).max().orElse(0));
  }

  @Override
  public Rule rule() {
    return plan.source();
  }

  @Override
  public Topology topology() {
    return topology;
  }

  @Override
  public String formulaText() {
    return textOf(plan.formula(), 0);
  }

  @Override
  public Window reach() {
    return reach;
  }

  @Override
  public Proof proofOf(ExplainedInstance subject) {
    return new PlannedProof(this, subject);
  }

  String textOf(Formula formula, long epoch) {
    return new ResidualPrinter(plan, atoms, phrases, epoch).of(formula);
  }
}
