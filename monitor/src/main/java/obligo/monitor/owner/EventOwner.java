package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.SavedEpochs;
import obligo.model.Verdict;
import obligo.monitor.logic.Term;
import obligo.monitor.plan.Plans;
import obligo.verdicts.Docket;
import obligo.verdicts.Page;
import org.jspecify.annotations.Nullable;

/**
 * Owns the instances that one node's events trigger. Each open entry of its docket is a case in
 * memory, or on the shelf, or still to be recovered after a restart.
 */
public final class EventOwner {
  /**
   * When cases leave memory.
   *
   * @param liveCases how many may stay although they are overdue
   * @param overdueEpochs how late a progress mark must be before its node counts as away
   */
  public record Limits(int liveCases, int overdueEpochs) {}

  private static final int MOST_PASSED_OVER = 60_000;

  private final LocalSource local;
  private final SavedEpochs journal;
  private final Plans plans;
  private final Docket docket;
  private final Limits limits;
  private final Cases cases;
  private final Shelf shelf = new Shelf();
  private final NavigableMap<Long, Page> unrecovered = new TreeMap<>();
  private final BatchBytes events;
  private long lastShelving;
  private long shelvingFrom = Long.MIN_VALUE;
  private int versionSeen = 1;

  public EventOwner(
      LocalSource local,
      IntFunction<Source> remote,
      Shortcuts shortcuts,
      SavedEpochs journal,
      Plans plans,
      Docket docket,
      Limits limits) {
    this.local = local;
    this.journal = journal;
    this.plans = plans;
    this.docket = docket;
    this.limits = limits;
    this.cases =
        new Cases(
            local.node(),
            plans,
            docket,
            node -> node == local.node() ? local : remote.apply(node),
            shortcuts,
            limits.overdueEpochs);
    docket.pages().forEach(page -> unrecovered.put(page.epoch(), page));
    int nodes = plans.rulebook().editions().getFirst().ruleSet().topology().nodes().size();
    this.events = new BatchBytes(plans.rulebook().schema(), nodes);
  }

  public long shelved() {
    return shelf.size();
  }

  /** Whether memory holds far more cases than it should. */
  public boolean crowded() {
    return cases.size() > 2L * limits.liveCases;
  }

  /** Starts the instances of the next epoch that is not yet declared. Returns its work. */
  public long declareNext() {
    Batch epoch = journal.read(docket.next());
    Page page = docket.declare(epoch.epoch(), epoch.events());
    if (epoch.through() > epoch.epoch()) {
      docket.declare(epoch.through(), List.of());
    }
    if (page == null) {
      return 1;
    }
    Case.Sheet sheet = cases.sheetOf(page);
    for (int entry = 0; entry < page.size(); entry++) {
      cases.open(sheet, entry, epoch.events().get(page.index(entry)));
    }
    return 1 + progress();
  }

  /**
   * Brings one page's entries back into memory, if any are ready. After a restart the newest come
   * first, since old ones are likely to wait for long in any case.
   *
   * @return its work, or 0
   */
  public long reopenSome() {
    if (unrecovered.floorKey(local.mark()) instanceof Long epoch) {
      Page lost = Objects.requireNonNull(unrecovered.remove(epoch));
      return reopen(
          lost, IntStream.range(0, lost.size()).filter(entry -> !cases.holds(lost, entry)));
    }
    Shelf.Bundle ready = shelf.takeReady();
    return ready == null ? 0 : reopen(ready.page, ready.entries.intStream());
  }

  /** Progresses the cases that have news. Returns its work. */
  public long progress() {
    long epoch = docket.next() - 1;
    if (versionSeen != plans.latestVersion()) {
      versionSeen = plans.latestVersion();
      wakeAll(epoch);
    }
    cases.replaceDissolved();
    long work = local.settle() + cases.progressWoken();
    if (cases.size() > limits.liveCases && epoch > lastShelving + limits.overdueEpochs / 8) {
      lastShelving = epoch;
      shelveOverdue(epoch - limits.overdueEpochs);
    }
    return work;
  }

  /** The earliest epoch that the verdicts since the last call were decidable at. */
  public long takeEarliestNews() {
    return cases.takeEarliestNews();
  }

  /**
   * Saves the residuals of the oldest cases, so that a deadline of days does not hold on to days of
   * journal. All others are cheaper to recompute.
   *
   * @return the first epoch that an owner recovering from this could ask any node about
   */
  public long save(long oldBefore, ByteWriter out) {
    chooseForCheckpoint(oldBefore);
    progress();
    long[] floor = {
      local.mark() == FOREVER && docket.next() >= journal.next()
          ? FOREVER
          : plans.firstReadFrom(docket.next())
    };
    cases.visitBefore(
        FOREVER,
        each -> {
          if (each.checkpointed) {
            save(each, out);
            floor[0] = Math.min(floor[0], each.firstRead());
          } else if (each.anchor() < floor[0] + plans.lookBack()) {
            floor[0] = Math.min(floor[0], plans.firstReadFrom(each.anchor()));
          }
          return true;
        });
    out.writeBool(false);
    for (var bundles : shelf.bySource().values()) {
      floor[0] = Math.min(floor[0], plans.firstReadFrom(bundles.firstKey()));
    }
    return unrecovered.isEmpty()
        ? floor[0]
        : Math.min(floor[0], plans.firstReadFrom(unrecovered.firstKey()));
  }

  /** Takes up the cases of a checkpoint that the docket still has open. */
  public void load(ByteReader in) {
    while (in.readBool()) {
      long epoch = in.readVarint();
      int index = in.readInt();
      Event trigger = events.readEvent(in);
      Page page = docket.page(epoch);
      int entry = page == null ? -1 : entryOf(page, index);
      @Nullable Term[] residuals = new Term[in.readCount()];
      for (int slot = 0; slot < residuals.length; slot++) {
        Term residual = in.readBool() ? Residuals.load(plans.inForceAt(epoch), in) : null;
        residuals[slot] = page != null && entry >= 0 && page.isOpen(entry, slot) ? residual : null;
      }
      if (page != null && entry >= 0 && page.isOpen(entry)) {
        cases.open(cases.sheetOf(page), entry, trigger, residuals, Case.firstRead(residuals, epoch))
                .checkpointed =
            true;
      }
    }
    progress();
  }

  /** Counts the instances whose progress marks are late. */
  public Waits waits() {
    Waits waits = shelf.waits().copy();
    long late = docket.next() - Waits.LATE_EPOCHS;
    Set<Source> awaited = new ObjectArraySet<>();
    cases.visitBefore(
        late,
        each -> {
          awaited.clear();
          for (Obligation[] strand : each.obligations) {
            for (Obligation obligation : strand) {
              if (obligation.due() < late && awaited.add(obligation.source())) {
                waits.addEntry(
                    obligation.source(), each.sheet.plan, each.sheet.page, each.entry, 1);
              }
            }
          }
          return true;
        });
    return waits;
  }

  /** Wakes them too, so that their residuals read as little of the past as they can. */
  private void chooseForCheckpoint(long oldBefore) {
    int[] room = {limits.liveCases / 4 + 1};
    cases.visitBefore(
        oldBefore,
        each -> {
          each.checkpointed |=
              room[0] > 0 && each.overdue(docket.next() - limits.overdueEpochs) == null;
          if (each.checkpointed) {
            room[0]--;
            each.wake(docket.next() - 1);
          }
          return true;
        });
  }

  private void wakeAll(long newsEpoch) {
    cases.visitBefore(
        FOREVER,
        each -> {
          each.wake(newsEpoch);
          return true;
        });
  }

  /** Goes on from where it left off, since long deadlines can keep millions that must stay. */
  private void shelveOverdue(long dueBefore) {
    long from = Math.min(shelvingFrom, dueBefore);
    int[] passedOver = {0};
    shelvingFrom = Long.MIN_VALUE;
    cases.visit(
        from,
        dueBefore,
        each -> {
          Obligation awaited = each.checkpointed ? null : each.overdue(dueBefore);
          if (awaited != null) {
            shelf.put(each, awaited);
            cases.close(each);
          } else if (++passedOver[0] > MOST_PASSED_OVER && each.anchor() > from) {
            shelvingFrom = each.anchor();
            return false;
          }
          return cases.size() > limits.liveCases;
        });
  }

  private long reopen(Page page, IntStream entries) {
    boolean saved = page.epoch() >= journal.first() && page.epoch() < journal.next();
    List<Event> epoch = saved ? journal.read(page.epoch()).events() : List.of();
    for (int entry : entries.filter(page::isOpen).toArray()) {
      int index = page.index(entry);
      if (index < epoch.size() && docket.triggers(page, entry, epoch.get(index))) {
        cases.open(cases.sheetOf(page), entry, epoch.get(index));
      } else {
        giveUp(page, entry);
      }
    }
    return 1 + epoch.size() + progress();
  }

  /**
   * A local journal was lost, and the ledger declared a gap instead of sending this event again.
   */
  private void giveUp(Page page, int entry) {
    for (int slot = 0; slot < page.rules(entry).length; slot++) {
      if (page.isOpen(entry, slot)) {
        docket.decide(page, entry, slot, Verdict.UNDECIDED, new Evidence(null, Reasons.LOST));
      }
    }
  }

  private void save(Case old, ByteWriter out) {
    out.writeBool(true);
    out.writeVarint(old.anchor());
    out.writeVarint(old.sheet.page.index(old.entry));
    events.writeEvent(old.trigger, out);
    out.writeVarint(old.residuals.length);
    for (Term residual : old.residuals) {
      out.writeBool(residual != null);
      if (residual != null) {
        Residuals.save(residual, old.sheet.plan, out);
      }
    }
  }

  private static int entryOf(Page page, int index) {
    int low = 0;
    int high = page.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (page.index(middle) < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return page.index(low) == index ? low : -1;
  }
}
