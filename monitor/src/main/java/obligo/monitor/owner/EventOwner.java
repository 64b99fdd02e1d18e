package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.objects.ObjectArraySet;
import java.util.List;
import java.util.Map;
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
import obligo.monitor.plan.Plans;
import obligo.verdicts.docket.Docket;
import obligo.verdicts.docket.Page;
import org.jspecify.annotations.Nullable;

/**
 * Owns the instances that one node's events trigger. Each open entry of its docket is a case in
 * memory, or on the shelf, or still to be recovered: after a restart, or because it was put off in
 * order to catch up.
 */
public final class EventOwner {
  /**
   * When cases leave memory.
   *
   * @param liveCases how many may stay although they are overdue
   * @param overdueEpochs how late a progress mark must be before its node counts as away
   * @param heapBytes what the cases in memory may take. Beyond it, epochs wait in the journal
   * @param shelvedBytes the same for the entries that are not in memory. The verdict log keeps as
   *     much for them, and for those of every other node of its partition
   * @param workAStep see {@link WorkScheduler}, as for the two that follow
   */
  public record Limits(
      int liveCases,
      int overdueEpochs,
      long heapBytes,
      long shelvedBytes,
      long workAStep,
      long workAnEpoch,
      int epochMs) {}

  // About what the docket keeps for instances that are not in memory, beside a byte for each.
  private static final int BYTES_AN_ENTRY = 4;
  private static final int BYTES_A_PAGE = 400;

  private static final int WORK_A_WAKING = 500;
  private static final int WORK_A_SAVING = 250;

  /**
   * More are woken in a step than it can progress, so that the backlog shows in their rule's queue.
   */
  private static final int WORK_A_SHARED_WAKING = 50;

  private static final int MOST_PASSED_OVER = 60_000;
  private static final long SAVED_FOR_A_LIVE_CASE = 10;

  private final LocalSource local;
  private final StandIns standIns;
  private final SavedEpochs journal;
  private final Plans plans;
  private final Docket docket;
  private final Limits limits;
  private final Cases cases;
  private final WorkScheduler scheduler;
  private final Shelf shelf = new Shelf();
  private final NavigableMap<Long, Page> unrecovered = new TreeMap<>();
  private final BatchBytes events;
  private @Nullable SavedCases saving;
  private long lastShelving;

  /** The sum of the last declared and the last ended epoch, so that it moves with either. */
  private long lastShelvingWhenFull;

  private long shelvingFrom = Long.MIN_VALUE;
  private long reviewAtMs = Long.MIN_VALUE;
  private int versionSeen = 1;

  /** The cases from this epoch on have yet to be woken for a rule that was abandoned. */
  private long wakeFrom = FOREVER;

  public EventOwner(
      LocalSource local,
      IntFunction<Source> remote,
      StandIns standIns,
      SavedEpochs journal,
      Plans plans,
      Docket docket,
      Limits limits) {
    this.local = local;
    this.standIns = standIns;
    this.journal = journal;
    this.plans = plans;
    this.docket = docket;
    this.limits = limits;
    this.scheduler = new WorkScheduler(limits.workAStep, limits.workAnEpoch, limits.epochMs);
    this.cases =
        new Cases(
            local.node(),
            plans,
            docket,
            node -> node == local.node() ? local : remote.apply(node),
            standIns,
            limits.overdueEpochs,
            scheduler);
    docket.pages().forEach(page -> unrecovered.put(page.epoch(), page));
    this.events = BatchBytes.stored(plans.rulebook().firstSchema());
  }

  /** An estimate of what the cases in memory take of the heap. */
  public long openBytes() {
    return cases.bytes();
  }

  /** Whether there is room for the instances of another epoch. */
  public boolean hasRoom() {
    long entries = docket.openEntries();
    long docketBytes =
        BYTES_AN_ENTRY * entries
            + docket.openInstances()
            + (long) BYTES_A_PAGE * docket.pages().size();
    double shelvedPart = (double) (entries - cases.size()) / Math.max(1, entries);
    return cases.bytes() < limits.heapBytes && docketBytes * shelvedPart <= limits.shelvedBytes;
  }

  /** Whether some instance waits for a node that is later than the promise allows. */
  public boolean awaitsALateNode() {
    return cases.awaitAMarkBefore(local.ended() + 1 - Waits.LATE_EPOCHS);
  }

  /** Renews what it may spend on costly rules. */
  public void beginStep(long nowMs) {
    scheduler.beginStep(nowMs, local.mark() == FOREVER);
    cases.beginStep(1 + limits.workAStep / WORK_A_SHARED_WAKING);
  }

  /**
   * Does a step's work for the rules that are behind because of their cost.
   *
   * @return when there will be more of it to do, or {@code Long.MAX_VALUE}
   */
  public long catchUp(long nowMs) {
    if (nowMs >= reviewAtMs) {
      reviewAtMs = nowMs + limits.epochMs;
      wakeFrom = cases.abandonCostly() ? Long.MIN_VALUE : wakeFrom;
    }
    wakeSome();
    local.retryDeclined();
    progress();
    cases.progressQueued();
    progress();
    return local.firstDeclined() <= local.mark() || wakeFrom < FOREVER ? nowMs : scheduler.dueMs();
  }

  /** A running count of the work of progression. */
  public long progressionWork() {
    return cases.work();
  }

  /** Whether cases have news that they have not been woken for yet. */
  public boolean hasNewsLeft() {
    return !cases.areAllWoken();
  }

  /** See {@link Cases#areBehind}. */
  public boolean isBehind() {
    return cases.areBehind();
  }

  /** See {@link Cases#costly}. */
  public Map<String, Long> costly() {
    return cases.costly();
  }

  /** Whether memory holds far more cases than it should. */
  public boolean crowded() {
    return cases.size() > 2L * limits.liveCases;
  }

  /**
   * Starts the instances of the next epoch that is not yet declared, and passes over the empty ones
   * after it that are before {@code end}. Returns its work.
   */
  public long declareNext(long end) {
    Batch epoch = journal.read(docket.next());
    Page page = docket.declare(epoch.epoch(), epoch.events());
    long through = Math.min(epoch.through(), end - 1);
    if (through > epoch.epoch()) {
      docket.declare(through, List.of());
    }
    if (page == null) {
      return 1;
    }
    if (standIns.havePassed(page.epoch()) && !standIns.havePassed(journal.next() - 1)) {
      // Without stand-ins it takes far longer, and meanwhile they would pass the next epoch too.
      unrecovered.put(page.epoch(), page);
      return 1L + page.size();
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
    // They may pass the limit for new epochs a little, or those would always take the room first.
    if (cases.bytes() > limits.heapBytes + limits.heapBytes / 8) {
      return 0;
    }
    Long epoch = unrecovered.floorKey(local.mark());
    if (epoch != null) {
      Page lost = Objects.requireNonNull(unrecovered.remove(epoch));
      return reopen(
          lost, IntStream.range(0, lost.size()).filter(entry -> !cases.holds(lost, entry)));
    }
    Shelf.Bundle ready = shelf.takeReady(shouldShelve());
    return ready == null ? 0 : reopen(ready.page, ready.entries.stream());
  }

  /** Progresses the cases that have news. Returns its work. */
  public long progress() {
    long epoch = docket.next() - 1;
    if (versionSeen != plans.latestVersion()) {
      versionSeen = plans.latestVersion();
      if (plans.compiled().stream().anyMatch(plans::mayRetire)) {
        wakeAll(epoch);
      }
    }
    cases.replaceDissolved(shelf);
    long work = local.settle() + cases.progressWoken();
    if (shouldShelve()
        && epoch
            > lastShelving
                + (cases.bytes() > limits.heapBytes / 2 ? 0 : limits.overdueEpochs / 8)) {
      lastShelving = epoch;
      // Short of room it cannot wait until a node counts as away, or new epochs would wait too.
      boolean isUrgent = cases.bytes() > limits.heapBytes / 3;
      shelveOverdue(
          epoch
              - (isUrgent
                  ? Math.min(Waits.LATE_EPOCHS, limits.overdueEpochs)
                  : limits.overdueEpochs));
    } else if (cases.bytes() >= limits.heapBytes && epoch + local.ended() > lastShelvingWhenFull) {
      // With no room it declares no epochs, and only its ledger tells how late the others are.
      lastShelvingWhenFull = epoch + local.ended();
      shelveOverdue(local.ended() - limits.overdueEpochs);
    }
    return work;
  }

  /** The earliest epoch that the verdicts since the last call were decidable at. */
  public long takeEarliestNews() {
    return cases.takeEarliestNews();
  }

  /**
   * Does a slice of the work of saving the cases before an epoch. True once {@link #save} may come.
   */
  public boolean prepareToSave(long oldBefore) {
    if (saving == null) {
      saving =
          new SavedCases(
              cases, events, oldBefore, docket.next(), SAVED_FOR_A_LIVE_CASE * limits.liveCases);
    }
    // Those that wait for an absent node belong on the shelf, and so in the journal.
    List<Case> slice =
        saving.nextSlice(
            limits.workAStep / WORK_A_SAVING,
            each -> each.overdue(docket.next() - limits.overdueEpochs) == null);
    // Progress moves their windows on, so that they read as little of the past as they can.
    slice.forEach(each -> each.wake(docket.next() - 1));
    progress();
    slice.stream().filter(each -> !each.isClosed()).forEach(saving::write);
    return saving.isWhole();
  }

  /**
   * Writes the old cases. The others are cheaper to recompute.
   *
   * @return the first epoch that an owner recovering from this could ask any node about
   */
  public long save(ByteWriter out) {
    long[] floor = {
      local.mark() == FOREVER && docket.next() >= journal.next()
          ? FOREVER
          : plans.firstReadFrom(docket.next())
    };
    floor[0] = Math.min(floor[0], Objects.requireNonNull(saving).finish(out));
    saving = null;
    cases.visitBefore(
        FOREVER,
        each -> {
          if (!each.checkpointed && each.anchor() < floor[0] + plans.lookBack()) {
            floor[0] = Math.min(floor[0], plans.firstReadFrom(each.anchor()));
          }
          return true;
        });
    for (var bundles : shelf.bySource().values()) {
      floor[0] = Math.min(floor[0], plans.firstReadFrom(bundles.firstKey()));
    }
    return unrecovered.isEmpty()
        ? floor[0]
        : Math.min(floor[0], plans.firstReadFrom(unrecovered.firstKey()));
  }

  /** Takes up the cases of a checkpoint that the docket still has open. */
  public void load(ByteReader in) {
    SavedCases.load(in, cases, docket, plans, events);
    progress();
  }

  /** Counts the instances whose progress marks are late. */
  public Waits waits() {
    Waits waits = shelf.waits().copy();
    long late = docket.next() - Waits.LATE_EPOCHS;
    if (!cases.awaitAMarkBefore(late)) {
      return waits; // So on a healthy cluster a look costs nothing, however many cases are open.
    }
    Set<Source> awaited = new ObjectArraySet<>();
    cases.visitBefore(
        late,
        each -> {
          awaited.clear();
          for (Obligation[] strand : each.obligations) {
            for (Obligation obligation : strand) {
              boolean isDeclined = obligation.declined() != null && !obligation.isReleased();
              if ((isDeclined ? obligation.resume() : obligation.due()) < late
                  && awaited.add(obligation.source())) {
                waits.addEntry(
                    obligation.source(), each.sheet.plan, each.sheet.page, each.entry, 1);
              }
            }
          }
          return true;
        });
    return waits;
  }

  private boolean shouldShelve() {
    return cases.size() > limits.liveCases || cases.bytes() > limits.heapBytes / 4;
  }

  private void wakeSome() {
    if (wakeFrom == FOREVER) {
      return;
    }
    long from = wakeFrom;
    long[] left = {limits.workAStep / WORK_A_WAKING};
    wakeFrom = FOREVER;
    cases.visit(
        from,
        FOREVER,
        each -> {
          if (left[0]-- <= 0 && each.anchor() > from) {
            wakeFrom = each.anchor();
            return false;
          }
          each.wake(each.anchor());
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
    boolean anyTooCostly = cases.haveCostlyBacklog();
    shelvingFrom = Long.MIN_VALUE;
    cases.visit(
        from,
        dueBefore,
        each -> {
          Obligation costly = anyTooCostly ? each.tooCostly() : null;
          Obligation awaited = costly != null ? costly : each.overdue(dueBefore);
          if (awaited != null && !each.checkpointed) {
            shelf.put(each, awaited);
            cases.close(each);
          } else if (++passedOver[0] > MOST_PASSED_OVER && each.anchor() > from) {
            shelvingFrom = each.anchor();
            return false;
          }
          return shouldShelve();
        });
  }

  private long reopen(Page page, IntStream entries) {
    boolean saved = page.epoch() >= journal.first() && page.epoch() < journal.next();
    List<Event> epoch = saved ? journal.read(page.epoch()).events() : List.of();
    for (int entry : entries.filter(page::isOpen).toArray()) {
      int index = page.index(entry);
      if (index < epoch.size() && docket.triggers(page, entry, epoch.get(index))) {
        cases.endAbandoned(page, entry, epoch.get(index));
        if (page.isOpen(entry)) {
          cases.open(cases.sheetOf(page), entry, epoch.get(index));
        }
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
    for (int slot = 0; slot < page.slots(entry); slot++) {
      if (page.isOpen(entry, slot)) {
        docket.decide(page, entry, slot, Verdict.UNDECIDED, new Evidence(null, Reasons.LOST));
      }
    }
  }
}
