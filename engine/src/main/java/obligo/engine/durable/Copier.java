package obligo.engine.durable;

import java.util.List;
import obligo.model.BadInput;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.protocol.InstanceId;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/** Copies the open instances of lasting rules to the store, epoch by epoch, from the journal. */
final class Copier {
  private final DurableContext context;
  private final PendingInstances pending;
  private final LastingRules rules;
  private final DurableOwner owner;
  private long next;
  private int nextEntry;
  private @Nullable List<Event> events;

  Copier(DurableContext context, PendingInstances pending, LastingRules rules, DurableOwner owner) {
    this.owner = owner;
    this.context = context;
    this.pending = pending;
    this.rules = rules;
    Progress.COPIED.forEach(context.tables(), (in, _) -> next = in.readVarint());
  }

  /** The first epoch that has not been copied whole. */
  long next() {
    return next;
  }

  void write() {
    Progress.COPIED.put(context.tables(), 0, out -> out.writeVarint(next));
  }

  /** Copies some of the epochs before this one, and returns the work done. */
  int copyUpTo(long end, int budget) {
    int work = 0;
    while (work < budget && next < end) {
      EpochInstances open = rules.isAnyLastingAt(next) ? pending.epochInstances(next) : null;
      if (open != null && nextEntry < open.size()) {
        work += open.isOpen(nextEntry) ? copy(open, nextEntry) : 0;
        nextEntry++;
      } else {
        work += open == null ? 0 : 1;
        next = Math.min(end, pending.firstPendingFrom(next + 1));
        nextEntry = 0;
        events = null;
      }
    }
    return work;
  }

  private int copy(EpochInstances open, int entry) {
    int copied = 0;
    for (int slot = 0; slot < open.slots(entry); slot++) {
      if (open.isOpen(entry, slot) && rules.isLasting(next, open.rule(entry, slot))) {
        var id = new InstanceId(next, entry, open.rule(entry, slot));
        owner.adopt(id, events().get(open.index(entry)), open.index(entry));
        copied++;
      }
    }
    return copied;
  }

  private List<Event> events() {
    events = events == null ? eventsOf(next, context.journal()) : events;
    return events;
  }

  static List<Event> eventsOf(long epoch, SavedEpochs journal) {
    if (epoch < journal.first()) {
      throw new BadInput(
          "neither the state store nor the journal has the open instances of epoch " + epoch);
    }
    return journal.read(epoch).events();
  }
}
