package obligo.engine.late;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import obligo.language.Rule;
import obligo.language.Rulebook;
import obligo.language.Truth;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.verdicts.pending.FormerRuleVerdict;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.triggers.Triggers;

/**
 * The rules that one epoch's late events triggered when they happened. No monitor follows a form
 * that has been changed or removed since, so only the trigger's own fields can decide that.
 */
public final class FormerRules {
  /** The reason of one that is broken. */
  public static final String REASON =
      "the triggering event came late, and breaks the rule as it was then";

  /**
   * The verdicts for the events up to {@code end} that have no instance in the pending set.
   *
   * @param end the first event that it had no room for, or the epoch's size
   */
  public record Slice(List<FormerRuleVerdict> verdicts, int end) {}

  private final PendingInstances pending;
  private final Batch epoch;
  private final Map<Integer, Triggers> triggersByVersion = new HashMap<>();
  private final Map<String, Integer> numbers = new HashMap<>();

  FormerRules(PendingInstances pending, Batch epoch) {
    this.pending = pending;
    this.epoch = epoch;
  }

  /** For the slice of this epoch that is to be declared next. */
  public static Slice nextSlice(PendingInstances pending, Batch epoch) {
    if (pending.restFrom() >= epoch.lateEvents()) {
      return new Slice(List.of(), epoch.events().size());
    }
    var rules = new FormerRules(pending, epoch);
    List<FormerRuleVerdict> verdicts = new ArrayList<>();
    for (int index = pending.restFrom(); index < epoch.lateEvents(); index++) {
      if (verdicts.size() >= LateTriggers.MOST_A_SLICE) {
        return new Slice(verdicts, index);
      }
      rules.addUndeclared(index, verdicts);
    }
    return new Slice(verdicts, epoch.events().size());
  }

  private void addUndeclared(int index, List<FormerRuleVerdict> verdicts) {
    Rulebook.Version now = pending.rulebook().inForceAt(epoch.epoch());
    if (earliest(index) >= now.start()) {
      return;
    }
    Map<Integer, Truth> truths = truthsThen(index);
    Arrays.stream(triggered(now, index, epoch.epoch())).forEach(truths::remove);
    truths.forEach(
        (rule, truth) -> {
          Evidence evidence = pending.toLog(verdictOf(truth), evidenceOf(truth, index));
          verdicts.add(
              new FormerRuleVerdict(epoch.epoch(), index, rule, verdictOf(truth), evidence));
        });
  }

  /**
   * What a late event's fields prove of each rule that it may have triggered when it happened, by
   * the rule's number where it is saved. If its time is not known exactly, all that it may have
   * been must agree.
   */
  Map<Integer, Truth> truthsThen(int index) {
    long first = earliest(index);
    long last = Math.max(0, epoch.epoch() - epoch.marks().delays().get(index).least());
    Rulebook book = pending.rulebook();
    List<Rulebook.Version> versions =
        book.versions().subList(book.inForceAt(first).number() - 1, book.inForceAt(last).number());
    Map<Integer, List<Truth>> inEach = new TreeMap<>();
    for (Rulebook.Version version : versions) {
      long end = Math.min(last, pending.endOfVersionAt(version.start()) - 1);
      for (int number : triggered(version, index, end)) {
        Rule rule = version.ruleSet().rules().get(number);
        boolean hadBegun = version.starts().of(number) <= Math.max(first, version.start());
        inEach
            .computeIfAbsent(numberNow(rule.name()), _ -> new ArrayList<>())
            .add(
                hadBegun
                    ? LateTriggers.truthInAnyEpoch(rule.formula(), epoch.events().get(index))
                    : Truth.UNKNOWN);
      }
    }
    Map<Integer, Truth> truths = new TreeMap<>();
    inEach.forEach(
        (rule, all) -> {
          boolean agree = all.size() == versions.size() && all.stream().distinct().count() == 1;
          truths.put(rule, agree ? all.getFirst() : Truth.UNKNOWN);
        });
    return truths;
  }

  static Verdict verdictOf(Truth truth) {
    return switch (truth) {
      case TRUE -> Verdict.MET;
      case FALSE -> Verdict.BROKEN;
      case UNKNOWN -> Verdict.UNDECIDED;
    };
  }

  Evidence evidenceOf(Truth truth, int index) {
    return new Evidence(
        epoch.events().get(index),
        truth == Truth.FALSE ? REASON : LateTriggers.REASON,
        LateTriggers.delayOf(epoch, index));
  }

  private long earliest(int index) {
    return Math.max(0, epoch.epoch() - epoch.marks().delays().get(index).most());
  }

  /** The rules of a version that the event triggers, and that have begun by that epoch. */
  private int[] triggered(Rulebook.Version version, int index, long by) {
    Event event = epoch.events().get(index);
    Triggers triggers =
        triggersByVersion.computeIfAbsent(
            version.number(), _ -> pending.triggersAt(version.start()));
    return Arrays.stream(triggers.rulesOf(event))
        .filter(rule -> version.starts().of(rule) <= by)
        .toArray();
  }

  private int numberNow(String rule) {
    if (numbers.isEmpty()) {
      pending
          .rulebook()
          .inForceAt(epoch.epoch())
          .ruleNames()
          .forEach(it -> numbers.put(it, numbers.size()));
    }
    return Objects.requireNonNull(numbers.get(rule));
  }
}
