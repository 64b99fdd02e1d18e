package obligo.monitor;

import java.util.Arrays;
import obligo.model.Batch;
import obligo.monitor.owner.EventOwner;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.pending.Selection;
import obligo.verdicts.triggers.TriggerCache;
import obligo.verdicts.triggers.Triggers;

/**
 * Keeps instances with no deadline from filling a node's pending set, here or in the log. No epoch
 * need ever free that room, so all the node's rules would stop. Once it is short, new epochs are
 * declared without those rules, whose instances wait in the journal until there is room.
 */
final class Postponement {
  /** Each run of postponed epochs takes room too. Beyond so many, the last one is prolonged. */
  private static final int MOST_RUNS = 1_000;

  private static final int RECOUNT_EVERY_MS = 2_000;

  private final VerdictProducer producer;
  private final InstanceRoom room;
  private final Budget budget;
  private long endlessEntries;
  private long recountAtMs = Long.MIN_VALUE;

  Postponement(VerdictProducer producer, InstanceRoom room, Budget budget) {
    this.producer = producer;
    this.room = room;
    this.budget = budget;
  }

  /** The rules to declare the next epoch with. */
  Selection selection(EventOwner owner, Batch epoch, long nowMs) {
    PendingInstances pending = producer.pending();
    return pending.selectionFor(
        pending.postponed().runs() >= MOST_RUNS
            || isShort(owner, nowMs)
            || (pending.restFrom() == 0 && wouldStopItsSlices(epoch)));
  }

  /**
   * Declares what is left of the first postponed epoch, if there is room.
   *
   * @param settled the last epoch that this node's settler has taken
   * @return its work, or 0 if there is nothing to do yet
   */
  long resumeSome(EventOwner owner, long settled, long nowMs) {
    PendingInstances pending = producer.pending();
    int mostInstances = instancesToResume();
    if (mostInstances == 0
        || pending.postponed().first() > settled
        || producer.congested()
        || !producer.logHasRoom()
        || isShort(owner, nowMs)) {
      return 0;
    }
    producer.writeNews(nowMs);
    long before = pending.openEntries();
    long work = owner.resume(mostInstances);
    endlessEntries += pending.openEntries() - before;
    return work;
  }

  private int instancesToResume() {
    PendingInstances pending = producer.pending();
    return pending.mayResume()
        ? budget.instancesToResume(pending.openInstances(pending.postponed().first()))
        : 0;
  }

  /** Whether its own instances with no deadline could keep its later slices waiting for good. */
  private boolean wouldStopItsSlices(Batch epoch) {
    Triggers triggers = producer.pending().triggersAt(epoch.epoch());
    TriggerCache rules = triggers.triggerCache();
    long atMost = (long) epoch.events().size() * rules.countWithNoDeadline();
    return !budget.hasRoomForASlice(atMost)
        && !budget.hasRoomForASlice(
            epoch.events().stream()
                .flatMapToInt(event -> Arrays.stream(triggers.rulesOf(event)))
                .filter(rule -> !rules.hasDeadline(rule))
                .count());
  }

  /** Room that other instances take is freed in time, so it is no reason to postpone any. */
  private boolean isShort(EventOwner owner, long nowMs) {
    return (room.isHalfBorrowed(producer.pending()) || producer.logIsShort())
        && areManyEndless(owner, nowMs);
  }

  private boolean areManyEndless(EventOwner owner, long nowMs) {
    PendingInstances pending = producer.pending();
    // A successor does not know what its entries are until it has opened them.
    if (owner.lasting().mayEndlessWait()
        || (owner.hasOldUnopened() && !pending.postponed().isEmpty())) {
      return true;
    }
    if (nowMs >= recountAtMs) {
      recountAtMs = nowMs + RECOUNT_EVERY_MS;
      endlessEntries = owner.lasting().countEndlessInMemory();
    }
    return endlessEntries > pending.openEntries() / 2;
  }
}
