package obligo.verdicts.pending;

import java.util.List;
import obligo.language.Conditions;
import obligo.language.Formula;
import obligo.language.Rule;
import obligo.language.Truth;
import obligo.language.Value;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;

/**
 * Ends the instances of {@linkplain Batch#lateEvents late events} as they are declared. Their
 * windows would count from an epoch that is not the event's own, so those that need a window are
 * undecided. One report has both the declaration and the verdict, so no successor finds such an
 * instance open.
 */
public final class LateTriggers {
  public static final String REASON = "the triggering event came late";

  /** Each keeps its evidence in the heap until it is reported. */
  private static final int MOST_A_SLICE = 1 << 14;

  private LateTriggers() {}

  /** How many of so many instances may be in a slice that begins with this event. */
  public static int limitSlice(Batch epoch, int firstEvent, int mostInstances) {
    return firstEvent < epoch.lateEvents() ? Math.min(MOST_A_SLICE, mostInstances) : mostInstances;
  }

  /** For a slice that has just been declared. Returns the first of its entries that stays open. */
  public static int giveUp(
      PendingInstances pending, Batch epoch, EpochInstances instances, int firstEntry) {
    int entry = firstEntry;
    for (; entry < instances.size() && instances.index(entry) < epoch.lateEvents(); entry++) {
      Event trigger = epoch.events().get(instances.index(entry));
      List<Rule> rules = pending.rulebook().inForceAt(instances.epoch()).ruleSet().rules();
      var late = new Evidence(trigger, REASON);
      var broken = new Evidence(trigger, "the triggering event breaks the rule by itself");
      for (int slot = 0, slots = instances.slots(entry); slot < slots; slot++) {
        switch (truthInAnyEpoch(rules.get(instances.rule(entry, slot)).formula(), trigger)) {
          case TRUE -> pending.decide(instances, entry, slot, Verdict.MET, late);
          case FALSE -> pending.decide(instances, entry, slot, Verdict.BROKEN, broken);
          case UNKNOWN -> pending.decide(instances, entry, slot, Verdict.UNDECIDED, late);
        }
      }
    }
    return entry;
  }

  /** What the trigger's fields alone prove. */
  public static Truth truthInAnyEpoch(Formula formula, Event trigger) {
    var parts = formula.operands().stream().map(it -> truthInAnyEpoch(it, trigger));
    return switch (formula) {
      case Formula.Constant(boolean value) -> Truth.of(value);
      case Formula.Not(var operand) -> truthInAnyEpoch(operand, trigger).not();
      case Formula.And _ -> parts.reduce(Truth.TRUE, Truth::and);
      case Formula.Or _ -> parts.reduce(Truth.FALSE, Truth::or);
      case Formula.Implies(var premise, var conclusion) ->
          truthInAnyEpoch(premise, trigger).not().or(truthInAnyEpoch(conclusion, trigger));
      case Formula.Holds holds when holds.aggregates().findAny().isEmpty() ->
          Conditions.truth(
              holds.condition(),
              leaf -> Conditions.Reading.of(trigger, ((Value.BoundField) leaf).field()));
      default -> Truth.UNKNOWN;
    };
  }
}
