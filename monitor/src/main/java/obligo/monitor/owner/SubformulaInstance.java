package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import java.util.List;
import obligo.language.Place;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.Status;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.plan.Subformula;
import org.jspecify.annotations.Nullable;

/** A subformula that another monitor has sent here to be judged. */
final class SubformulaInstance extends InstanceGroup {

  private final Subformula formula;
  private final IncomingObligation asked;

  SubformulaInstance(Plan plan, Subformula formula, IncomingObligation asked) {
    super(plan, asked.anchor(), asked.bindings(), new RulePlan[] {formula.body()});
    this.formula = formula;
    this.asked = asked;
  }

  @Override
  int nodeOf(Place place) {
    return !place.equals(formula.join().place()) && place instanceof Place.Addressed(var field)
        ? (int) bindings[field.slot()]
        : asked.nodes().get(0);
  }

  @Override
  void decide(int slot, CoreFormula.Truth truth, @Nullable String reason) {
    asked.setStatus(
        switch (truth) {
          case TRUE -> Status.TRUE;
          case FALSE -> Status.FALSE;
          case UNKNOWN -> Status.UNKNOWN;
        });
  }

  @Override
  void retire(int slot, String reason, GroupProgression progression) {

    asked.setStatus(Status.ABANDONED);
    forget(slot);
  }

  /** Its owner may have no more need of it, so only the owner can tell whether that matters. */
  @Override
  void lackThePast(int slot, GroupProgression progression) {
    asked.setStatus(Status.PAST_GONE);
    forget(slot);
  }

  @Override
  List<Integer> ruleNumbers(int slot) {
    return formula.rules();
  }

  /**
   * Answers from other nodes have used up the time that its own answer has. Their age does not
   * always show that, since a watermark that only rides along has none.
   */
  @Override
  boolean isUrgent() {
    return formula.settlerAsksOthers();
  }

  /** Its owner sends none to nodes that it knows to be far behind. */
  @Override
  boolean mayBeSpilled() {
    return false;
  }

  @Override
  long lastChance(int slot, Plans plans) {
    return FOREVER;
  }

  /** It does not know its owner, which may be a node that was spared. */
  @Override
  boolean isAbandonedFor(int rule, Plans plans) {
    return plans.abandonments().isAbandonedEverywhere(plan.version(), rule, anchor);
  }
}
