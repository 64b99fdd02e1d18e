package obligo.engine.rules;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import obligo.logic.Formula;
import obligo.logic.SlotUse;
import obligo.model.Epochs;
import obligo.planner.Lookup;
import obligo.planner.RulePlan;

/**
 * How far before an event that is bound around it any step of a rule can read. It is 0 for a chain
 * that only looks ahead, and as long as the first window for one that goes back {@code from} the
 * trigger.
 */
public final class StepReach {
  private final Set<Integer> templates;
  private final Map<Integer, Set<Integer>> bindersOfTemplates = new HashMap<>();
  private long epochs;

  /**
   * What is read lies from {@code back} epochs before an event to {@code ahead} epochs after it.
   */
  private record Range(long back, long ahead) {
    static final Range SAME = new Range(0, 0);

    Range widened(long from, long to) {
      return new Range(Epochs.plus(back, Math.max(0, -from)), Epochs.plus(ahead, Math.max(0, to)));
    }
  }

  /** A bound event, and where it lies from each that was bound before it. */
  private record Bound(int depth, int slot, List<Range> fromOuter) {}

  public StepReach(RulePlan rule) {
    templates = rule.steps().templates().stream().map(Lookup::slot).collect(Collectors.toSet());
    visit(rule.formula(), List.of(new Bound(0, -1, List.of())), List.of(Range.SAME));
  }

  /** It may be {@link Epochs#FOREVER}. */
  public long epochs() {
    return epochs;
  }

  /** The slots whose matches are bound around a template. */
  public Set<Integer> bindersOf(int template) {
    return bindersOfTemplates.getOrDefault(template, Set.of());
  }

  /** {@code here} says where the epoch that is being judged lies from each bound event. */
  private void visit(Formula formula, List<Bound> bound, List<Range> here) {
    switch (formula) {
      case Formula.Some some -> {
        List<Range> event = widened(here, some.from(), some.to());
        read(some.slot(), bound, event);
        visit(
            some.body(),
            with(bound, new Bound(some.depth(), some.slot(), event)),
            with(event, Range.SAME));
      }
      case Formula.From(int depth, var operand) -> visit(operand, bound, at(depth, bound));
      case Formula.Since since -> visitOperands(formula, bound, widened(here, -since.to(), 0));
      case Formula.Sometime sometime ->
          visitOperands(formula, bound, widened(here, sometime.from(), sometime.to()));
      case Formula.Until until ->
          visitOperands(formula, bound, widened(here, until.from(), until.to()));
      case Formula.Unless _ -> visitOperands(formula, bound, widened(here, 0, Epochs.FOREVER));
      case Formula.Not _, Formula.And _, Formula.Or _ -> visitOperands(formula, bound, here);
      default ->
          SlotUse.of(formula, 0, 0)
              .forEach(use -> read(use.slot(), bound, widened(here, use.first(), use.last())));
    }
  }

  private void visitOperands(Formula formula, List<Bound> bound, List<Range> here) {
    formula.operands().forEach(operand -> visit(operand, bound, here));
  }

  private void read(int slot, List<Bound> bound, List<Range> where) {
    // The trigger is no match, so it is never waited for.
    for (int inner = 1; inner < bound.size() && templates.contains(slot); inner++) {
      epochs = Math.max(epochs, where.get(inner).back());
      bindersOfTemplates.computeIfAbsent(slot, _ -> new HashSet<>()).add(bound.get(inner).slot());
    }
  }

  private static List<Range> at(int depth, List<Bound> bound) {
    int event = bound.stream().map(Bound::depth).toList().lastIndexOf(depth);
    List<Range> ranges = with(bound.get(event).fromOuter(), Range.SAME);
    for (Bound inner : bound.subList(event + 1, bound.size())) {
      Range reverse = inner.fromOuter().get(event);
      ranges = with(ranges, new Range(/* back= */ reverse.ahead(), /* ahead= */ reverse.back()));
    }
    return ranges;
  }

  private static List<Range> widened(List<Range> ranges, long from, long to) {
    return ranges.stream().map(range -> range.widened(from, to)).toList();
  }

  private static <T> List<T> with(List<T> list, T last) {
    return Stream.concat(list.stream(), Stream.of(last)).toList();
  }
}
