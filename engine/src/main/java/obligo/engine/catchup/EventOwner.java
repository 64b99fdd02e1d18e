package obligo.engine.catchup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;
import static obligo.engine.catchup.SendWindow.Stream.NEW;
import static obligo.engine.catchup.SendWindow.Stream.OLD;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import obligo.engine.gate.Overflow;
import obligo.engine.late.FormerRules;
import obligo.engine.late.LateTriggers;
import obligo.engine.live.Chosen;
import obligo.engine.owner.Handover;
import obligo.engine.owner.InstanceRoom;
import obligo.engine.owner.InstanceState;
import obligo.engine.owner.OpenInstance;
import obligo.engine.owner.SlowLanes;
import obligo.engine.owner.Waits;
import obligo.engine.parallel.Parallelism;
import obligo.engine.paths.PathMeter;
import obligo.engine.paths.WorkPath;
import obligo.engine.rules.PlanCache;
import obligo.engine.rules.Plans;
import obligo.formats.BookmarkBytes;
import obligo.logic.Evaluator;
import obligo.logic.Facts;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Layout;
import obligo.model.SavedEpochs;
import obligo.model.Verdict;
import obligo.protocol.KeyDigest;
import obligo.protocol.Peers;
import obligo.verdicts.FailureWindow;
import obligo.verdicts.VerdictProducer;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.pending.Selection;
import obligo.verdicts.shelf.ShelfSizes;
import org.jspecify.annotations.Nullable;

/**
 * Owns the instances that one node's events trigger. It declares those of new epochs, which go to
 * the live path, and finds those that an earlier monitor left open, which go to jobs if they are
 * few.
 */
public final class EventOwner {
  /** No epoch is declared while instances that wait take this much of the heap, beside the room. */
  private static final double MOST_HELD = 0.5;

  /** An earlier monitor's epoch goes to the live path if so many of its entries are open. */
  private static final int LEAST_RECOVERED_LIVE = 128;

  /** To pass over so many instances counts as one unit of work. */
  private static final int LEFT_OUT_A_UNIT = 16;

  private static final long NO_STAMP = -1;

  /** Which instances of some entries are opened. */
  private enum Pass {
    ALL,
    /** All that an earlier monitor left open. */
    RECOVERED,
    /** The window is closed, so those that search a group join the {@link WaitingSearches}. */
    ALL_BUT_SEARCHES,
    /** Those, when their turn has come. */
    SEARCHES
  }

  /** The entries of an epoch that have yet to be opened. */
  private static final class Owed {
    final Pass pass;
    final long epoch;
    final Batch saved;
    final int end;
    int next;

    Owed(Pass pass, long epoch, Batch saved, int first, int end) {
      this.pass = pass;
      this.epoch = epoch;
      this.saved = saved;
      next = first;
      this.end = end;
    }
  }

  private final SavedEpochs journal;
  private final VerdictProducer producer;
  private final PendingInstances pending;
  private final Plans plans;
  private final CatchUpLimits limits;
  private final Paths paths;
  private final SlowPeers slowPeers;
  private final SendWindow window;
  private final WaitingSearches searches;
  private final Handover durable;
  private final PathMeter meter;

  /** Earlier monitors declared the epochs before this one, or began to. */
  private final long firstOwnEpoch;

  /** How far the others should be. A leap over empty epochs counts once something follows it. */
  private long present;

  /** The epochs before this one have had to wait for a version of the rules. */
  private long delayedBefore;

  private long nextToRecover;
  private @Nullable Owed recovering;
  private @Nullable Owed declared;
  private @Nullable Owed searching;
  private long workDone;
  private long stepMs;
  private long stampOfTheClose = NO_STAMP;

  /** Takes over the pending set of a producer that has its lease. */
  public EventOwner(
      Layout layout,
      int node,
      SavedEpochs journal,
      VerdictProducer producer,
      FailureWindow failures,
      Plans plans,
      Peers peers,
      Handover durable,
      CatchUpLimits limits,
      Parallelism parallelism,
      PathMeter meter) {
    this.limits = limits;
    this.durable = durable;
    this.journal = journal;
    this.producer = producer;
    this.plans = plans;
    pending = producer.pending();
    PlanCache cache = plans.cache();
    this.meter = meter;
    slowPeers = new SlowPeers(limits);
    window = new SendWindow(peers, slowPeers, layout, node, limits);
    var room = new InstanceRoom(limits.instanceBytes());
    searches = new WaitingSearches(plans, room);
    var context =
        new OwnerContext(
            layout,
            node,
            window,
            plans,
            pending,
            durable,
            new SlowLanes(limits.workAStep(), failures),
            room,
            new KeyDigest(cache.digestSecret()),
            new Facts(cache.pastEpochs()),
            new Evaluator(),
            () -> stepMs,
            limits,
            parallelism,
            meter);
    paths = new Paths(context, durable, slowPeers, window, searches);
    firstOwnEpoch = pending.next();
    present = firstOwnEpoch;
    nextToRecover = pending.firstPendingFrom(0);
  }

  /**
   * Gives new epochs, old ones and judging a budget of work each. Returns whether any is left.
   *
   * @param end the first epoch whose instances may not be started yet
   * @param budget for each of those
   */
  public boolean step(long end, int budget, long nowMs) {
    stepMs = nowMs;
    long oldBefore = journal.next() - limits.absentEpochs();
    // A close says nothing of how far the others should be, and ends the growth of the heap too.
    slowPeers.tick(present, nowMs);
    window.tick(present, nowMs);
    paths.beginStep(present - limits.absentEpochs(), journal.next(), nowMs);
    paths.noteShortage(needsTheStore());
    paths.lanes.setClosing(isClosing());
    // What has been asked is judged first, so a backlog waits in the journal and not in the heap.
    workDone += paths.judgeSome(budget);
    if (paths.hasNews()) {
      return true;
    }
    boolean mayOpenOld = paths.backlog(oldBefore) < limits.mostBacklog();
    // An owner whose budget has been cut must not run ahead by way of its workers.
    int slabs = budget < limits.workAStep() ? 1 : paths.slabsAtOnce();
    boolean isLeft = repeat(budget * slabs, () -> searchSome(budget / 2));
    paths.openChosen();
    boolean isPresentLeft = false;
    if (mayOpenOld || pending.firstIncomplete() >= oldBefore) {
      boolean hasMore = repeat(budget / 2 * slabs, () -> declareSome(end, budget / 2, nowMs));
      paths.openChosen();
      isPresentLeft = hasMore && pending.firstIncomplete() >= oldBefore;
      isLeft |= hasMore;
    }
    if (mayOpenOld) {
      // As much as new epochs have, since any of these instances may be decidable already.
      isLeft |= repeat(budget / 2 * slabs, () -> recoverSome(budget / 2));
      paths.openChosen();
      isLeft |= !isPresentLeft && repeat(budget / 2, this::resumeParked);
      isLeft |= repeat(budget / 2, () -> releaseHeld(budget / 2));
    }
    workDone += paths.judgeSome(2 * budget);
    isLeft |= paths.hasOutgrownItsCount();
    if (journal.closed() && stampOfTheClose == NO_STAMP) {
      stampOfTheClose = producer.newsStamp();
      producer.requestPromptAck();
      isLeft = true;
    }
    return isLeft || paths.hasNews();
  }

  /**
   * Gives the rules that have too much work a budget between them. It comes after {@link #step}.
   */
  public void judgeDeferred() {
    workDone += paths.judgeDeferred();
  }

  public boolean hasPromptNews() {
    return paths.hasNews();
  }

  public boolean hasDeferred() {
    return paths.hasDeferred();
  }

  /** Whether some instance has news that has not been judged. */
  public boolean hasNews() {
    return paths.hasAnyNews();
  }

  /** While no record is about to leave, the live path lets news gather, to visit each slab once. */
  public void setUnhurried(boolean isUnhurried) {
    paths.setUnhurried(isUnhurried);
  }

  /** Notes that the monitor has had no time or no room to read all that its peers have sent. */
  public void noteUnread(long nowMs) {
    paths.noteUnread(nowMs);
  }

  public long workDone() {
    return workDone + paths.parked.workDone();
  }

  /** Whether some instances that an earlier monitor left open are in no job yet. */
  public boolean isRecovering() {
    return recovering != null || nextToRecover < firstOwnEpoch;
  }

  /** Whether so many instances wait to be opened that it declares no more. */
  public boolean isFull() {
    return paths.partThatWaits() > MOST_HELD;
  }

  /** As of the last review, which is under a second old. */
  public Overflow overflow() {
    return paths.overflow();
  }

  /** Whether instances wait for a node whose answers are long overdue. */
  public boolean awaitsAnAbsentNode() {
    return paths.awaitsAnAbsentNode();
  }

  /** The first epoch whose instances a successor could judge, once the log has what is decided. */
  public long firstToJudge() {
    boolean startsNoMore = journal.closed() && pending.firstUndeclared() >= journal.next();
    long first =
        Math.min(paths.firstOpenEpoch(), startsNoMore ? Epochs.FOREVER : pending.firstUndeclared());
    first = Math.min(first, nextToRecover < firstOwnEpoch ? nextToRecover : Epochs.FOREVER);
    return Stream.of(recovering, declared, searching)
        .mapToLong(EventOwner::epochOf)
        .reduce(first, Math::min);
  }

  private static long epochOf(@Nullable Owed owed) {
    return owed == null ? Epochs.FOREVER : owed.epoch;
  }

  /**
   * Names the instances that have no news though their answers prove a verdict, and those that are
   * not in just one {@link InstanceState}.
   */
  public List<String> audit() {
    List<String> misplaced =
        paths
            .beginAudit()
            .faults(
                pending,
                (epoch, entry, rule) ->
                    isOwed(epoch, entry, rule) || durable.has(epoch, entry, rule));
    return Stream.concat(paths.auditSleepers().stream(), misplaced.stream()).toList();
  }

  /** Whether an instance is {@link InstanceState#DECLARED}. */
  private boolean isOwed(long epoch, int entry, int rule) {
    return (epoch >= nextToRecover && epoch < firstOwnEpoch)
        || searches.has(epoch, entry, rule)
        || (has(searching, epoch, entry) && searches.rulesAt(epoch).get(rule))
        || has(recovering, epoch, entry)
        || has(declared, epoch, entry);
  }

  private static boolean has(@Nullable Owed owed, long epoch, int entry) {
    return owed != null && owed.epoch == epoch && entry >= owed.next && entry < owed.end;
  }

  public Waits waits() {
    var waits = new Waits();
    long overdue = journal.closed() ? Epochs.FOREVER : journal.next() - 1 - Waits.OVERDUE_EPOCHS;
    paths.countWaits(overdue, waits);
    return waits;
  }

  /** From its close until the log has what was declared and decided with that. */
  private boolean isClosing() {
    return journal.closed() && (stampOfTheClose == NO_STAMP || !producer.logged(stampOfTheClose));
  }

  /** Repeats a task until it returns no work, or has used the budget. True if the latter. */
  private boolean repeat(int budget, LongSupplier task) {
    for (long enough = workDone + budget; workDone < enough; ) {
      long work = producer.congested() ? 0 : task.getAsLong();
      if (work == 0) {
        return false;
      }
      workDone += work;
    }
    return true;
  }

  private long declareSome(long end, int budget, long nowMs) {
    if (declared != null) {
      long work = open(declared, budget);
      declared = declared.next < declared.end ? declared : null;
      return work;
    }
    paths.openFullSlabs();
    // A slice joins the entries that its epoch has, which recovery would then open a second time.
    boolean mayAddSlice = !isRecovering() || pending.next() > firstOwnEpoch;
    if (producer.awaitsAVersion(nowMs)) {
      delayedBefore = journal.next();
      return 0;
    } else if (!producer.logHasRoom() || isFull()) {
      return 0;
    } else if (pending.firstIncomplete() < end && (pending.restFrom() == 0 || mayAddSlice)) {
      return declare(read(pending.firstIncomplete()), end, nowMs);
    } else if (pending.mayResume()
        && !postpones()
        && !isRecovering()
        && canRead(pending.postponed().first())) {
      return resumePostponed(read(pending.postponed().first()), nowMs);
    }
    return 0;
  }

  private long declare(Batch epoch, long end, long nowMs) {
    // The store takes epochs in order, so none may take the room that a postponed one waits for.
    Selection selection =
        pending.selectionFor(
            !pending.postponed().isEmpty()
                || postpones()
                || (pending.restFrom() == 0 && wouldStopItsSlices(epoch)));
    List<Long> bookmark = epoch.marks().bookmark();
    if (pending.restFrom() > 0 || !pending.changes().mayAdd(selection) || !bookmark.isEmpty()) {
      producer.writeNews(nowMs);
    }
    int most = LateTriggers.limitSlice(epoch, pending.restFrom(), paths.instancesASlice());
    FormerRules.Slice former = FormerRules.nextSlice(pending, epoch);
    owe(epoch, () -> pending.declare(epoch.epoch(), epoch.events(), former.end(), most, selection));
    pending.decideFormerRules(former.verdicts());
    if (pending.restFrom() == 0 && !bookmark.isEmpty()) {
      // With nothing else to report they make one record, so the log has both or neither.
      producer.saveCheckpoint(BookmarkBytes.toCheckpoint(bookmark));
      producer.writeNews(nowMs);
    }
    present = epoch.epoch() + 1;
    long through = Math.min(epoch.through(), end - 1);
    if (pending.restFrom() == 0 && through > epoch.epoch()) {
      pending.declare(through, List.of(), paths.instancesASlice(), selection);
    }
    return 1L + epoch.events().size();
  }

  /**
   * Whether epochs are declared without their rules that have no deadline. No epoch need ever free
   * the room that those take, so all other rules would stop.
   */
  private boolean postpones() {
    return (producer.logIsShort() || holdsMany()) && paths.areMostlyEndless();
  }

  private boolean holdsMany() {
    return paths.held.partOfTheRoom() > MOST_HELD / 2;
  }

  /** The log keeps a shelf's tail in its heap, so to shelve only a few would take more room. */
  private boolean needsTheStore() {
    return holdsMany()
        || paths.held.hasAnyFor(durable, plans)
        || producer.logIsFull()
        || (producer.logIsShort() && pending.openInstances() > 2L * ShelfSizes.USUAL.tail());
  }

  /** Whether its own instances with no deadline could keep its later slices waiting for good. */
  private boolean wouldStopItsSlices(Batch epoch) {
    var triggers = pending.triggersAt(epoch.epoch());
    var rules = triggers.triggerCache();
    return areTooManyToHold((long) epoch.events().size() * rules.countWithNoDeadline())
        && areTooManyToHold(
            epoch.events().stream()
                .flatMapToInt(event -> Arrays.stream(triggers.rulesOf(event)))
                .filter(rule -> !rules.hasDeadline(rule))
                .count());
  }

  private boolean areTooManyToHold(long instances) {
    return paths.held.partTakenBy(instances) > MOST_HELD / 2;
  }

  private long resumePostponed(Batch epoch, long nowMs) {
    producer.writeNews(nowMs);
    int most =
        LateTriggers.limitSlice(epoch, pending.postponed().restFrom(), paths.instancesASlice());
    owe(epoch, () -> pending.resume(epoch.events(), epoch.through(), most));
    if (pending.postponed().restFrom() > 0) {
      paths.outdateTheCountOfEndless(); // Or the next slices would take the room of new epochs.
    }
    return 1L + epoch.events().size();
  }

  private void owe(Batch epoch, Supplier<@Nullable EpochInstances> declaration) {
    EpochInstances earlier = pending.epochInstances(epoch.epoch());
    int firstEntry =
        Math.max(earlier == null ? 0 : earlier.size(), pending.reservedEntries(epoch.epoch()));
    EpochInstances all = declaration.get();
    if (all != null) {
      boolean mayAllOpen = searches.isEmpty() && searching == null && window.isOpen(NEW);
      if (mayAllOpen) {
        window.advance(NEW);
      }
      Pass pass = mayAllOpen ? Pass.ALL : Pass.ALL_BUT_SEARCHES;
      declared = new Owed(pass, all.epoch(), epoch, firstEntry, all.size());
      LateTriggers.giveUp(pending, journal, epoch, all, firstEntry);
    }
  }

  /** Opens instances that have waited for the window, as far as it allows. */
  private long searchSome(int budget) {
    if (searching != null) {
      long work = open(searching, budget);
      searching = searching.next < searching.end ? searching : null;
      return work;
    } else if (searches.isEmpty()) {
      return 0;
    }
    paths.openFullSlabs();
    if (!window.isOpen(NEW)) {
      return 0;
    }
    WaitingSearches.Run run = searches.take(stepMs);
    EpochInstances instances = pending.epochInstances(run.epoch());
    if (instances == null || areAllDurable(instances, searches.rulesAt(run.epoch())::get)) {
      return 1;
    }
    window.advance(NEW);
    meter.took(WorkPath.WINDOW);
    Batch saved = requireNonNullElseGet(run.saved(), () -> read(run.epoch()));
    searching = new Owed(Pass.SEARCHES, run.epoch(), saved, run.first(), run.end());
    return 1L + (run.saved() == null ? saved.events().size() : 0);
  }

  /** Reads only epochs that have something open, so it costs by what is owed. */
  private long recoverSome(int budget) {
    if (recovering != null) {
      long work = open(recovering, budget);
      recovering = recovering.next < recovering.end ? recovering : null;
      return work;
    }
    if (nextToRecover >= firstOwnEpoch || !canRead(nextToRecover) || !mayOpenAnOldEpoch()) {
      return 0;
    }
    EpochInstances instances = pending.epochInstances(nextToRecover);
    long work = 1L + (instances == null ? 0 : instances.size());
    if (instances != null && areAllDurable(instances, _ -> true)) {
      pending.pack(instances);
    } else if (instances != null) {
      window.advance(OLD);
      Batch saved = readIfKept(nextToRecover);
      recovering = new Owed(Pass.RECOVERED, nextToRecover, saved, 0, instances.size());
      work += recovering.saved.events().size();
    }
    nextToRecover = pending.firstPendingFrom(nextToRecover + 1);
    return work;
  }

  private boolean mayOpenAnOldEpoch() {
    paths.openFullSlabs();
    return window.isOpen(OLD);
  }

  private long resumeParked() {
    ParkedInstances.Epoch resumed =
        paths.parked.hasResumed() && mayOpenAnOldEpoch() ? paths.parked.takeResumed() : null;
    if (resumed == null) {
      return 0;
    }
    paths.jobs.noteReturn();
    return reopen(resumed.epoch, resumed.entriesAndRules, InstanceState.PARKED);
  }

  private long releaseHeld(int budget) {
    HeldRules.Released released =
        !paths.held.isEmpty() && mayOpenAnOldEpoch() ? paths.held.release(budget) : null;
    return released == null
        ? 0
        : reopen(released.epoch(), released.entriesAndRules(), InstanceState.HELD);
  }

  /** Opens instances that have waited in the journal. Held ones have been given their room. */
  private long reopen(long epoch, IntList entriesAndRules, InstanceState from) {
    EpochInstances instances = pending.epochInstances(epoch);
    if (instances == null) {
      return 1;
    }
    var chosen = new Chosen(instances, entriesAndRules.size() / 2);
    for (int i = 0; i < entriesAndRules.size(); i += 2) {
      int entry = entriesAndRules.getInt(i);
      int rule = entriesAndRules.getInt(i + 1);
      int slot = instances.isOpen(entry) ? instances.slotOf(entry, rule) : -1;
      if (slot >= 0
          && instances.isOpen(entry, slot)
          && !durable.has(epoch, entry, rule)
          && (from == InstanceState.HELD || admit(from, versionAt(epoch), rule, epoch, entry))) {
        chosen.add(entry, slot, rule);
      }
    }
    Batch saved = chosen.size() == 0 ? Batch.sealed(epoch, List.of()) : readIfKept(epoch);
    chosen.isOverdue = true;
    window.advance(OLD);
    open(chosen, from, saved, epoch >= firstOwnEpoch || fillsASlab(instances));
    paths.openChosen();
    return 1L + chosen.events.size() + entriesAndRules.size() / 2;
  }

  private int versionAt(long epoch) {
    return plans.rulebook().inForceAt(epoch).number();
  }

  /** If so, the journal may have dropped their epoch. */
  private boolean areAllDurable(EpochInstances instances, IntPredicate ofRules) {
    for (int entry = 0; entry < instances.size(); entry++) {
      for (int slot = 0; instances.isOpen(entry) && slot < instances.slots(entry); slot++) {
        if (instances.isOpen(entry, slot)
            && ofRules.test(instances.rule(entry, slot))
            && !durable.has(instances.epoch(), entry, instances.rule(entry, slot))) {
          return false;
        }
      }
    }
    return true;
  }

  /** A journal that was lost lacks an epoch until its ledger sends that again, or closes it. */
  private boolean canRead(long epoch) {
    return journal.closed() || epoch < journal.next();
  }

  /** The old core let journals drop the epochs of the instances that it left. */
  private Batch readIfKept(long epoch) {
    return epoch < Math.min(journal.first(), plans.inherited().end())
        ? Batch.sealed(epoch, List.of())
        : read(epoch);
  }

  /** Null if the epoch has been sent again with fewer events. */
  private @Nullable Event triggerAt(long epoch, int index, List<Event> events) {
    Event inherited = plans.inherited().trigger(epoch, index);
    if (inherited != null) {
      return inherited;
    } else if (index < events.size()) {
      return events.get(index);
    }
    requireKept(epoch);
    return null;
  }

  private Batch read(long epoch) {
    requireKept(epoch);
    return epoch < journal.next() ? journal.read(epoch) : Batch.sealed(epoch, List.of());
  }

  private void requireKept(long epoch) {
    if (epoch < journal.first()) {
      throw new BadInput(
          "the journal no longer has epoch "
              + epoch
              + ", whose verdicts the log lacks. Restore every process from the same copy");
    }
  }

  private long open(Owed owed, int budget) {
    EpochInstances instances = pending.epochInstances(owed.epoch);
    if (instances == null) {
      owed.next = owed.end;
      return 1;
    }
    int version = versionAt(owed.epoch);
    boolean mayBeDurable = durable.hasReached(owed.epoch);
    var chosen = new Chosen(instances, Math.min(budget, instances.instances()));
    boolean checksTriggers = owed.pass == Pass.RECOVERED;
    boolean isSplit = owed.pass == Pass.SEARCHES || owed.pass == Pass.ALL_BUT_SEARCHES;
    BitSet searchingRules = isSplit ? searches.rulesAt(owed.epoch) : null;
    int first = owed.next;
    int leftOut = 0;
    long work = 1;
    for (; owed.next < owed.end && work < budget; owed.next++) {
      int entry = owed.next;
      int slots = instances.isOpen(entry) ? instances.slots(entry) : 0;
      boolean isLost =
          checksTriggers && slots > 0 && !hasItsTrigger(instances, entry, owed.saved.events());
      for (int slot = 0; slot < slots; slot++) {
        int rule = instances.rule(entry, slot);
        if (searchingRules != null && searchingRules.get(rule) != (owed.pass == Pass.SEARCHES)) {
          leftOut++;
          continue;
        }
        work++;
        if (!instances.isOpen(entry, slot)
            || (mayBeDurable && durable.has(owed.epoch, entry, rule))) {
          continue;
        }
        if (isLost) {
          pending.decide(
              instances,
              entry,
              slot,
              Verdict.UNDECIDED,
              new Evidence(null, PendingInstances.TRIGGER_LOST));
        } else if (admit(InstanceState.DECLARED, version, rule, owed.epoch, entry)) {
          chosen.add(entry, slot, rule);
        }
      }
    }
    if (owed.pass == Pass.ALL_BUT_SEARCHES) {
      searches.add(owed.epoch, owed.saved, first, owed.next, leftOut);
    }
    chosen.isOverdue = checksTriggers || owed.pass == Pass.SEARCHES || owed.epoch < delayedBefore;
    open(chosen, InstanceState.DECLARED, owed.saved, !checksTriggers || fillsASlab(instances));
    return work + leftOut / LEFT_OUT_A_UNIT;
  }

  /** A slab costs much less for each instance than a job, but its batches span only two epochs. */
  private boolean fillsASlab(EpochInstances recovered) {
    return recovered.epoch() >= plans.inherited().end()
        && recovered.openEntries() >= LEAST_RECOVERED_LIVE;
  }

  private boolean hasItsTrigger(EpochInstances instances, int entry, List<Event> events) {
    Event trigger = triggerAt(instances.epoch(), instances.index(entry), events);
    return trigger != null && pending.triggers(instances, entry, trigger);
  }

  /** Returns true if an instance may be opened now. Otherwise it is held. */
  private boolean admit(InstanceState from, int version, int rule, long epoch, int entry) {
    if (paths.held.admit(version, rule, epoch, entry)) {
      return true;
    }
    from.requireMoveTo(InstanceState.HELD);
    return false;
  }

  private void open(Chosen chosen, InstanceState from, Batch saved, boolean mayBeLive) {
    chosen.events = saved.events();
    boolean hasLate =
        saved.lateEvents() > 0
            && IntStream.range(0, chosen.size())
                .anyMatch(at -> chosen.declared.index(chosen.entry(at)) < saved.lateEvents());
    if (mayBeLive && !hasLate && limits.opensLive()) {
      from.requireMoveTo(InstanceState.LIVE);
      paths.choose(chosen);
      return;
    }
    from.requireMoveTo(InstanceState.IN_A_JOB);
    long epoch = chosen.declared.epoch();
    for (int at = 0; at < chosen.size(); at++) {
      int index = chosen.declared.index(chosen.entry(at));
      Event trigger = requireNonNull(triggerAt(epoch, index, chosen.events));
      int delay =
          Math.max(LateTriggers.delayOf(saved, index), plans.inherited().delay(epoch, index));
      paths.jobs.add(
          new OpenInstance(epoch, chosen.entry(at), index, chosen.rule(at), trigger, delay));
    }
  }
}
