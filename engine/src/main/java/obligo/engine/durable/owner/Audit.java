package obligo.engine.durable.owner;

import java.util.Set;
import java.util.TreeSet;
import obligo.engine.CannotResume;
import obligo.engine.durable.rows.DurableContext;
import obligo.engine.durable.rows.Progress;
import obligo.language.Abandonments;
import obligo.protocol.InstanceId;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.shelf.InstanceList;
import obligo.verdicts.shelf.ShelfKey;

/**
 * Makes sure that a new monitor's store has a row for each copied instance that the log has open.
 * Each cut saves their number, which can only fall. If the log has more, it has gone back, as in a
 * copy whose folders are of different moments. Only then are they compared one by one.
 */
public final class Audit {
  private enum Stage {
    PENDING,
    SHELVED,
    OVER
  }

  private final DurableContext context;
  private final VerdictProducer producer;
  private final PendingInstances pending;
  private final Intake intake;
  private final DurableOwner owner;
  private final InstanceTable instances;
  private final InstanceId copied;
  private final Set<String> rulesWithoutRows = new TreeSet<>();
  private Stage stage = Stage.OVER;
  private long nextEpoch;
  private int nextEntry;
  private ShelfKey nextShelved = ShelfKey.FIRST;

  public Audit(
      DurableContext context,
      VerdictProducer producer,
      InstanceTable instances,
      Intake intake,
      DurableOwner owner) {
    this.instances = instances;
    this.context = context;
    this.producer = producer;
    this.intake = intake;
    this.owner = owner;
    pending = producer.pending();
    copied = Copier.saved(context.tables());
    // An earlier release's store has no count, and so vouches for none of them.
    long[] counted = {0};
    Progress.OPEN.forEach(context.tables(), (in, _) -> counted[0] = in.readVarint());
    if (InstanceId.firstOf(0).isBefore(copied)
        && (isAheadOfTheLog() || openBefore(copied) > counted[0])) {
      stage = Stage.PENDING;
    }
  }

  private boolean isAheadOfTheLog() {
    return pending.firstUndeclared() < copied.epoch();
  }

  /** Until then no stored instance may be judged, and none may be shelved. */
  public boolean isOver() {
    return stage == Stage.OVER;
  }

  /** Comes just before a cut, which has the instances before this one. */
  public void write(InstanceId end) {
    if (isOver()) {
      Progress.OPEN.put(context.tables(), 0, out -> out.writeVarint(openBefore(end)));
    }
  }

  private long openBefore(InstanceId end) {
    long open = producer.shelved().openInstances();
    for (long epoch = pending.firstPendingFrom(0);
        epoch < end.epoch();
        epoch = pending.firstPendingFrom(epoch + 1)) {
      open += pending.openInstances(epoch);
    }
    EpochInstances last = end.entry() > 0 ? pending.epochInstances(end.epoch()) : null;
    return open + (last == null ? 0 : last.openInstancesBefore(end.entry()));
  }

  /** Returns the work done. Throws {@link CannotResume} at its end, if a row is missing. */
  public int step(int budget) {
    return switch (stage) {
      case PENDING -> isAheadOfTheLog() ? 0 : checkPending(budget);
      case SHELVED -> checkShelved();
      case OVER -> 0;
    };
  }

  private int checkPending(int budget) {
    int work = 0;
    for (; work < budget && isCopied(nextEpoch, nextEntry); work++) {
      EpochInstances open = pending.epochInstances(nextEpoch);
      if (open == null || nextEntry >= open.size()) {
        nextEpoch = pending.firstPendingFrom(nextEpoch + 1);
        nextEntry = 0;
        continue;
      }
      for (int slot = 0; open.isOpen(nextEntry) && slot < open.slots(nextEntry); slot++) {
        if (open.isOpen(nextEntry, slot) && intake.takes(nextEpoch, open.rule(nextEntry, slot))) {
          check(
              new InstanceId(nextEpoch, nextEntry, open.rule(nextEntry, slot)),
              open.index(nextEntry));
        }
      }
      nextEntry++;
    }
    if (isCopied(nextEpoch, nextEntry)) {
      return work;
    }
    stage = Stage.SHELVED;
    return work + checkShelved();
  }

  private int checkShelved() {
    InstanceList page = producer.shelvedFrom(nextShelved);
    if (page == null) {
      return 0;
    }
    for (int place = 0; place < page.size(); place++) {
      ShelfKey key = page.key(place);
      nextShelved = key.next();
      if (isCopied(key.epoch(), key.entry())) {
        check(new InstanceId(key.epoch(), key.entry(), key.rule()), page.index(place));
      }
    }
    if (page.size() > 0 && isCopied(nextShelved.epoch(), nextShelved.entry())) {
      var _ = producer.shelvedFrom(nextShelved);
    } else if (rulesWithoutRows.isEmpty()) {
      stage = Stage.OVER;
    } else {
      throw CannotResume.withoutTheRowsOf(rulesWithoutRows);
    }
    return page.size();
  }

  private boolean isCopied(long epoch, int entry) {
    return new InstanceId(epoch, entry, 0).isBefore(copied);
  }

  /** An epoch that is declared again in other slices may give an entry to another event. */
  private void check(InstanceId id, int index) {
    StoredInstance row = instances.get(id);
    if (row != null && row.index == index) {
      return;
    }
    int version = context.plans().rulebook().inForceAt(id.epoch()).number();
    if (context.plans().isAbandoned(version, id.rule(), context.node(), id.epoch())) {
      owner.giveUp(id, Abandonments.REASON);
    } else {
      rulesWithoutRows.add(context.plans().version(version).rule(id.rule()).source().name());
    }
  }
}
