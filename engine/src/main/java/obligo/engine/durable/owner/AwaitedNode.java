package obligo.engine.durable.owner;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import obligo.engine.rules.StepReach;
import obligo.language.Place;
import obligo.logic.Formula;
import obligo.logic.Mentions;
import obligo.logic.SlotUse;
import obligo.planner.KeyPart;
import obligo.planner.Lookup;
import obligo.planner.RulePlan;

/**
 * Only one node's answers can let a rule's matches decide anything. So while that node is behind
 * them, they can wait at no cost to a verdict.
 *
 * @param steps the slots of the templates that they call for directly
 * @param question one of those, with no key
 * @param reach how far before its match a step can read
 */
record AwaitedNode(Set<Integer> steps, Lookup question, long reach) {
  static Optional<AwaitedNode> of(RulePlan rule) {
    List<Integer> binders =
        rule.lookups().stream()
            .map(Lookup::slot)
            .filter(slot -> rule.steps().binderSlots().contains(slot.intValue()))
            .toList();
    List<SlotUse> uses =
        SlotUse.of(rule.formula(), 0, 0).stream()
            .filter(use -> binders.contains(use.slot()))
            .toList();
    Set<Integer> slots = new HashSet<>();
    if (uses.size() != 1
        || !(uses.getFirst().reader() instanceof Formula.Some some)
        || !isReached(some, rule.formula())
        || !addSlots(some.body(), slots)) {
      return Optional.empty();
    }
    List<Lookup> steps =
        rule.steps().templates().stream().filter(each -> slots.contains(each.slot())).toList();
    if (steps.size() < slots.size()
        || steps.stream().map(Lookup::place).distinct().count() != 1
        || !steps.stream().allMatch(AwaitedNode::isAskedAlikeForEachMatch)) {
      return Optional.empty();
    }
    Lookup question = StoredSteps.lookupOf(rule, steps.getFirst().name(), -1);
    return Optional.of(new AwaitedNode(slots, question, new StepReach(rule).epochs()));
  }

  /** The first epoch that the steps of a match can read. */
  long firstReadFor(long epoch) {
    return Math.max(0, epoch - reach);
  }

  /** Whether it lies only in such operators as no stretch without a match can decide. */
  private static boolean isReached(Formula.Some some, Formula from) {
    return switch (from) {
      case Formula.Not _, Formula.And _, Formula.Or _ ->
          from.operands().stream().anyMatch(operand -> isReached(some, operand));
      case Formula.Sometime sometime -> sometime.operand().equals(some);
      default -> from.equals(some);
    };
  }

  /** Adds those that a body reads first. False if it may be decided with no answer for any. */
  private static boolean addSlots(Formula body, Set<Integer> slots) {
    switch (body) {
      case Formula.Count count -> slots.add(count.slot());
      case Formula.Nodes nodes -> slots.add(nodes.slot());
      case Formula.Some some -> slots.add(some.slot());
      default -> {
        return !body.operands().isEmpty()
            && body.operands().stream().allMatch(operand -> addSlots(operand, slots));
      }
    }
    return true;
  }

  /** A key that is absent matches nothing, which is known without asking. */
  private static boolean isAskedAlikeForEachMatch(Lookup template) {
    return !(template.place() instanceof Place.OfBound)
        && template.keyParts().stream()
            .noneMatch(
                part ->
                    part instanceof KeyPart.Computed(var value, _)
                        && Mentions.fields(value.leaves())
                            .anyMatch(each -> each.field().absenceSlot() >= 0));
  }
}
