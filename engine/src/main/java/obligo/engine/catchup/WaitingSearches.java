package obligo.engine.catchup;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.Waits;
import obligo.engine.rules.Plans;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.planner.Plan;
import obligo.planner.RulePlan;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/**
 * The declared instances that search a group, and wait for the {@link SendWindow}. They are in the
 * journal and the pending set, and this only notes which entries were opened without them.
 */
final class WaitingSearches {
  /** Here and in the pending set. */
  private static final int RUN_BYTES = 512;

  private static final int PENDING_BYTES = 4;

  /** A short backlog keeps its events in this part of the room, and need not decode them again. */
  private static final double MOST_KEPT = 1.0 / 32;

  /** A rule is named to the operator if it has more than one in so many. */
  private static final int NAMED_PART = 16;

  /**
   * Entries of one epoch, from the first up to the end.
   *
   * @param saved the epoch, unless it must be read from the journal
   */
  record Run(long epoch, int first, int end, @Nullable Batch saved, long bytes) {}

  private final Plans plans;
  private final InstanceRoom room;

  /** In the order of their declaration. Only a postponed epoch comes after later ones. */
  private final Deque<Run> runs = new ArrayDeque<>();

  private final Int2ObjectMap<BitSet> rulesByVersion = new Int2ObjectOpenHashMap<>(1);
  private long bytes;
  private long takenAtMs = Long.MIN_VALUE;

  WaitingSearches(Plans plans, InstanceRoom room) {
    this.room = room;
    this.plans = plans;
  }

  /** The rules that search a group, of the version that is in force in an epoch. */
  BitSet rulesAt(long epoch) {
    return rulesByVersion.computeIfAbsent(
        plans.rulebook().inForceAt(epoch).number(),
        version ->
            plans.version(version).rules().stream()
                .filter(Plans::searchesAGroup)
                .mapToInt(RulePlan::number)
                .collect(BitSet::new, BitSet::set, BitSet::or));
  }

  boolean isEmpty() {
    return runs.isEmpty();
  }

  /** Takes so many instances, of an epoch's entries from the first up to the end. */
  void add(long epoch, Batch saved, int first, int end, int instances) {
    Run last = runs.peekLast();
    long more = (long) PENDING_BYTES * instances;
    if (last != null && last.epoch == epoch && last.end == first) {
      runs.removeLast();
      runs.add(new Run(epoch, last.first, end, last.saved, last.bytes + more));
      bytes += more;
    } else if (instances > 0) {
      boolean mayKeep = last == null || last.saved != null;
      long ofEvents = mayKeep ? bytesOf(saved) : 0;
      mayKeep &= room.partTakenBy(bytes + ofEvents) <= MOST_KEPT;
      more += RUN_BYTES + (mayKeep ? ofEvents : 0);
      runs.add(new Run(epoch, first, end, mayKeep ? saved : null, more));
      bytes += more;
    }
  }

  private static long bytesOf(Batch saved) {
    return saved.events().stream()
        .mapToLong(event -> InstanceRoom.bytesOf(event.words(), event.texts()))
        .sum();
  }

  /** The epoch of the run that is next to be taken. */
  long nextEpoch() {
    return runs.isEmpty() ? Epochs.FOREVER : runs.getFirst().epoch;
  }

  Run take(long nowMs) {
    takenAtMs = nowMs;
    Run run = runs.remove();
    bytes -= run.bytes;
    if (runs.isEmpty() && rulesByVersion.size() > 1) {
      rulesByVersion.clear();
    }
    return run;
  }

  boolean hasMovedSince(long timeMs) {
    return takenAtMs > timeMs;
  }

  long firstEpoch() {
    long first = Epochs.FOREVER;
    for (Run run : runs) {
      first = Math.min(first, run.epoch);
    }
    return first;
  }

  /** The heap that they take, by estimate. */
  long bytes() {
    return bytes;
  }

  /** The event types that start such instances in this epoch. */
  Set<Integer> typesAt(long epoch) {
    return Plans.typesOf(plans.inForceAt(epoch), rulesAt(epoch));
  }

  /** For an audit. */
  boolean has(long epoch, int entry, int rule) {
    return runs.stream()
            .anyMatch(run -> run.epoch == epoch && run.first <= entry && entry < run.end)
        && rulesAt(epoch).get(rule);
  }

  /** Names the few rules that have most of them, since those are what loads the routers. */
  void countWaits(PendingInstances pending, Waits waits) {
    Map<Plan, long[]> counts = new LinkedHashMap<>();
    for (Run run : runs) {
      long[] byRule =
          counts.computeIfAbsent(plans.inForceAt(run.epoch), plan -> new long[plan.rules().size()]);
      count(run, pending.epochInstances(run.epoch), byRule);
    }
    counts.forEach(
        (plan, byRule) -> {
          long all = LongStream.of(byRule).sum();
          IntStream.range(0, byRule.length)
              .filter(rule -> NAMED_PART * byRule[rule] > all)
              .forEach(rule -> waits.addCostly(plan.rule(rule).source().name(), byRule[rule]));
        });
  }

  private void count(Run run, @Nullable EpochInstances open, long[] byRule) {
    BitSet rules = rulesAt(run.epoch);
    for (int entry = run.first; open != null && entry < run.end; entry++) {
      for (int slot = 0; open.isOpen(entry) && slot < open.slots(entry); slot++) {
        int rule = open.rule(entry, slot);
        byRule[rule] += open.isOpen(entry, slot) && rules.get(rule) ? 1 : 0;
      }
    }
  }
}
