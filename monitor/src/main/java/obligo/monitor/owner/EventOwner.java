package obligo.monitor.owner;

import static java.util.Objects.requireNonNull;
import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import obligo.formats.BatchBytes;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.SavedEpochs;
import obligo.model.Verdict;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.RulePlan;
import obligo.monitor.time.FlushPolicy;
import obligo.verdicts.docket.Docket;
import obligo.verdicts.docket.Page;
import org.jspecify.annotations.Nullable;

/**
 * Owns the instances that one node's events trigger. Each open entry of its docket is in the
 * evaluator, or on its shelf, or still to be read from the journal after a restart.
 */
public final class EventOwner {
  /** The instances of one epoch that are in memory, each at the place of its entry in the page. */
  final class Sheet {
    final Page page;
    final Plan plan;
    private final @Nullable TriggerInstances[] entries;
    private int size;

    private Sheet(Page page) {
      this.page = page;
      this.plan = plans.inForceAt(page.epoch());
      this.entries = new TriggerInstances[page.size()];
    }

    EventOwner owner() {
      return EventOwner.this;
    }

    void remove(TriggerInstances gone) {
      entries[gone.entry] = null;
      inMemory--;
      if (--size == 0) {
        sheets.remove(page.epoch());
      }
    }

    List<TriggerInstances> all() {
      return Arrays.stream(entries).filter(Objects::nonNull).toList();
    }
  }

  /** Entries of one page that have left memory. They are read from the journal again. */
  private final class ShelvedEntries implements Shelf.Item {
    final Page page;
    final IntArrayList entries = new IntArrayList();
    final Map<String, Long> byRule = new HashMap<>();

    ShelvedEntries(Page page) {
      this.page = page;
      shelvedEpochs.merge(page.epoch(), 1, Integer::sum);
    }

    @Override
    public long resume(InstanceEvaluator unused) {
      shelvedEpochs.computeIfPresent(page.epoch(), (_, count) -> count == 1 ? null : count - 1);
      return reopen(page, entries.intStream());
    }

    @Override
    public void countWaits(long watermark, long late, Map<String, Long> all) {
      byRule.forEach((rule, count) -> all.merge(rule, count, Long::sum));
    }
  }

  private static final int BYTES_AN_ENTRY = 4;
  private static final int BYTES_A_PAGE = 400;

  private final int node;
  private final SavedEpochs journal;
  private final Plans plans;
  private final Docket docket;
  private final InstanceEvaluator evaluator;
  private final FlushPolicy policy;
  private final NavigableMap<Long, Sheet> sheets = new TreeMap<>();
  private final NavigableMap<Long, Page> unrecovered = new TreeMap<>();
  private final NavigableMap<Long, Integer> shelvedEpochs = new TreeMap<>();
  private final BatchBytes events;
  private @Nullable SavedInstances saving;
  private long inMemory;
  private int versionSeen = 1;
  private long earliestOriginMs = Long.MAX_VALUE;

  public EventOwner(
      int node,
      SavedEpochs journal,
      Plans plans,
      Docket docket,
      InstanceEvaluator evaluator,
      FlushPolicy policy) {
    this.node = node;
    this.journal = journal;
    this.plans = plans;
    this.docket = docket;
    this.evaluator = evaluator;
    this.policy = policy;
    this.events = BatchBytes.stored(plans.rulebook().firstSchema());
    docket.pages().forEach(page -> unrecovered.put(page.epoch(), page));
    evaluator.advanceTo(docket.next() - 1);
  }

  /**
   * About what the entries that are not in memory take of the docket, here and in the log's
   * replicas.
   */
  public long shelvedBytes() {
    long entries = docket.openEntries();
    long shelved = entries - inMemory;
    if (shelved <= 0) {
      return 0;
    }
    long pages = (long) shelvedEpochs.size() + unrecovered.size();
    return shelved * (BYTES_AN_ENTRY + docket.openInstances() / entries) + pages * BYTES_A_PAGE;
  }

  /**
   * Starts the instances of the next epoch that is not yet declared, and passes over the empty ones
   * after it that are before {@code end}.
   */
  public long declare(Batch epoch, long end) {
    Page page = docket.declare(epoch.epoch(), epoch.events());
    long through = Math.min(epoch.through(), end - 1);
    if (through > epoch.epoch()) {
      docket.declare(through, List.of());
    }
    earliestOriginMs = Math.min(earliestOriginMs, policy.originMs());
    evaluator.advanceTo(epoch.epoch());
    if (page != null) {
      Sheet sheet = sheetOf(page);
      for (int entry = 0; entry < page.size(); entry++) {
        evaluator.open(start(sheet, entry, epoch.events().get(page.index(entry)), true));
      }
    }
    evaluator.advanceTo(through);
    return page == null ? 0 : page.instances();
  }

  /**
   * Reads one page's open entries back from the journal after a restart. The newest come first,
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
    Page page = requireNonNull(unrecovered.remove(epoch));
    evaluator.advanceTo(docket.next() - 1);
    return reopen(page, IntStream.range(0, page.size()));
  }

  /** Wakes the instances with no deadline whose rules a new version may have removed. */
  public void followVersions() {
    if (versionSeen != plans.latestVersion()) {
      versionSeen = plans.latestVersion();
      sheets.values().stream()
          .filter(sheet -> plans.mayRetire(sheet.plan))
          .forEach(sheet -> sheet.all().forEach(evaluator::wake));
    }
  }

  /** The earliest origin of the news that it has put in the docket since the last call. */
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
      saving = new SavedInstances(events, oldBefore, docket.next(), most);
    }
    List<TriggerInstances> slice = saving.nextSlice(sheets);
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
    long floor =
        isClosed && docket.next() >= journal.next() ? FOREVER : plans.firstReadFrom(docket.next());
    SavedInstances saved = requireNonNull(saving);
    floor = Math.min(floor, saved.finish(out));
    saving = null;
    for (Sheet sheet : sheets.values()) {
      if (sheet.all().stream().anyMatch(each -> !each.isCheckpointed)) {
        floor = Math.min(floor, plans.firstReadFrom(sheet.page.epoch()));
        break;
      }
    }
    for (NavigableMap<Long, ?> epochs : List.of(shelvedEpochs, unrecovered)) {
      floor = epochs.isEmpty() ? floor : Math.min(floor, plans.firstReadFrom(epochs.firstKey()));
    }
    return floor;
  }

  /** Takes up the instances of a checkpoint that the docket still has open. */
  public void load(ByteReader in) {
    SavedInstances.load(
        in,
        docket,
        plans,
        events,
        (page, entry, trigger, residuals) -> {
          TriggerInstances loaded = start(sheetOf(page), entry, trigger, false);
          loaded.isCheckpointed = true;
          for (int slot = 0; slot < residuals.length; slot++) {
            if (loaded.rules[slot] != null) {
              loaded.setResidual(slot, requireNonNull(residuals[slot]));
            }
          }
          evaluator.open(loaded);
        });
  }

  int node() {
    return node;
  }

  void decide(Page page, int entry, int slot, Verdict verdict, @Nullable Evidence evidence) {
    earliestOriginMs = Math.min(earliestOriginMs, policy.originMs());
    docket.decide(page, entry, slot, verdict, evidence);
  }

  /** Adds a group that has been closed to one of these items, or to a new one. */
  void shelve(TriggerInstances group, List<Shelf.Item> items) {
    Page page = group.sheet.page;
    ShelvedEntries shelved = null;
    for (Shelf.Item item : items) {
      shelved = item instanceof ShelvedEntries some && some.page.equals(page) ? some : shelved;
    }
    if (shelved == null) {
      shelved = new ShelvedEntries(page);
      items.add(shelved);
    }
    shelved.entries.add(group.entry);
    group.countWaits(0, 0, shelved.byRule);
  }

  private Sheet sheetOf(Page page) {
    return sheets.computeIfAbsent(page.epoch(), _ -> new Sheet(page));
  }

  private TriggerInstances start(Sheet sheet, int entry, Event trigger, boolean partsMayTravel) {
    Page page = sheet.page;
    @Nullable RulePlan[] rules = new RulePlan[page.slots(entry)];
    for (int slot = 0; slot < rules.length; slot++) {
      rules[slot] =
          page.isOpen(entry, slot) ? sheet.plan.rules().get(page.rule(entry, slot)) : null;
    }
    var started = new TriggerInstances(sheet, entry, trigger, rules);
    if (partsMayTravel) {
      evaluator.chooseSubformulas(started);
    }
    sheet.entries[entry] = started;
    sheet.size++;
    inMemory++;
    return started;
  }

  private long reopen(Page page, IntStream entries) {
    Sheet known = sheets.get(page.epoch());
    int[] missing =
        !page.isOpen()
            ? new int[0]
            : entries
                .filter(
                    entry -> page.isOpen(entry) && (known == null || known.entries[entry] == null))
                .distinct()
                .toArray();
    boolean saved =
        missing.length > 0 && page.epoch() >= journal.first() && page.epoch() < journal.next();
    List<Event> epoch = saved ? journal.read(page.epoch()).events() : List.of();
    for (int entry : missing) {
      int index = page.index(entry);
      if (index < epoch.size() && docket.triggers(page, entry, epoch.get(index))) {
        evaluator.open(start(sheetOf(page), entry, epoch.get(index), true));
      } else {
        giveUp(page, entry);
      }
    }
    return 1L + epoch.size() + missing.length;
  }

  /**
   * A local journal was lost, and the ledger declared a gap instead of sending this event again.
   */
  private void giveUp(Page page, int entry) {
    for (int slot = 0; slot < page.slots(entry); slot++) {
      if (page.isOpen(entry, slot)) {
        decide(page, entry, slot, Verdict.UNDECIDED, new Evidence(null, Reasons.LOST));
      }
    }
  }
}
