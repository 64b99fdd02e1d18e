package obligo.monitor.owner;

import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import obligo.monitor.plan.Plan;
import obligo.verdicts.docket.Page;

/** A census of the instances that wait for nodes that are behind. */
public final class Waits {
  /** A node, or a stand-in for some, and how far it has answered. */
  public interface Awaited {
    int node();

    long mark();

    default boolean isGroup() {
      return false;
    }
  }

  /** A mark that is this many epochs late is later than the promise allows. */
  static final int LATE_EPOCHS = 5;

  /** By the number of the rule: a monitor stands still while millions are counted. */
  private final Map<Awaited, IdentityHashMap<Plan, long[]>> counts = new HashMap<>();

  /** For each node, the number of instances by the name of their rule. */
  public SortedMap<Awaited, Map<String, Long>> bySource() {
    var named = new TreeMap<Awaited, Map<String, Long>>(Comparator.comparingInt(Awaited::node));
    forEach(
        (source, plan, rule, instances) ->
            named
                .computeIfAbsent(source, _ -> new TreeMap<>())
                .merge(plan.written(rule).name(), instances, Long::sum));
    return named;
  }

  Waits copy() {
    Waits copy = new Waits();
    forEach(copy::add);
    return copy;
  }

  void add(Awaited source, Plan plan, int rule, long instances) {
    row(source, plan)[rule] += instances;
  }

  /** Counts an entry's open instances in, with a sign of 1, or out again, with -1. */
  void addEntry(Awaited source, Plan plan, Page page, int entry, int sign) {
    long[] row = row(source, plan);
    for (int slot = 0; slot < page.slots(entry); slot++) {
      row[page.rule(entry, slot)] += page.isOpen(entry, slot) ? sign : 0;
    }
  }

  /** Nothing waits for this node any more. */
  void remove(Awaited source) {
    counts.remove(source);
  }

  private long[] row(Awaited source, Plan plan) {
    return counts
        .computeIfAbsent(source, _ -> new IdentityHashMap<>())
        .computeIfAbsent(plan, each -> new long[each.rules().size()]);
  }

  private interface Visitor {
    void accept(Awaited source, Plan plan, int rule, long instances);
  }

  private void forEach(Visitor visitor) {
    counts.forEach(
        (source, rows) ->
            rows.forEach(
                (plan, row) -> {
                  for (int rule = 0; rule < row.length; rule++) {
                    if (row[rule] > 0 && !source.isGroup()) {
                      visitor.accept(source, plan, rule, row[rule]);
                    }
                  }
                }));
  }
}
