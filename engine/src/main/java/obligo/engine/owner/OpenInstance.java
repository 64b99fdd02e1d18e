package obligo.engine.owner;

import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Verdict;
import obligo.verdicts.pending.Doubts;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;

/**
 * An instance on its way into a path.
 *
 * @param entry its trigger's place among the epoch's entries in the pending set
 * @param index its trigger's place among the epoch's events
 * @param rule a number in the version of its epoch
 * @param delay it is judged from so many epochs earlier, since its trigger came late
 */
public record OpenInstance(long epoch, int entry, int index, int rule, Event trigger, int delay) {
  public OpenInstance(long epoch, int entry, int index, int rule, Event trigger) {
    this(epoch, entry, index, rule, trigger, 0);
  }

  /** Gives it its verdict, unless it has one. The reason of a met one is dropped. */
  public void decide(PendingInstances pending, Verdict verdict, String reason) {
    decide(pending, verdict, reason, new Doubts.Basis(delay));
  }

  public void decide(PendingInstances pending, Verdict verdict, String reason, Doubts.Basis basis) {
    EpochInstances instances = pending.epochInstances(epoch);
    // While an instance moves to the store two paths hold it, and either may decide it first.
    int slot = instances != null && instances.isOpen(entry) ? instances.slotOf(entry, rule) : -1;
    if (instances != null && slot >= 0 && instances.isOpen(entry, slot)) {
      pending.decide(instances, entry, slot, verdict, new Evidence(trigger, reason, delay), basis);
    }
  }
}
