package obligo.engine.durable.owner;

import java.util.List;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Progress;
import obligo.engine.late.LateTriggers;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.SavedEpochs;
import obligo.model.Verdict;
import obligo.protocol.InstanceId;
import obligo.state.Tables;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/**
 * Copies the open instances that the {@link Intake} chooses to the store, entry by entry, from the
 * journal. The last epoch may be one that has yet to gain slices.
 */
public final class Copier {
  private final DurableContext context;
  private final PendingInstances pending;
  private final Intake intake;
  private final DurableOwner owner;
  private final long firstOwnEpoch;
  private long next;
  private int nextEntry;
  private boolean isWaiting;
  private @Nullable Batch saved;

  public Copier(
      DurableContext context, PendingInstances pending, Intake intake, DurableOwner owner) {
    this.owner = owner;
    this.context = context;
    this.pending = pending;
    this.intake = intake;
    firstOwnEpoch = pending.next();
    InstanceId position = saved(context.tables());
    next = position.epoch();
    nextEntry = position.entry();
    pending.reserveEntries(next, nextEntry);
  }

  /** Where a successor goes on. */
  static InstanceId saved(Tables tables) {
    InstanceId[] next = {InstanceId.firstOf(0)};
    Progress.COPIED.forEach(
        tables,
        (in, _) -> next[0] = new InstanceId(in.readVarint(), in.hasMore() ? in.readInt() : 0, 0));
    return next[0];
  }

  /** The first epoch that has not been copied whole. */
  public long next() {
    return next;
  }

  /** The instances of all earlier entries have been copied. */
  public InstanceId position() {
    return new InstanceId(next, nextEntry, 0);
  }

  /** Whether an epoch before this one has declared instances that it has yet to come to. */
  public boolean isBefore(long end) {
    if (next >= end || next < pending.firstUndeclared()) {
      return next < end;
    }
    EpochInstances open = intake.takesAny(next) ? pending.epochInstances(next) : null;
    return open != null && nextEntry < open.size();
  }

  /** Whether it has stopped for instances that may yet be decided without it. */
  public boolean isWaiting() {
    return isWaiting;
  }

  public void write() {
    save(context.tables(), position());
  }

  static void save(Tables tables, InstanceId position) {
    Progress.COPIED.put(
        tables,
        0,
        out -> {
          out.writeVarint(position.epoch());
          if (position.entry() > 0) {
            out.writeVarint(position.entry());
          }
        });
  }

  /**
   * Copies some of the epochs before this one, and returns the work done. It is an error if that is
   * beyond {@link PendingInstances#endOfThePartlyDeclared}.
   */
  public int copyUpTo(long end, int budget) {
    int work = 0;
    isWaiting = false;
    while (work < budget && next < end && context.tables().hasRoom()) {
      if (nextEntry == 0 && !intake.choose(next, pending)) {
        isWaiting = true;
        break;
      }
      EpochInstances open = intake.takesAny(next) ? pending.epochInstances(next) : null;
      if (open != null && next >= context.journal().next() && !context.journal().closed()) {
        break; // The journal was lost, and its ledger has yet to send this epoch again.
      } else if (open != null && nextEntry < open.size()) {
        pending.reserveEntries(next, open.size());
        work += open.isOpen(nextEntry) ? copy(open, nextEntry) : 0;
        nextEntry++;
      } else if (next >= pending.firstUndeclared()) {
        // The store may have been given shelved instances again, which have left the pending set.
        nextEntry = Math.max(nextEntry, pending.reservedEntries(next));
        break;
      } else {
        work += open == null ? 0 : 1;
        next =
            Math.min(Math.min(end, pending.firstUndeclared()), pending.firstPendingFrom(next + 1));
        nextEntry = 0;
        saved = null;
      }
    }
    return work;
  }

  private int copy(EpochInstances open, int entry) {
    int work = 0;
    for (int slot = 0; slot < open.slots(entry); slot++) {
      if (open.isOpen(entry, slot) && intake.takes(next, open.rule(entry, slot))) {
        int index = open.index(entry);
        int rule = open.rule(entry, slot);
        Event trigger = context.plans().inherited().trigger(next, index);
        trigger = trigger == null && index < events().size() ? events().get(index) : trigger;
        int delay =
            Math.max(
                context.plans().inherited().delay(next, index),
                saved == null ? 0 : LateTriggers.delayOf(saved, index));
        // Only an earlier monitor can have seen another event there.
        if (trigger != null && (next >= firstOwnEpoch || pending.triggers(next, rule, trigger))) {
          work += owner.adopt(new InstanceId(next, entry, rule), trigger, index, delay);
        } else {
          pending.decide(
              open,
              entry,
              slot,
              Verdict.UNDECIDED,
              new Evidence(null, PendingInstances.TRIGGER_LOST));
          work++;
        }
      }
    }
    return work;
  }

  private List<Event> events() {
    saved = saved == null ? read(next, context.journal()) : saved;
    return saved.events();
  }

  static Batch read(long epoch, SavedEpochs journal) {
    if (epoch < journal.first()) {
      throw new BadInput(
          "neither the state store nor the journal has the open instances of epoch " + epoch);
    }
    return epoch < journal.next() ? journal.read(epoch) : Batch.sealed(epoch, List.of());
  }
}
