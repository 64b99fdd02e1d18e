package obligo.engine.catchup;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import obligo.engine.owner.SlowLanes;
import obligo.engine.owner.SlowLanes.Rule;
import obligo.model.Epochs;
import org.jspecify.annotations.Nullable;

/**
 * The new instances of rules that cannot keep up with those that they have. They are declared, but
 * are opened only once their rule's lane is empty. So they wait in the journal and the pending set,
 * and ask nothing of anybody.
 */
final class HeldRules {
  /** Some entries of an epoch, which hold so many instances of the rule. */
  static final class Range {
    final Rule rule;
    final long epoch;
    final int first;
    final int end;
    private long instances;

    private Range(Rule rule, long epoch, int first, int end) {
      this.rule = rule;
      this.epoch = epoch;
      this.first = first;
      this.end = end;
    }
  }

  private final SlowLanes lanes;

  /** Oldest first. A rule whose lane is overdue is here even if it has none yet. */
  private final Map<Rule, ArrayDeque<Range>> ranges = new LinkedHashMap<>();

  HeldRules(SlowLanes lanes) {
    this.lanes = lanes;
  }

  /** Begins to hold the rules whose lanes are overdue, and lets go of those that have caught up. */
  void review() {
    if (!lanes.isEmpty() || !ranges.isEmpty()) {
      ranges.values().removeIf(ArrayDeque::isEmpty);
      lanes.forEachOverdue((rule, _) -> ranges.computeIfAbsent(rule, _ -> new ArrayDeque<>()));
    }
  }

  /** Takes an instance of these entries and returns true, if its rule is held. */
  boolean holds(int version, int number, long epoch, int first, int end) {
    if (ranges.isEmpty()) {
      return false;
    }
    var rule = new Rule(version, number);
    ArrayDeque<Range> held = ranges.get(rule);
    if (held == null) {
      return false;
    }
    if (held.isEmpty() || held.getLast().epoch != epoch || held.getLast().first != first) {
      held.add(new Range(rule, epoch, first, end));
    }
    held.getLast().instances++;
    return true;
  }

  /** The oldest entries of a rule whose lane is empty, if there is one. Rules take turns. */
  @Nullable Range release() {
    for (var each : ranges.entrySet()) {
      Rule rule = each.getKey();
      ArrayDeque<Range> held = each.getValue();
      if (!held.isEmpty() && !lanes.isWaiting(rule)) {
        ranges.remove(rule);
        ranges.put(rule, held);
        return held.removeFirst();
      }
    }
    return null;
  }

  long firstEpoch() {
    return ranges.values().stream()
        .flatMap(ArrayDeque::stream)
        .mapToLong(range -> range.epoch)
        .min()
        .orElse(Epochs.FOREVER);
  }

  void forEach(ObjLongConsumer<Rule> visitor) {
    ranges
        .values()
        .forEach(held -> held.forEach(each -> visitor.accept(each.rule, each.instances)));
  }
}
