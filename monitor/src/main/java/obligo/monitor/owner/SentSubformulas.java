package obligo.monitor.owner;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import obligo.engine.heap.HeapShare;
import obligo.monitor.Budget;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Subformula;

/**
 * The subformulas that an owner has lately sent, for {@code explain}. Whether a part travels whole
 * depends on what its owner had measured, so it cannot be recomputed from the journals.
 */
public final class SentSubformulas {
  private static final int BYTES_AN_ENTRY = 48;
  private static final int PART_OF_THE_INSTANCES_SHARE = 64;
  private static final int MOST_ENTRIES = 1 << 18;

  /**
   * A subformula that was sent for the triggering event at this epoch and index.
   *
   * @param peer the participant that it was handed to
   * @param settler the participant that was to progress it
   */
  public record Entry(
      long epoch, int index, Plan plan, Subformula subformula, int peer, int settler) {}

  /** An entry as it is kept: by numbers, so that it does not keep an old plan. */
  private record Kept(long epoch, int index, int version, int subformula, int peer, int settler) {
    private boolean isOf(long itsEpoch, int itsIndex) {
      return epoch == itsEpoch && index == itsIndex;
    }
  }

  private final Deque<Kept> entries = new ArrayDeque<>();
  private final Plans plans;
  private final long capacity;
  private long completeFrom;

  SentSubformulas(Plans plans, Budget budget) {
    this.plans = plans;
    capacity =
        Math.min(
            MOST_ENTRIES,
            budget.bytesFor(HeapShare.INSTANCES) / PART_OF_THE_INSTANCES_SHARE / BYTES_AN_ENTRY);
  }

  /** What was sent for the events of earlier epochs may be missing. */
  void forgetBefore(long epoch) {
    completeFrom = Math.max(completeFrom, epoch);
  }

  void add(Entry sent) {
    entries.add(
        new Kept(
            sent.epoch,
            sent.index,
            sent.plan.version().number(),
            sent.subformula.id(),
            sent.peer,
            sent.settler));
    if (entries.size() > capacity) {
      Kept oldest = entries.remove();
      forgetBefore(oldest.epoch + 1);
      while (!entries.isEmpty() && entries.element().isOf(oldest.epoch, oldest.index)) {
        entries.remove();
      }
    }
  }

  /** The last sending of each subformula of an event's instances. Empty if that is not known. */
  Optional<List<Entry>> of(long epoch, int index) {
    Map<Subformula, Entry> latest = new LinkedHashMap<>();
    for (Kept each : entries) {
      if (each.isOf(epoch, index)) {
        Plan plan = plans.versionIfAtHand(each.version);
        if (plan == null) {
          return Optional.empty(); // To compile it again would hold up the node's verdicts.
        }
        var part = (Subformula) plan.query(each.subformula);
        latest.put(part, new Entry(epoch, index, plan, part, each.peer, each.settler));
      }
    }
    return latest.isEmpty() && epoch < completeFrom
        ? Optional.empty()
        : Optional.of(List.copyOf(latest.values()));
  }
}
