package obligo.engine.durable.owner;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.rules.Plans;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.SavedEpochs;
import obligo.planner.Lookup;
import obligo.protocol.InstanceId;
import obligo.state.Tables;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.ShelfKey;
import obligo.verdicts.shelf.ShelvedSet;
import obligo.verdicts.triggers.Triggers;

/**
 * After a partition's loss, puts the instances that may be open before its cut back on the log's
 * shelf, in order: the store's rows, and for later epochs those that the journal's events trigger.
 * The {@link Judge} retracts any that may have had its verdict. The shelf's end tells a successor
 * where to go on.
 */
public final class Salvager {
  /** Added to an event's index, this is an entry that no pending set has used. */
  private static final int FIRST_ENTRY = 1 << 30;

  private static final int ROWS_A_PAGE = 1024;

  private record Instance(int index, int rule) {}

  private final SavedEpochs journal;
  private final Tables tables;
  private final PendingInstances pending;
  private final ShelvedSet shelved;
  private final InstanceTable instances;
  private final Intake intake;
  private final DurableOwner owner;
  private final long cut;
  private final long copied;
  private final Plans plans;
  private final long readThrough;

  /** No instance of a short rule before this epoch reads one that a lost verdict could not. */
  private final long shortOnesFrom;

  /** Those that have rows already, in the epoch that is being read. It was copied in part. */
  private final Set<Instance> withRows = new HashSet<>();

  /** How far ahead its rules read. */
  private final Map<Integer, Long> reachOfRule = new HashMap<>();

  private Batch read = Batch.sealed(0, List.of());
  private boolean isReading;
  private int nextEvent;

  public Salvager(
      DurableContext context,
      VerdictProducer producer,
      InstanceTable instances,
      Intake intake,
      DurableOwner owner) {
    journal = context.journal();
    tables = context.tables();
    pending = producer.pending();
    shelved = producer.shelved();
    this.instances = instances;
    this.intake = intake;
    this.owner = owner;
    cut = shelved.lostVerdicts().cut();
    copied = Math.min(cut, Copier.saved(tables).epoch());
    plans = context.plans();
    readThrough = shelved.lostVerdicts().readThrough();
    shortOnesFrom = readThrough - 2 * context.durability().ageEpochs();
  }

  /** The first epoch that it has not finished, or {@link Epochs#FOREVER}. */
  public long next() {
    long epoch = shelved.nextKey().epoch();
    return epoch < cut ? epoch : Epochs.FOREVER;
  }

  /** Until then no row may be judged, since its verdict would go nowhere. */
  public boolean hasReturnedTheRows() {
    return next() >= copied;
  }

  /** Returns the work done. */
  public int step(int budget) {
    int work = 0;
    while (work < budget && next() != Epochs.FOREVER) {
      long epoch = next();
      if (!hasReturnedTheRows()) {
        work += returnSomeRows(budget);
      } else if (!tables.hasRoom() || (epoch >= journal.next() && !journal.closed())) {
        break;
      } else {
        work += isReading ? returnNextEvent() : begin(epoch);
      }
    }
    return work;
  }

  private int returnSomeRows(int budget) {
    ShelfKey from = shelved.nextKey();
    InstanceTable.Page page = instances.scan(idOf(from), InstanceId.firstOf(copied), budget);
    page.rows().forEach(this::returnRow);
    shelved.returnNoneBefore(
        page.isLast() ? ShelfKey.firstOf(copied) : keyOf(page.rows().getLast().id).next());
    return 1 + page.rows().size();
  }

  private int begin(long epoch) {
    int work = 1;
    withRows.clear();
    reachOfRule.clear();
    for (InstanceId from = InstanceId.firstOf(epoch); from.epoch() == epoch; ) {
      InstanceTable.Page page =
          instances.scan(from, StepOrder.afterInstancesOf(epoch), ROWS_A_PAGE);
      for (StoredInstance row : page.rows()) {
        withRows.add(new Instance(row.index, row.id.rule()));
        returnRow(row);
        work++;
      }
      from = page.isLast() ? InstanceId.firstOf(epoch + 1) : page.rows().getLast().id.next();
    }
    if (epoch >= journal.next()) {
      goTo(cut);
    } else if (epoch < journal.released()) {
      // An epoch is released only once the store has all its open instances.
      goTo(journal.released());
    } else if (epoch < shortOnesFrom && !intake.takesAny(epoch)) {
      long change = Math.min(pending.endOfVersionAt(epoch), intake.nextChangeAfter(epoch));
      goTo(Math.min(change, shortOnesFrom));
    } else {
      read = journal.read(epoch);
      // A late trigger's instance may have been given up as it was declared.
      nextEvent = read.lateEvents();
      isReading = true;
    }
    return work;
  }

  private void returnRow(StoredInstance row) {
    if (row.step == null && !keyOf(row.id).isBefore(shelved.nextKey())) {
      shelved.takeBack(keyOf(row.id), row.index);
    }
  }

  private int returnNextEvent() {
    long epoch = next();
    if (nextEvent >= read.events().size()) {
      goTo(epoch + 1);
      return 1;
    }
    int index = nextEvent++;
    Event event = read.events().get(index);
    Triggers triggers = pending.triggersAt(epoch);
    int work = 1;
    for (int rule : triggers.rulesOf(event)) {
      var key = new ShelfKey(epoch, FIRST_ENTRY + index, rule);
      if (triggers.version().starts().of(rule) <= epoch
          && (intake.takes(epoch, rule) || readsBeyondTheLoss(epoch, rule))
          && !key.isBefore(shelved.nextKey())
          && !withRows.contains(new Instance(index, rule))) {
        shelved.takeBack(key, index);
        work += owner.adopt(idOf(key), event, index, 0);
      }
    }
    return work;
  }

  /** Any other instance of a short rule would only be retracted. */
  private boolean readsBeyondTheLoss(long epoch, int rule) {
    return reachOfRule.computeIfAbsent(
            rule,
            _ ->
                Plans.allLookups(plans.inForceAt(epoch).rule(rule))
                    .mapToLong(Lookup::last)
                    .max()
                    .orElse(0))
        > readThrough - epoch;
  }

  private void goTo(long epoch) {
    isReading = false;
    read = Batch.sealed(0, List.of());
    shelved.returnNoneBefore(ShelfKey.firstOf(Math.min(epoch, cut)));
  }

  private static InstanceId idOf(ShelfKey key) {
    return new InstanceId(key.epoch(), key.entry(), key.rule());
  }

  private static ShelfKey keyOf(InstanceId id) {
    return new ShelfKey(id.epoch(), id.entry(), id.rule());
  }
}
