package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import obligo.engine.CannotResume;
import obligo.engine.late.LateMatches;
import obligo.engine.late.LateTriggers;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Prefetch;
import obligo.model.SavedEpochs;
import obligo.model.Verdict;
import obligo.monitor.logic.CoreFormula;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.time.FlushPolicy;
import obligo.verdicts.FailureWindow;
import obligo.verdicts.pending.Doubts;
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import obligo.verdicts.pending.Selection;
import org.jspecify.annotations.Nullable;

/**
 * Owns the instances that one node's events trigger. Each open entry of its pending set is in the
 * evaluator, or in its spill store, or <b>unopened</b>: it waits for room, or for its turn after a
 * restart, or among the {@link LastingGroups}. Those outside the evaluator are read again from the
 * journal, or from the {@link StoredGroups}.
 */
public final class EventOwner {
  /** The instances of one epoch that are in memory, each at the place of its entry. */
  final class LoadedEpoch {
    final EpochInstances epochInstances;
    final Plan plan;
    private @Nullable TriggerInstances[] entries;
    private int size;

    /** It lies before the epoch if a trigger came late. */
    private long firstAnchor = FOREVER;

    private LoadedEpoch(EpochInstances epochInstances) {
      this.epochInstances = epochInstances;
      this.plan = plans.inForceAt(epochInstances.epoch());
      this.entries = new TriggerInstances[epochInstances.size()];
      evaluator.countTable(bytes());
    }

    EventOwner owner() {
      return EventOwner.this;
    }

    void remove(TriggerInstances gone) {
      lasting.forget(gone);
      if (gone.open > 0 && gone.isCheckpointed) {
        stored.add(gone);
      } else if (gone.open > 0 && gone.isLasting() && kept.hasRoomFor(gone)) {
        kept.add(gone);
      }
      entries[gone.entry] = null;
      if (--size == 0) {
        loadedEpochs.remove(epochInstances.epoch());
        evaluator.countTable(-bytes());
      }
    }

    /** Makes places for the entries of the slices that have been declared since it was made. */
    private void grow() {
      if (entries.length < epochInstances.size()) {
        evaluator.countTable(-bytes());
        entries = Arrays.copyOf(entries, epochInstances.size());
        evaluator.countTable(bytes());
      }
    }

    private long bytes() {
      return BYTES_A_LOADED_EPOCH + Footprint.ofReferences(entries.length);
    }

    int size() {
      return size;
    }

    List<TriggerInstances> all() {
      return Arrays.stream(entries).filter(Objects::nonNull).toList();
    }
  }

  /** Entries of one epoch that have left memory. They are read from the journal again. */
  private final class SpilledEntries implements SpillStore.Item {
    final EpochInstances epochInstances;
    final IntArrayList entries = new IntArrayList();
    final Map<String, Long> byRule = new Object2LongOpenHashMap<>(1);

    SpilledEntries(EpochInstances epochInstances) {
      this.epochInstances = epochInstances;
      spilledEpochs.merge(epochInstances.epoch(), 1, Integer::sum);
      spilledBytes += bytes();
    }

    void add(TriggerInstances group) {
      entries.add(group.entry);
      spilledBytes -= bytes();
      group.countWaits(0, 0, byRule);
      spilledBytes += bytes();
    }

    private long bytes() {
      return BYTES_A_SPILLED_EPOCH + (long) BYTES_A_SPILLED_RULE * byRule.size();
    }

    @Override
    public long resume(InstanceEvaluator unused) {
      spilledBytes -= bytes();
      spilledEpochs.computeIfPresent(
          epochInstances.epoch(), (_, count) -> count == 1 ? null : count - 1);
      var toOpen = new BitSet();
      entries.forEach(toOpen::set);
      return openSome(epochInstances, toOpen);
    }

    @Override
    public void countWaits(long watermark, long late, Map<String, Long> all) {
      byRule.forEach((rule, count) -> all.merge(rule, count, Long::sum));
    }
  }

  /** So many groups are opened together, so that they can wait for memory together. */
  private static final int BUNCH = Prefetch.BUNCH / 2;

  private static final int BYTES_A_LOADED_EPOCH = 80;

  /** With its places here and in the spill store. */
  private static final int BYTES_A_SPILLED_EPOCH = 340;

  private static final int BYTES_AN_UNOPENED_EPOCH = 96;

  /** A rule's place in a table that may be three eighths full. */
  private static final int BYTES_A_SPILLED_RULE = 32;

  /** Opening so many groups takes some tens of milliseconds. */
  private static final int MOST_OPENED_AT_ONCE = 20_000;

  private static final int ENTRIES_A_UNIT_OF_WORK = 4;

  private final int node;
  private final SavedEpochs journal;
  private final Plans plans;
  private final PendingInstances pending;
  private final LateMatches lateMatches;
  private final InstanceEvaluator evaluator;
  private final FailureWindow failures;
  private final FlushPolicy policy;
  private final NavigableMap<Long, LoadedEpoch> loadedEpochs = new TreeMap<>();

  /** By epoch, the entries that are unopened. An empty set stands for all. */
  private final NavigableMap<Long, BitSet> unopened = new TreeMap<>();

  private final NavigableMap<Long, Integer> spilledEpochs = new TreeMap<>();

  /** The epochs that may have abandoned instances outside the evaluator. */
  private final NavigableSet<Long> toSweep = new TreeSet<>();

  private final StoredGroups stored;
  private final KeptResiduals kept;
  private final LastingGroups lasting;
  private final LongSupplier roomBytes;
  private final long firstOwnEpoch;

  /** The events of an epoch that is partly opened, so that they are not read for every slice. */
  private @Nullable Batch inHand;

  private @Nullable SavedInstances saving;
  private long spilledBytes;
  private int versionSeen = 1;
  private long freshlyDecidedIn = Long.MIN_VALUE;
  private long earliestOriginMs = Long.MAX_VALUE;

  /** {@code roomBytes} is what the evaluator's groups may take now. */
  public EventOwner(
      int node,
      SavedEpochs journal,
      Plans plans,
      PendingInstances pending,
      LateMatches lateMatches,
      InstanceEvaluator evaluator,
      FailureWindow failures,
      FlushPolicy policy,
      LongSupplier roomBytes) {
    this.roomBytes = roomBytes;
    this.failures = failures;
    this.node = node;
    this.journal = journal;
    this.plans = plans;
    this.pending = pending;
    this.lateMatches = lateMatches;
    this.evaluator = evaluator;
    this.policy = policy;
    this.firstOwnEpoch = pending.next();
    this.stored = new StoredGroups(BatchBytes.stored(plans.rulebook().firstSchema()));
    this.kept = new KeptResiduals(roomBytes);
    this.lasting = new LastingGroups(this, evaluator);
    pending
        .pendingEpochs()
        .forEach(epochInstances -> unopened.put(epochInstances.epoch(), new BitSet(0)));
    evaluator.advanceTo(pending.next() - 1);
    evaluator.sentSubformulas().forgetBefore(pending.next());
  }

  /** Catches up with empty epochs that were declared for it. */
  public void passOverDeclaredEpochs() {
    evaluator.advanceTo(pending.next() - 1);
  }

  /** The subformulas that it has sent for an event's instances. Empty if it does not know. */
  public Optional<List<SentSubformulas.Entry>> subformulasSent(long epoch, int index) {
    return epoch < pending.firstIncomplete()
        ? evaluator.sentSubformulas().of(epoch, index)
        : Optional.empty();
  }

  /**
   * Declares the next epoch, or its next slice of so many instances, and opens as many of those
   * groups as there is room for. It passes over the empty epochs after it that are before {@code
   * end}. Returns how many instances it has started.
   */
  public long declare(Batch epoch, long end, int mostInstances, Selection selection) {
    int firstEntry = prepareForEntries(epoch.epoch());
    long openBefore = pending.openInstances();
    int most = LateTriggers.limitSlice(epoch, pending.restFrom(), mostInstances);
    EpochInstances epochInstances = pending.declare(epoch.epoch(), epoch.events(), most, selection);
    long started = pending.openInstances() - openBefore;
    int firstOpen =
        epochInstances == null
            ? 0
            : LateTriggers.giveUp(pending, epoch, epochInstances, firstEntry);
    long through = pending.restFrom() > 0 ? epoch.epoch() : Math.min(epoch.through(), end - 1);
    if (through > epoch.epoch()) {
      pending.declare(through, List.of(), mostInstances, selection);
    }
    earliestOriginMs = Math.min(earliestOriginMs, policy.originMs());
    evaluator.advanceTo(epoch.epoch());
    if (epochInstances != null && firstOpen < epochInstances.size()) {
      openNew(epochInstances, firstOpen, epoch);
    }
    if (epochInstances != null && firstEntry < firstOpen && epochInstances.isOpen()) {
      var late = new BitSet();
      late.set(firstEntry, firstOpen);
      putOff(epochInstances, late);
    }
    evaluator.advanceTo(through);
    return started;
  }

  /**
   * Declares the instances with no deadline of the first postponed epoch, or a slice of them. They
   * wait for a turn, so they take no room from new epochs. Returns its work.
   */
  public long resume(int mostInstances) {
    long epoch = pending.postponed().first();
    if (epoch < journal.first()) {
      throw CannotResume.withoutUndeclaredEpochs();
    }
    // A local journal that was lost may have been closed before it had these epochs again.
    Batch batch = epoch < journal.next() ? journal.read(epoch) : Batch.sealed(epoch, List.of());
    EpochInstances earlier = pending.epochInstances(epoch);
    BitSet renumbered = earlier == null ? new BitSet() : closePartlyDecided(earlier);
    int firstEntry = prepareForEntries(epoch);
    int most = LateTriggers.limitSlice(batch, pending.postponed().restFrom(), mostInstances);
    EpochInstances epochInstances = pending.resume(batch.events(), batch.through(), most);
    if (epochInstances != null) {
      var _ = LateTriggers.giveUp(pending, batch, epochInstances, firstEntry);
    }
    earliestOriginMs = Math.min(earliestOriginMs, policy.originMs());
    if (epochInstances != null && epochInstances.isOpen()) {
      for (int entry = firstEntry; entry < epochInstances.size(); entry++) {
        lasting.add(epochInstances, entry, plans.inForceAt(epoch));
      }
      sweepIfAbandoned(epoch);
    }
    // Those had room, and their deadlines may be near, so they do not queue with the unopened.
    return batch.events().size()
        + (earlier == null || renumbered.isEmpty() ? 1 : openSome(earlier, renumbered));
  }

  /** Returns the number that the first new entry of an epoch will have. */
  private int prepareForEntries(long epoch) {
    EpochInstances earlier = pending.epochInstances(epoch);
    if (earlier == null) {
      unopened.remove(epoch); // Earlier entries are all closed, and their numbers are free.
      return 0;
    }
    BitSet closed = closePartlyDecided(earlier);
    if (!closed.isEmpty()) {
      putOff(earlier, closed);
    }
    return earlier.size();
  }

  /**
   * Opens a slice of one epoch's unopened entries. Newer ones come first, since old ones are likely
   * to wait for long in any case. But an obligation serves only the epochs after its own. So epochs
   * are taken in runs, each twice as long as the newer one before it, and a run in ascending order.
   *
   * @param settled the last epoch that this node's settler has taken
   * @return its work, or 0 if there is nothing to do yet
   */
  public long recoverSome(long settled) {
    Long newest = unopened.floorKey(settled);
    if (newest == null) {
      return 0;
    }
    long present = Math.max(newest, Math.min(settled, pending.next() - 1));
    long runFrom = present - Math.max(0, 2 * Long.highestOneBit(present - newest) - 1);
    long epoch = requireNonNull(unopened.ceilingKey(runFrom));
    evaluator.advanceTo(pending.next() - 1);
    BitSet entries = requireNonNull(unopened.remove(epoch));
    EpochInstances epochInstances = pending.epochInstances(epoch);
    if (epochInstances != null && entries.isEmpty()) {
      entries.set(0, epochInstances.size());
    }
    if (epochInstances == null) {
      return 1;
    }
    boolean lacksRoom = epoch < firstOwnEpoch && lasting.areWaiting();
    long work = lacksRoom ? leaveToTurns(epochInstances, entries) : 0;
    return work + openSome(epochInstances, entries);
  }

  /** Moves those of these entries that last to the ones that wait for a turn. Returns its work. */
  private long leaveToTurns(EpochInstances epochInstances, BitSet entries) {
    Plan plan = plans.inForceAt(epochInstances.epoch());
    IntPredicate lasts = rule -> LastingGroups.lasts(plan.rules().get(rule));
    for (int entry = entries.nextSetBit(0); entry >= 0; entry = entries.nextSetBit(entry + 1)) {
      if (isOutside(epochInstances, entry) && openRules(epochInstances, entry).allMatch(lasts)) {
        lasting.add(epochInstances, entry, plan);
        entries.clear(entry);
      }
    }
    return epochInstances.size() / ENTRIES_A_UNIT_OF_WORK;
  }

  /**
   * Ends some of the abandoned instances that are outside the evaluator. They cannot wait to be
   * opened, since other rules may keep its room for days. They take only half of the {@link
   * FailureWindow}, so that they hold up no other verdicts.
   *
   * @param settled the last epoch that this node's settler has taken
   * @return its work, or 0 if there is nothing to do yet
   */
  public long endAbandoned(long settled) {
    Long epoch = toSweep.floor(settled);
    if (epoch == null || failures.isHalfFull()) {
      return 0;
    }
    long work = 1;
    EpochInstances epochInstances = pending.epochInstances(epoch);
    for (int entry = 0; epochInstances != null && entry < epochInstances.size(); entry++) {
      if (isOutside(epochInstances, entry) && hasAbandoned(epochInstances, entry)) {
        if (failures.isHalfFull()) {
          return work;
        }
        TriggerInstances group = takeStored(epochInstances, entry);
        if (group == null) {
          work += readFromJournal(epochInstances, entry, this::endAbandoned);
        } else {
          endAbandoned(group);
          work++;
        }
      }
    }
    toSweep.remove(epoch);
    inHand = null;
    if (pending.epochInstances(epoch) == null) {
      // Or it would keep the journals from being trimmed.
      unopened.remove(epoch);
      lasting.waiting().removeEpoch(epoch);
    }
    return work;
  }

  private void endAbandoned(TriggerInstances group) {
    for (int slot = 0; slot < group.rules.length; slot++) {
      if (group.isAbandoned(slot, plans)) {
        group.decide(slot, CoreFormula.Truth.UNKNOWN, Reasons.ABANDONED);
        group.forget(slot);
      }
    }
    group.loadedEpoch.remove(group);
  }

  boolean isAbandoned(Plan plan, int rule, long epoch) {
    return plans.abandonments().isAbandoned(plan.version(), rule, node(), epoch);
  }

  private boolean hasAbandoned(EpochInstances epochInstances, int entry) {
    Plan plan = plans.inForceAt(epochInstances.epoch());
    return openRules(epochInstances, entry)
        .anyMatch(rule -> isAbandoned(plan, rule, epochInstances.epoch()));
  }

  private boolean isWhollyAbandoned(EpochInstances epochInstances, int entry) {
    Plan plan = plans.inForceAt(epochInstances.epoch());
    return openRules(epochInstances, entry)
        .allMatch(rule -> isAbandoned(plan, rule, epochInstances.epoch()));
  }

  private static IntStream openRules(EpochInstances epochInstances, int entry) {
    return IntStream.range(0, epochInstances.slots(entry))
        .filter(slot -> epochInstances.isOpen(entry, slot))
        .map(slot -> epochInstances.rule(entry, slot));
  }

  private void sweepIfAbandoned(long epoch) {
    if (plans.rulebook().inForceAt(epoch).number() < plans.lastAbandoning()) {
      toSweep.add(epoch);
    }
  }

  /**
   * What is kept for the epochs whose instances have left memory. The pending set counts the
   * entries.
   */
  public long spilledBytes() {
    return spilledBytes
        + kept.bytes()
        + lasting.waiting().bytes()
        + (long) BYTES_AN_UNOPENED_EPOCH * unopened.size();
  }

  /** Whether some entries of this epoch are unopened. */
  public boolean isPartlyOpen(long epoch) {
    return unopened.containsKey(epoch);
  }

  /** Whether entries of earlier epochs than the last are unopened, as after a takeover. */
  public boolean hasOldUnopened() {
    return unopened.lowerKey(pending.next() - 1) != null;
  }

  /** Whether some of the entries that it took over from its predecessor are unopened. */
  public boolean hasInheritedUnopened() {
    return unopened.lowerKey(firstOwnEpoch) != null;
  }

  public LastingGroups lasting() {
    return lasting;
  }

  public boolean hasGroupsInMemory() {
    return !loadedEpochs.isEmpty();
  }

  /**
   * Takes the newest groups out of the evaluator, as long as the others alone fill so much. The one
   * that crosses that line stays, or it would be opened again at once and never be answered. So
   * does the oldest, so that all are judged in the end. Returns whether any left.
   */
  public boolean evictDownTo(long bytes) {
    boolean hasEvicted = false;
    for (LoadedEpoch loadedEpoch : List.copyOf(loadedEpochs.reversed().values())) {
      var evicted = new BitSet();
      for (TriggerInstances group : loadedEpoch.all().reversed()) {
        boolean isOldest = loadedEpochs.size() == 1 && loadedEpoch.size == 1;
        if (isOldest || evaluator.bytesWithout(group) < bytes) {
          break;
        }
        evicted.set(group.entry);
        evaluator.close(group);
      }
      if (!evicted.isEmpty()) {
        putOff(loadedEpoch.epochInstances, evicted);
        hasEvicted = true;
      }
      if (loadedEpoch.size > 0) {
        break;
      }
    }
    return hasEvicted;
  }

  /** Wakes the instances that a new version may have abandoned, or ended for want of a deadline. */
  public void followVersions() {
    if (versionSeen != plans.latestVersion()) {
      versionSeen = plans.latestVersion();
      loadedEpochs.values().stream()
          .filter(loadedEpoch -> plans.mayRetire(loadedEpoch.plan))
          .forEach(loadedEpoch -> loadedEpoch.all().forEach(evaluator::wake));
      unopened.keySet().forEach(this::sweepIfAbandoned);
      spilledEpochs.keySet().forEach(this::sweepIfAbandoned);
      lasting.waiting().epochs().keySet().forEach(this::sweepIfAbandoned);
    }
  }

  /**
   * The earliest origin of the news that it has put in the pending set since the last call. What
   * the newest epoch has decided may have been decidable before, by an answer that comes only now.
   */
  public long takeEarliestOrigin() {
    long origin = earliestOriginMs;
    earliestOriginMs = Long.MAX_VALUE;
    boolean mayBeOlder = freshlyDecidedIn == policy.epoch() && pending.changes().hasDecisions();
    return mayBeOlder ? Math.min(origin, policy.oldestAnswerMs()) : origin;
  }

  /**
   * Does a slice of the work of saving the instances before an epoch, up to so many bytes. True
   * once {@link #save} may come.
   */
  public boolean prepareToSave(long oldBefore, long mostBytes) {
    if (saving == null) {
      // The journal is kept for those that wait, and a group that is saved never leaves the heap.
      long before = Math.min(oldBefore, lasting.waiting().firstEpoch());
      saving = new SavedInstances(plans, loadedEpochs, stored, before, pending.next(), mostBytes);
    }
    return saving.writeSlice(evaluator);
  }

  /**
   * Writes the old instances. The others are cheaper to recompute.
   *
   * @param isClosed whether the node has closed, and all its epochs have been taken
   * @return the first epoch that an owner recovering from this could ask any node about
   */
  public long save(ByteWriter out, boolean isClosed) {
    long lowWatermark =
        isClosed && pending.firstUndeclared() >= journal.next()
            ? FOREVER
            : plans.firstReadFrom(pending.firstUndeclared());
    SavedInstances saved = requireNonNull(saving);
    lowWatermark = Math.min(lowWatermark, saved.finish(out, lateMatches));
    saving = null;
    long firstAnchor = FOREVER;
    for (LoadedEpoch loadedEpoch : loadedEpochs.values()) {
      if (loadedEpoch.firstAnchor < firstAnchor
          && loadedEpoch.all().stream().anyMatch(each -> !each.isCheckpointed)) {
        firstAnchor = loadedEpoch.firstAnchor;
        lowWatermark = Math.min(lowWatermark, plans.firstReadFrom(firstAnchor));
      }
    }
    for (NavigableMap<Long, ?> epochs :
        List.of(spilledEpochs, unopened, lasting.waiting().epochs())) {
      lowWatermark =
          epochs.isEmpty()
              ? lowWatermark
              : Math.min(lowWatermark, plans.firstReadFrom(epochs.firstKey()));
    }
    return lowWatermark;
  }

  /** Takes up the instances of a checkpoint that the pending set still has open. */
  public void load(ByteReader in) {
    SavedInstances.load(in, pending, plans, stored, lateMatches);
    // A local journal that was lost may never reach these epochs again, and they do not need it.
    for (long epoch : List.copyOf(stored.epochs().tailSet(journal.next()))) {
      EpochInstances epochInstances = requireNonNull(pending.epochInstances(epoch));
      for (int entry = 0; entry < epochInstances.size(); entry++) {
        openIfStored(epochInstances, entry);
      }
    }
  }

  int node() {
    return node;
  }

  void decide(
      EpochInstances epochInstances,
      int entry,
      int slot,
      Verdict verdict,
      @Nullable Evidence evidence,
      int delay) {
    earliestOriginMs = Math.min(earliestOriginMs, policy.originMs());
    if (policy.originMs() >= policy.endOf(policy.epoch())) {
      freshlyDecidedIn = policy.epoch();
    }
    if (verdict != Verdict.MET) {
      evaluator.charge(InstanceEvaluator.WORK_OF_A_FAILURE * failures.add());
    }
    if (lasting.waiting().contains(epochInstances.epoch(), entry)) {
      Plan plan = plans.inForceAt(epochInstances.epoch());
      lasting.waiting().count(plan.written(epochInstances.rule(entry, slot)).name(), -1);
    }
    pending.decide(epochInstances, entry, slot, verdict, evidence, new Doubts.Basis(delay));
  }

  /** Adds a group that has been closed to one of these items, or to a new one. */
  void spill(TriggerInstances group, List<SpillStore.Item> items) {
    EpochInstances epochInstances = group.loadedEpoch.epochInstances;
    SpilledEntries spilled = null;
    for (SpillStore.Item item : items) {
      spilled =
          item instanceof SpilledEntries some && some.epochInstances.equals(epochInstances)
              ? some
              : spilled;
    }
    if (spilled == null) {
      spilled = new SpilledEntries(epochInstances);
      items.add(spilled);
    }
    spilled.add(group);
  }

  long nextEpoch() {
    return pending.next();
  }

  /** Oldest first. */
  List<LoadedEpoch> loadedEpochs() {
    return List.copyOf(loadedEpochs.values());
  }

  /** Those in which some rule has none, oldest first. */
  List<LoadedEpoch> loadedEpochsWithNoDeadline() {
    return loadedEpochs.values().stream().filter(each -> !each.plan.bounded()).toList();
  }

  /** Whether a group that left memory now would come back with its residuals. */
  boolean keepsResidualsOf(TriggerInstances group) {
    return group.isCheckpointed || kept.hasRoomFor(group);
  }

  /** Opens an entry that has left memory, if it is still open. Returns its work. */
  long openAgain(
      long epoch,
      int entry,
      BiConsumer<EpochInstances, Plan> first,
      Consumer<TriggerInstances> then) {
    EpochInstances epochInstances = pending.epochInstances(epoch);
    if (epochInstances == null
        || entry >= epochInstances.size()
        || !isOutside(epochInstances, entry)) {
      return 1;
    }
    first.accept(epochInstances, plans.inForceAt(epoch));
    Consumer<TriggerInstances> open = evaluator::open;
    TriggerInstances group = takeStored(epochInstances, entry);
    if (group == null) {
      return readFromJournal(epochInstances, entry, open.andThen(then));
    }
    open.andThen(then).accept(group);
    return 1;
  }

  private LoadedEpoch loadedEpochOf(EpochInstances epochInstances) {
    return loadedEpochs.computeIfAbsent(
        epochInstances.epoch(), _ -> new LoadedEpoch(epochInstances));
  }

  private TriggerInstances start(LoadedEpoch loadedEpoch, int entry, Event trigger, int delay) {
    EpochInstances epochInstances = loadedEpoch.epochInstances;
    @Nullable RulePlan[] rules = new RulePlan[epochInstances.slots(entry)];
    for (int slot = 0; slot < rules.length; slot++) {
      rules[slot] =
          epochInstances.isOpen(entry, slot)
              ? loadedEpoch.plan.rules().get(epochInstances.rule(entry, slot))
              : null;
    }
    var started = new TriggerInstances(loadedEpoch, entry, trigger, delay, rules);

    loadedEpoch.grow();
    loadedEpoch.entries[entry] = started;
    loadedEpoch.firstAnchor = Math.min(loadedEpoch.firstAnchor, started.anchor);
    loadedEpoch.size++;
    return started;
  }

  private void openNew(EpochInstances epochInstances, int firstEntry, Batch epoch) {
    LoadedEpoch loadedEpoch = loadedEpochOf(epochInstances);
    long room = roomBytes.getAsLong();
    List<TriggerInstances> bunch = new ArrayList<>(BUNCH);
    int entry = firstEntry;
    do {
      for (int end = Math.min(entry + BUNCH, epochInstances.size()); entry < end; entry++) {
        bunch.add(start(loadedEpoch, entry, epoch.events().get(epochInstances.index(entry)), 0));
      }
      evaluator.openNew(bunch);
      bunch.clear();
    } while (entry < epochInstances.size() && mayOpenMore(room));
    if (entry < epochInstances.size()) {
      var rest = new BitSet();
      rest.set(entry, epochInstances.size());
      putOff(epochInstances, rest);
      inHand = epoch;
    }
  }

  /** The next slice renumbers the slots of these groups, so they must be opened anew. */
  private BitSet closePartlyDecided(EpochInstances epochInstances) {
    LoadedEpoch loadedEpoch = loadedEpochs.get(epochInstances.epoch());
    var closed = new BitSet();
    for (TriggerInstances group :
        loadedEpoch == null ? List.<TriggerInstances>of() : loadedEpoch.all()) {
      if (group.open < group.rules.length) {
        closed.set(group.entry);
        evaluator.close(group);
      }
    }
    return closed;
  }

  private boolean mayOpenMore(long room) {
    return evaluator.bytes() < room && !evaluator.awaitsCredit();
  }

  private void putOff(EpochInstances epochInstances, BitSet entries) {
    sweepIfAbandoned(epochInstances.epoch());
    BitSet earlier = unopened.putIfAbsent(epochInstances.epoch(), entries);
    if (earlier != null && !earlier.isEmpty()) {
      earlier.or(entries);
    }
  }

  /** Opens at least one of these entries, and puts off those that must wait. Returns its work. */
  private long openSome(EpochInstances epochInstances, BitSet entries) {
    long room = roomBytes.getAsLong();
    long work = 1;
    int left = MOST_OPENED_AT_ONCE;
    for (int entry = entries.nextSetBit(0); entry >= 0; entry = entries.nextSetBit(entry + 1)) {
      if (left == 0) {
        entries.clear(0, entry);
        putOff(epochInstances, entries);
        return work;
      }
      if (isOutside(epochInstances, entry)) {
        work +=
            openIfStored(epochInstances, entry)
                ? 1
                : readFromJournal(epochInstances, entry, this::openRead);
        left = mayOpenMore(room) ? left - 1 : 0;
      }
    }
    inHand = null;
    return work;
  }

  private void openRead(TriggerInstances group) {
    if (group.isRewritten() || group.delay() > 0) {
      evaluator.open(group);
    } else {
      evaluator.openNew(List.of(group));
    }
  }

  /** Whether an entry is open, and not in the evaluator. */
  private boolean isOutside(EpochInstances epochInstances, int entry) {
    LoadedEpoch known = loadedEpochs.get(epochInstances.epoch());
    return epochInstances.isOpen(entry)
        && (known == null || entry >= known.entries.length || known.entries[entry] == null);
  }

  private boolean openIfStored(EpochInstances epochInstances, int entry) {
    TriggerInstances group = takeStored(epochInstances, entry);
    if (group != null) {
      evaluator.open(group);
    }
    return group != null;
  }

  private @Nullable TriggerInstances takeStored(EpochInstances epochInstances, int entry) {
    long epoch = epochInstances.epoch();
    StoredGroups.Group group = stored.take(epoch, entry, plans.inForceAt(epoch));
    if (group == null) {
      return null;
    }
    TriggerInstances loaded =
        start(loadedEpochOf(epochInstances), entry, group.trigger(), group.delay());
    loaded.isCheckpointed = true;
    loaded.resumeFrom(group.residuals());
    return loaded;
  }

  /** Hands an entry's group to {@code then}, unless its event is lost. Returns its work. */
  private long readFromJournal(
      EpochInstances epochInstances, int entry, Consumer<TriggerInstances> then) {
    long epoch = epochInstances.epoch();
    if (epoch < journal.first()) {
      if (!isWhollyAbandoned(epochInstances, entry)) {
        throw CannotResume.withoutThePast();
      }
      var _ = kept.take(epoch, entry, plans.inForceAt(epoch));
      giveUp(epochInstances, entry, Reasons.ABANDONED);
      return 1;
    }
    long work = 1;
    if ((inHand == null || inHand.epoch() != epoch) && epoch < journal.next()) {
      inHand = journal.read(epoch);
      work += inHand.events().size();
    }
    List<Event> events = inHand == null || epoch >= journal.next() ? List.of() : inHand.events();
    int index = epochInstances.index(entry);
    Map<Integer, CoreFormula> residuals = kept.take(epoch, entry, plans.inForceAt(epoch));
    if (index < events.size() && pending.triggers(epochInstances, entry, events.get(index))) {
      int delay = LateTriggers.delayOf(requireNonNull(inHand), index);
      TriggerInstances group =
          start(loadedEpochOf(epochInstances), entry, events.get(index), delay);
      group.resumeFrom(residuals);
      then.accept(group);
    } else {
      // A local journal was lost, and the ledger declared a gap instead of sending this again.
      giveUp(epochInstances, entry, Reasons.LOST);
    }
    return work;
  }

  /** Ends the open instances of an entry whose event is gone. */
  private void giveUp(EpochInstances epochInstances, int entry, String reason) {
    for (int slot = 0; slot < epochInstances.slots(entry); slot++) {
      if (epochInstances.isOpen(entry, slot)) {
        decide(epochInstances, entry, slot, Verdict.UNDECIDED, new Evidence(null, reason), 0);
      }
    }
  }
}
