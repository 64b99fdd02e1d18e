package obligo.verdicts.pending;

import obligo.model.Batch;
import obligo.model.Evidence;
import obligo.model.Verdict;

/**
 * Ends the instances of {@linkplain Batch#lateEvents late events} as they are declared. Their
 * windows would count from an epoch that is not the event's own. One report has both the
 * declaration and the verdict, so no successor finds such an instance open.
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
      var evidence = new Evidence(epoch.events().get(instances.index(entry)), REASON);
      for (int slot = 0, slots = instances.slots(entry); slot < slots; slot++) {
        pending.decide(instances, entry, slot, Verdict.UNDECIDED, evidence);
      }
    }
    return entry;
  }
}
