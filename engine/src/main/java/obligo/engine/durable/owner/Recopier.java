package obligo.engine.durable.owner;

import java.util.List;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.late.LateTriggers;
import obligo.migration.OldInstances;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.protocol.InstanceId;
import obligo.state.Tables;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.ShelfKey;
import org.jspecify.annotations.Nullable;

/**
 * Gives a store that was lost or is old the shelved instances that it lacks. The log says which are
 * open, a page at a time, and the journal has their triggers.
 */
public final class Recopier {
  private static final Batch NOTHING = Batch.sealed(0, List.of());

  private final SavedEpochs journal;
  private final OldInstances inherited;
  private final Tables tables;
  private final VerdictProducer producer;
  private final DurableOwner owner;
  private ShelfKey next;
  private @Nullable InstanceList page;
  private int place;
  private long epochRead = -1;
  private Batch saved = NOTHING;

  /** The store has the open instances before {@code copied}. */
  public Recopier(
      DurableContext context, VerdictProducer producer, DurableOwner owner, InstanceId copied) {
    journal = context.journal();
    inherited = context.plans().inherited();
    tables = context.tables();
    this.producer = producer;
    this.owner = owner;
    ShelfKey first =
        ShelfKey.max(
            new ShelfKey(copied.epoch(), copied.entry(), 0),
            ShelfKey.firstOf(producer.shelved().firstEpoch()));
    next = first.isBefore(producer.shelved().nextKey()) ? first : ShelfKey.firstOf(Epochs.FOREVER);
  }

  /** The first epoch of which the store may lack a shelved instance, or {@link Epochs#FOREVER}. */
  public long next() {
    return next.epoch();
  }

  /** Returns the work done. */
  public int step(int budget) {
    int work = 0;
    while (work < budget && next() != Epochs.FOREVER && tables.hasRoom()) {
      if (page == null || place == page.size()) {
        page = producer.shelvedFrom(next);
        place = 0;
      }
      if (page != null && page.size() == 0) {
        next = ShelfKey.firstOf(Epochs.FOREVER);
        saved = NOTHING;
      } else if (page != null && (journal.closed() || page.epoch(place) < journal.next())) {
        ShelfKey key = page.key(place);
        work += copy(key, page.index(place++));
        next = key.next();
      } else {
        break; // It waits for the log, or for the ledger to send the epoch again.
      }
    }
    return work;
  }

  private int copy(ShelfKey key, int index) {
    var id = new InstanceId(key.epoch(), key.entry(), key.rule());
    List<Event> all = eventsOf(key.epoch());
    Event trigger = inherited.trigger(key.epoch(), index);
    trigger = trigger == null && index < all.size() ? all.get(index) : trigger;
    if (trigger != null && producer.pending().triggers(key.epoch(), key.rule(), trigger)) {
      int delay = Math.max(LateTriggers.delayOf(saved, index), inherited.delay(key.epoch(), index));
      return owner.adopt(id, trigger, index, delay);
    }
    owner.giveUp(id, PendingInstances.TRIGGER_LOST);
    return 1;
  }

  /** The journal has dropped an epoch only if an operator has accepted the loss of the store. */
  private List<Event> eventsOf(long epoch) {
    if (epoch != epochRead) {
      saved = epoch < journal.first() ? NOTHING : Copier.read(epoch, journal);
      epochRead = epoch;
    }
    return saved.events();
  }
}
