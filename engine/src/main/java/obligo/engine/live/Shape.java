package obligo.engine.live;

import obligo.logic.Formula;
import obligo.model.Epochs;
import obligo.planner.RulePlan;
import org.jspecify.annotations.Nullable;

/** What the rules with one formula have in common: their lookups, and their outlooks so far. */
final class Shape {
  /** Any one of those rules. */
  final RulePlan plan;

  final LiveLookup[] lookups;

  /** An instance of an earlier epoch looks back past epoch 0, so no outlook holds for it. */
  final long firstTabledEpoch;

  /** That of an instance with no matches, once it has been worked out. */
  @Nullable Outlook start;

  /** Grows with each instance, and pays for new outlooks. */
  int credit;

  Shape(RulePlan plan, LiveLookup[] lookups) {
    this.plan = plan;
    this.lookups = lookups;
    firstTabledEpoch = plan.readsTrigger() ? Epochs.FOREVER : reachBack(plan.formula());
  }

  /** No less than how many epochs before its own a formula reads. */
  private static long reachBack(Formula formula) {
    long own =
        switch (formula) {
          case Formula.Since since -> since.to();
          case Formula.Windowed window -> Math.max(0, -window.from());
          default -> 0;
        };
    return Epochs.plus(
        own, formula.operands().stream().mapToLong(Shape::reachBack).max().orElse(0));
  }
}
