package obligo.planner;

import java.util.Arrays;
import java.util.List;
import obligo.model.Event;

/** Finds the rules that the events of one node trigger. Only one thread may use it. */
public final class Triggers {
  private final TriggerTree[] trees;
  private final long[][] allowed;
  private final long[] codes;

  Triggers(List<TriggerTree> byType, int node) {
    trees = byType.toArray(TriggerTree[]::new);
    allowed = byType.stream().map(tree -> tree.allowedAt(node)).toArray(long[][]::new);
    codes = new long[byType.stream().mapToInt(TriggerTree::testedFields).max().orElse(0)];
  }

  /**
   * Puts the rules' numbers at the start of an array, in ascending order, and returns how many
   * there are. The array must have room for all the rules of the plan.
   */
  public int match(Event event, int[] rules) {
    int type = event.type();
    if (type < 0 || type >= trees.length) {
      return 0;
    }
    int count = trees[type].match(event, allowed[type], codes, rules);
    if (count > 1) {
      Arrays.sort(rules, 0, count);
    }
    return count;
  }
}
