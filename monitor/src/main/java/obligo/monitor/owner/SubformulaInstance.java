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

  /**
   * All its atoms have one place. If the rule does not name that, it is the node that was asked.
   */
  @Override
  int nodeOf(Place place) {
    return asked.nodes().get(0);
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

  @Override
  List<Integer> ruleNumbers(int slot) {
    return formula.rules();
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
}
