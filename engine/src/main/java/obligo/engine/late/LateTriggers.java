package obligo.engine.late;

import java.util.List;
import java.util.stream.IntStream;
import obligo.language.Conditions;
import obligo.language.Formula;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.language.Truth;
import obligo.language.Value;
import obligo.model.Batch;
import obligo.model.Deferred;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.SavedEpochs;
import obligo.model.Verdict;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;

/**
 * Ends those instances of {@linkplain Batch#lateEvents late events} that cannot be judged from the
 * event's own epoch, as they are declared. One report has both the declaration and the verdict, so
 * whatever a successor finds open is to be judged {@linkplain #delayOf so many} epochs earlier.
 */
public final class LateTriggers {
  public static final String REASON = "the triggering event came late";

  /** Each keeps its evidence in the heap until it is reported. */
  static final int MOST_A_SLICE = 1 << 14;

  /** Checkpoints and stored rows have room for this, which is most of a year. */
  private static final int LONGEST_DELAY = 1 << 28;

  private LateTriggers() {}

  /** By how many epochs an event happened before it was saved, or 0 if that is not known. */
  public static int delayOf(Batch epoch, int index) {
    Batch.Delay delay = index < epoch.lateEvents() ? epoch.marks().delays().get(index) : null;
    return delay == null ? 0 : exactly(delay.least(), delay.most());
  }

  /** The same for a range of delays. */
  public static int exactly(long least, long most) {
    return least == most && most < LONGEST_DELAY ? (int) most : 0;
  }

  /** How many of so many instances may be in a slice that begins with this event. */
  public static int limitSlice(Batch epoch, int firstEvent, int mostInstances) {
    return firstEvent < epoch.lateEvents() ? Math.min(MOST_A_SLICE, mostInstances) : mostInstances;
  }

  /** For a slice that has just been declared. */
  public static void giveUp(
      PendingInstances pending,
      SavedEpochs journal,
      Batch epoch,
      EpochInstances instances,
      int firstEntry) {
    var ownEpochs = new OwnEpochs(pending.owner(), journal);
    var former = new FormerRules(pending, epoch);
    for (int entry = firstEntry;
        entry < instances.size() && instances.index(entry) < epoch.lateEvents();
        entry++) {
      int index = instances.index(entry);
      if (epoch.marks().onlyPrecedesATwin(index)) {
        continue;
      }
      Event trigger = epoch.events().get(index);
      Rulebook.Version version = pending.rulebook().inForceAt(instances.epoch());
      Batch.Delay delay = epoch.marks().delays().get(index);
      long earliest = epoch.epoch() - delay.most();
      var late = new Evidence(trigger, REASON, delayOf(epoch, index));
      var broken = late.withReason("the triggering event breaks the rule by itself");
      var truthsThen = new Deferred<>(() -> former.truthsThen(index));
      for (int slot = 0, slots = instances.slots(entry); slot < slots; slot++) {
        int number = instances.rule(entry, slot);
        Rule rule = version.ruleSet().rules().get(number);
        if (version.starts().of(number) > earliest
            && !isInForce(rule, earliest, epoch.epoch(), pending.rulebook())) {
          Truth then = truthsThen.get().get(number);
          if (then == null) {
            pending.retract(instances, entry, slot);
          } else {
            pending.decide(
                instances,
                entry,
                slot,
                FormerRules.verdictOf(then),
                former.evidenceOf(then, index));
          }
          continue;
        }
        switch (truthInAnyEpoch(rule.formula(), trigger)) {
          case TRUE -> pending.decide(instances, entry, slot, Verdict.MET, late);
          case FALSE -> pending.decide(instances, entry, slot, Verdict.BROKEN, broken);
          case UNKNOWN -> {
            if (delayOf(epoch, index) == 0
                || earliest < 0
                || ownEpochs.mayNeedItsPlace(rule, trigger, earliest, delay.mayRepeat())) {
              pending.decide(instances, entry, slot, Verdict.UNDECIDED, late);
            }
          }
        }
      }
    }
  }

  /** Whether a rule of the last epoch's has had instances, in that form, since the first. */
  private static boolean isInForce(Rule rule, long first, long last, Rulebook rulebook) {
    long from = Math.max(0, first);
    Rulebook.Version then = rulebook.inForceAt(from);
    List<Rule> rules = then.ruleSet().rules();
    return IntStream.range(0, rules.size())
            .anyMatch(it -> rule.meansTheSameAs(rules.get(it)) && then.starts().of(it) <= from)
        && IntStream.range(then.number() + 1, rulebook.inForceAt(last).number())
            .allMatch(
                it ->
                    rulebook.version(it).ruleSet().rules().stream().anyMatch(rule::meansTheSameAs));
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
