package obligo.engine.live;

import obligo.logic.Formula;
import obligo.model.Epochs;
import obligo.planner.RulePlan;
import org.jspecify.annotations.Nullable;

/** What the rules that differ only in their triggers have in common. */
final class Shape {
  /** Any one of those rules. */
  final RulePlan plan;

  final LiveLookup[] lookups;

  /** Null if the formula reads its trigger's fields, and so differs for each instance. */
  private final @Nullable Outlook start;

  /** An instance of an earlier epoch looks back past epoch 0, so no outlook holds for it. */
  private final long firstTabledEpoch;

  Shape(RulePlan plan, LiveLookup[] lookups, @Nullable Outlook start) {
    this.plan = plan;
    this.lookups = lookups;
    this.start = start;
    firstTabledEpoch = reachBack(plan.formula());
  }

  /** That of a new instance which has asked all its lookups, or null if it must be evaluated. */
  @Nullable Outlook outlookAt(long epoch) {
    return epoch < firstTabledEpoch ? null : start;
  }

  /** Reads what opening an instance will: see {@link obligo.model.Prefetch}. */
  long prefetch() {
    long sum = start == null || start.needs == null ? 0 : start.needs.length;
    for (LiveLookup lookup : lookups) {
      sum += lookup.first() + lookup.ask().nodeSlot;
    }
    return sum;
  }

  /** No less than how many epochs before its own a formula reads. */
  static long reachBack(Formula formula) {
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
