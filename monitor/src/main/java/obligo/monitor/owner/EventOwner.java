package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;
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
import obligo.verdicts.pending.EpochInstances;
import obligo.verdicts.pending.PendingInstances;
import org.jspecify.annotations.Nullable;

/**
 * Owns the instances that one node's events trigger. Each open entry of its pending set is in the
 * evaluator, or in its spill store, or still to be read from the journal after a restart.
 */
public final class EventOwner {
  /** The instances of one epoch that are in memory, each at the place of its entry. */
  final class LoadedEpoch {
    final EpochInstances epochInstances;
    final Plan plan;
    private final @Nullable TriggerInstances[] entries;
    private int size;

    private LoadedEpoch(EpochInstances epochInstances) {
      this.epochInstances = epochInstances;
      this.plan = plans.inForceAt(epochInstances.epoch());
      this.entries = new TriggerInstances[epochInstances.size()];
    }

    EventOwner owner() {
      return EventOwner.this;
    }

    void remove(TriggerInstances gone) {
      entries[gone.entry] = null;
      if (--size == 0) {
        loadedEpochs.remove(epochInstances.epoch());
      }
    }

    List<TriggerInstances> all() {
      return Arrays.stream(entries).filter(Objects::nonNull).toList();
    }
  }

  /** Entries of one epoch that have left memory. They are read from the journal again. */
  private final class SpilledEntries implements SpillStore.Item {
    final EpochInstances epochInstances;
    final IntArrayList entries = new IntArrayList();
    final Map<String, Long> byRule = new HashMap<>();

    SpilledEntries(EpochInstances epochInstances) {
      this.epochInstances = epochInstances;
      spilledEpochs.merge(epochInstances.epoch(), 1, Integer::sum);
    }

    @Override
    public long resume(InstanceEvaluator unused) {
      spilledEpochs.computeIfPresent(
          epochInstances.epoch(), (_, count) -> count == 1 ? null : count - 1);
      return reopen(epochInstances, entries.intStream());
    }

    @Override
    public void countWaits(long watermark, long late, Map<String, Long> all) {
      byRule.forEach((rule, count) -> all.merge(rule, count, Long::sum));
    }
  }

  /** So many groups are opened together, so that they can wait for memory together. */
  private static final int BUNCH = Prefetch.BUNCH / 2;

  private final int node;
  private final SavedEpochs journal;
  private final Plans plans;
  private final PendingInstances pending;
  private final InstanceEvaluator evaluator;
  private final FailureWindow failures;
  private final FlushPolicy policy;
  private final NavigableMap<Long, LoadedEpoch> loadedEpochs = new TreeMap<>();
  private final NavigableMap<Long, EpochInstances> unrecovered = new TreeMap<>();
  private final NavigableMap<Long, Integer> spilledEpochs = new TreeMap<>();
  private final BatchBytes events;
  private @Nullable SavedInstances saving;
  private int versionSeen = 1;
  private long earliestOriginMs = Long.MAX_VALUE;

  public EventOwner(
      int node,
      SavedEpochs journal,
      Plans plans,
      PendingInstances pending,
      InstanceEvaluator evaluator,
      FailureWindow failures,
      FlushPolicy policy) {
    this.failures = failures;
    this.node = node;
    this.journal = journal;
    this.plans = plans;
    this.pending = pending;
    this.evaluator = evaluator;
    this.policy = policy;
    this.events = BatchBytes.stored(plans.rulebook().firstSchema());
    pending
        .pendingEpochs()
        .forEach(epochInstances -> unrecovered.put(epochInstances.epoch(), epochInstances));
    evaluator.advanceTo(pending.next() - 1);
    evaluator.sentSubformulas().forgetBefore(pending.next());
  }

  /** The subformulas that it has sent for an event's instances. Empty if it does not know. */
  public Optional<List<SentSubformulas.Entry>> subformulasSent(long epoch, int index) {
    return epoch < pending.next() ? evaluator.sentSubformulas().of(epoch, index) : Optional.empty();
  }

  /**
   * Starts the instances of the next epoch that is not yet declared, and passes over the empty ones
   * after it that are before {@code end}.
   */
  public long declare(Batch epoch, long end) {
    EpochInstances epochInstances = pending.declare(epoch.epoch(), epoch.events());
    long through = Math.min(epoch.through(), end - 1);
    if (through > epoch.epoch()) {
      pending.declare(through, List.of());
    }
    earliestOriginMs = Math.min(earliestOriginMs, policy.originMs());
    evaluator.advanceTo(epoch.epoch());
    if (epochInstances != null) {
      LoadedEpoch loadedEpoch = loadedEpochOf(epochInstances);
      List<TriggerInstances> bunch = new ArrayList<>(BUNCH);
      for (int entry = 0; entry < epochInstances.size(); entry++) {
        bunch.add(start(loadedEpoch, entry, epoch.events().get(epochInstances.index(entry))));
        if (bunch.size() == BUNCH || entry == epochInstances.size() - 1) {
          evaluator.openNew(bunch);
          bunch.clear();
        }
      }
    }
    evaluator.advanceTo(through);
    return epochInstances == null ? 0 : epochInstances.instances();
  }

  /**
   * Reads one epoch's open entries back from the journal after a restart. The newest come first,
   * since old ones are likely to wait for long in any case.
   *
   * @param settled the last epoch that this node's settler has taken
   * @return its work, or 0 if there is nothing to do yet
   */
  public long recoverSome(long settled) {
    Long epoch = unrecovered.floorKey(settled);
    if (epoch == null) {
      return 0;
    }
    EpochInstances epochInstances = requireNonNull(unrecovered.remove(epoch));
    evaluator.advanceTo(pending.next() - 1);
    return reopen(epochInstances, IntStream.range(0, epochInstances.size()));
  }

  /** Wakes the instances that a new version may have abandoned, or ended for want of a deadline. */
  public void followVersions() {
    if (versionSeen != plans.latestVersion()) {
      versionSeen = plans.latestVersion();
      loadedEpochs.values().stream()
          .filter(loadedEpoch -> plans.mayRetire(loadedEpoch.plan))
          .forEach(loadedEpoch -> loadedEpoch.all().forEach(evaluator::wake));
    }
  }

  /** The earliest origin of the news that it has put in the pending set since the last call. */
  public long takeEarliestOrigin() {
    long origin = earliestOriginMs;
    earliestOriginMs = Long.MAX_VALUE;
    return origin;
  }

  /**
   * Does a slice of the work of saving the instances before an epoch, up to so many triggering
   * events. True once {@link #save} may come.
   */
  public boolean prepareToSave(long oldBefore, long most) {
    if (saving == null) {
      saving = new SavedInstances(events, oldBefore, pending.next(), most);
    }
    List<TriggerInstances> slice = saving.nextSlice(loadedEpochs);
    // Progress moves their windows on, so that they read as little of the past as they can.
    slice.forEach(evaluator::wake);
    evaluator.progress(Long.MAX_VALUE);
    slice.stream().filter(each -> each.open > 0).forEach(saving::write);
    return saving.isWhole();
  }

  /**
   * Writes the old instances. The others are cheaper to recompute.
   *
   * @param isClosed whether the node has closed, and all its epochs have been taken
   * @return the first epoch that an owner recovering from this could ask any node about
   */
  public long save(ByteWriter out, boolean isClosed) {
    long lowWatermark =
        isClosed && pending.next() >= journal.next()
            ? FOREVER
            : plans.firstReadFrom(pending.next());
    SavedInstances saved = requireNonNull(saving);
    lowWatermark = Math.min(lowWatermark, saved.finish(out));
    saving = null;
    for (LoadedEpoch loadedEpoch : loadedEpochs.values()) {
      if (loadedEpoch.all().stream().anyMatch(each -> !each.isCheckpointed)) {
        lowWatermark =
            Math.min(lowWatermark, plans.firstReadFrom(loadedEpoch.epochInstances.epoch()));
        break;
      }
    }
    for (NavigableMap<Long, ?> epochs : List.of(spilledEpochs, unrecovered)) {
      lowWatermark =
          epochs.isEmpty()
              ? lowWatermark
              : Math.min(lowWatermark, plans.firstReadFrom(epochs.firstKey()));
    }
    return lowWatermark;
  }

  /** Takes up the instances of a checkpoint that the pending set still has open. */
  public void load(ByteReader in) {
    SavedInstances.load(
        in,
        pending,
        plans,
        events,
        (epochInstances, entry, trigger, residuals) -> {
          TriggerInstances loaded = start(loadedEpochOf(epochInstances), entry, trigger);
          loaded.isCheckpointed = true;
          for (int slot = 0; slot < residuals.length; slot++) {
            // A restore of the log can open an instance again. That one starts from its rule.
            CoreFormula residual = residuals[slot];
            if (loaded.rules[slot] != null && residual != null) {
              loaded.setResidual(slot, residual);
            }
          }
          evaluator.open(loaded);
        });
  }

  int node() {
    return node;
  }

  void decide(
      EpochInstances epochInstances,
      int entry,
      int slot,
      Verdict verdict,
      @Nullable Evidence evidence) {
    earliestOriginMs = Math.min(earliestOriginMs, policy.originMs());
    if (verdict != Verdict.MET) {
      evaluator.charge(failures.add());
    }
    pending.decide(epochInstances, entry, slot, verdict, evidence);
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
    spilled.entries.add(group.entry);
    group.countWaits(0, 0, spilled.byRule);
  }

  private LoadedEpoch loadedEpochOf(EpochInstances epochInstances) {
    return loadedEpochs.computeIfAbsent(
        epochInstances.epoch(), _ -> new LoadedEpoch(epochInstances));
  }

  private TriggerInstances start(LoadedEpoch loadedEpoch, int entry, Event trigger) {
    EpochInstances epochInstances = loadedEpoch.epochInstances;
    @Nullable RulePlan[] rules = new RulePlan[epochInstances.slots(entry)];
    for (int slot = 0; slot < rules.length; slot++) {
      rules[slot] =
          epochInstances.isOpen(entry, slot)
              ? loadedEpoch.plan.rules().get(epochInstances.rule(entry, slot))
              : null;
    }
    var started = new TriggerInstances(loadedEpoch, entry, trigger, rules);

    loadedEpoch.entries[entry] = started;
    loadedEpoch.size++;
    return started;
  }

  private long reopen(EpochInstances epochInstances, IntStream entries) {
    LoadedEpoch known = loadedEpochs.get(epochInstances.epoch());
    int[] missing =
        !epochInstances.isOpen()
            ? new int[0]
            : entries
                .filter(
                    entry ->
                        epochInstances.isOpen(entry)
                            && (known == null || known.entries[entry] == null))
                .distinct()
                .toArray();
    if (missing.length > 0 && epochInstances.epoch() < journal.first()) {
      throw CannotResume.withoutThePast();
    }
    boolean saved = missing.length > 0 && epochInstances.epoch() < journal.next();
    List<Event> epoch = saved ? journal.read(epochInstances.epoch()).events() : List.of();
    for (int entry : missing) {
      int index = epochInstances.index(entry);
      if (index < epoch.size() && pending.triggers(epochInstances, entry, epoch.get(index))) {
        evaluator.openNew(List.of(start(loadedEpochOf(epochInstances), entry, epoch.get(index))));
      } else {
        giveUp(epochInstances, entry);
      }
    }
    return 1L + epoch.size() + missing.length;
  }

  /**
   * A local journal was lost, and the ledger declared a gap instead of sending this event again.
   */
  private void giveUp(EpochInstances epochInstances, int entry) {
    for (int slot = 0; slot < epochInstances.slots(entry); slot++) {
      if (epochInstances.isOpen(entry, slot)) {
        decide(epochInstances, entry, slot, Verdict.UNDECIDED, new Evidence(null, Reasons.LOST));
      }
    }
  }
}
