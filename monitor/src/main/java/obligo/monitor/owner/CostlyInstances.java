package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import obligo.monitor.plan.RulePlan;

/**
 * The instances that take long to progress, in a queue for each rule. They are served after all
 * others, and the rules take turns. So a costly rule or a hot key is late alone.
 */
final class CostlyInstances {
  /** One instance, since the time at which it was queued. */
  record Task(InstanceGroup group, int slot, long sinceMs) {}

  private static final long ORDINARY_WORK = 64;

  /** A long rule is not costly merely because a busy node starts many of its instances. */
  private static final long ORDINARY_WORK_A_WORD_OF_CODE = 3;

  private static final int SUSPICION_MS = 2_000;
  private static final int LONGEST_PAUSE_EPOCHS = 100;

  /** Whatever work is left, other rules wait no longer than this for their turn. */
  private static final long LONGEST_TURN_NANOS = 5_000_000;

  /**
   * Time that work takes beyond its price is paid for so many times over. The processor is then
   * slow or shared, and the threads that other rules need are waiting for it too.
   */
  private static final int PRICE_OF_AN_OVERRUN = 5;

  private final SequencedMap<RulePlan, Queue<Task>> byRule = new LinkedHashMap<>();

  /** Rules that have lately gone over their allowance, with the time until which that counts. */
  private final Map<RulePlan, Long> suspects = new HashMap<>();

  private final Map<RulePlan, Long> charges = new HashMap<>();
  private final long allowance;
  private final int epochMs;
  private final LongSupplier stopwatchNanos;
  private long chargedUntilMs = Long.MIN_VALUE;
  private long suspectsUntilMs = Long.MIN_VALUE;
  private double paidUntilMs = Double.NEGATIVE_INFINITY;

  /** A rule is costly if its instances take more than {@code allowance} in an epoch's time. */
  CostlyInstances(long allowance, int epochMs, LongSupplier stopwatchNanos) {
    this.stopwatchNanos = stopwatchNanos;
    this.allowance = allowance;
    this.epochMs = epochMs;
  }

  /** Counts the work of one instance's turn against its rule. An ordinary turn is free. */
  void charge(RulePlan rule, long work, long nowMs) {
    int[] code = rule.flat();
    if (work <= ORDINARY_WORK
        || (code != null && work <= ORDINARY_WORK_A_WORD_OF_CODE * code.length)) {
      return;
    }
    if (nowMs >= chargedUntilMs) {
      chargedUntilMs = nowMs + epochMs;
      charges.clear();
      suspects.values().removeIf(untilMs -> untilMs < nowMs);
    }
    if (charges.merge(rule, work, Long::sum) > allowance) {
      suspectsUntilMs = nowMs + SUSPICION_MS;
      suspects.put(rule, suspectsUntilMs);
    }
  }

  /** Lets the next turn come at once, however long the last ones took. */
  void forgiveDebt() {
    paidUntilMs = Double.NEGATIVE_INFINITY;
  }

  /** Whether any rule {@link #isBehind}. */
  boolean hasAny(long nowMs) {
    return !byRule.isEmpty() || nowMs <= suspectsUntilMs;
  }

  boolean isEmpty() {
    return byRule.isEmpty();
  }

  /** Whether the rule is under suspicion, or has instances left over from an earlier step. */
  boolean isBehind(RulePlan rule, long nowMs) {
    Queue<Task> queue = byRule.get(rule);
    return (queue != null && queue.element().sinceMs < nowMs)
        || suspects.getOrDefault(rule, Long.MIN_VALUE) >= nowMs;
  }

  /** An instance that is already queued keeps its place, and takes all its news in one turn. */
  void add(InstanceGroup group, int slot, long nowMs) {
    BitSet queued = group.queued == null ? new BitSet() : group.queued;
    group.queued = queued;
    if (!queued.get(slot)) {
      queued.set(slot);
      byRule
          .computeIfAbsent(requireNonNull(group.rules[slot]), _ -> new ArrayDeque<>())
          .add(new Task(group, slot, nowMs));
    }
  }

  /**
   * Runs some tasks, no faster than so much work in an epoch's time. {@code run} returns a task's
   * work.
   *
   * @return when to call again if nothing else happens
   */
  long serve(long workAStep, long workAnEpoch, long nowMs, ToLongFunction<Task> run) {
    // The work is paid for in time, and up to an epoch's worth may be done on credit.
    paidUntilMs = Math.max(paidUntilMs, (double) nowMs);
    if (paidUntilMs < nowMs + epochMs) {
      long startNanos = stopwatchNanos.getAsLong();
      long work = share(Math.min(workAStep, workAnEpoch), startNanos + LONGEST_TURN_NANOS, run);
      double priceMs = (double) work * epochMs / workAnEpoch;
      // Beyond an epoch, it was the whole process that stood still.
      double tookMs = Math.min((stopwatchNanos.getAsLong() - startNanos) / 1e6, epochMs);
      double overrunMs = workAnEpoch == Long.MAX_VALUE ? 0 : Math.max(0, tookMs - priceMs);
      paidUntilMs += priceMs + PRICE_OF_AN_OVERRUN * overrunMs;
      // One instance may take very long, and the others must not wait for ever on its account.
      paidUntilMs = Math.min(paidUntilMs, nowMs + (double) LONGEST_PAUSE_EPOCHS * epochMs);
    }
    return isEmpty() ? Long.MAX_VALUE : Math.max(nowMs, (long) paidUntilMs - epochMs + 1);
  }

  /** Gives each rule in turn an equal share of the budget. Returns the work that was done. */
  private long share(long budget, long untilNanos, ToLongFunction<Task> run) {
    long left = budget;
    boolean hasTime = true;
    while (left > 0 && hasTime && !byRule.isEmpty()) {
      long share = Math.max(1, left / byRule.size());
      var turn = byRule.pollFirstEntry();
      Queue<Task> queue = turn.getValue();
      long spent = 0;
      while (spent < share && hasTime && !queue.isEmpty()) {
        Task task = queue.remove();
        requireNonNull(task.group.queued).clear(task.slot);
        spent += 1 + run.applyAsLong(task);
        hasTime = stopwatchNanos.getAsLong() - untilNanos < 0;
      }
      left -= spent;
      if (!queue.isEmpty()) {
        byRule.put(turn.getKey(), queue);
      }
    }
    return budget - left;
  }

  /**
   * The rules whose oldest instance has waited since before this time, each with its queue's
   * length.
   */
  Map<String, Long> lateRules(long beforeMs) {
    Map<String, Long> counts = new TreeMap<>();
    for (Queue<Task> queue : byRule.values()) {
      if (queue.element().sinceMs < beforeMs) {
        for (Task task : queue) {
          if (task.group.isLive && task.group.rules[task.slot] != null) {
            task.group
                .ruleNumbers(task.slot)
                .forEach(rule -> counts.merge(task.group.plan.written(rule).name(), 1L, Long::sum));
          }
        }
      }
    }
    return counts;
  }
}
