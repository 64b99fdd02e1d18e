package obligo.verdicts.pending;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntConsumer;
import java.util.function.ObjLongConsumer;
import obligo.language.Rulebook;
import obligo.model.Epochs;
import obligo.model.Event;
import obligo.model.Evidence;
import obligo.model.Layout;
import obligo.model.Verdict;
import obligo.model.VerdictSink;
import obligo.verdicts.triggers.Triggers;
import org.jspecify.annotations.Nullable;

/**
 * One owner's open instances: its <b>pending set</b>. The owner declares and decides them here, and
 * the log's state machine follows on its own copy, one {@link Report} at a time.
 */
public final class PendingInstances {
  /** Why an instance is undecided if its epoch, as it was sent again, lacks its trigger. */
  public static final String TRIGGER_LOST = "the triggering event was lost with a disk";

  private static final int EPOCHS_BETWEEN_COMPACTIONS = 32;

  /** A hub keeps the epochs that are older than this in {@link EpochRuns}. */
  private static final int EPOCHS_BEFORE_RUNS = 128;

  private final Layout layout;
  private final int owner;
  private final Int2ObjectMap<Triggers> triggersByVersion = new Int2ObjectOpenHashMap<>();

  /** A skip list, so that a caller may close epochs while it iterates over them. */
  private final NavigableMap<Long, EpochInstances> pendingEpochs = new ConcurrentSkipListMap<>();

  /** The same by hash. A record looks up dozens, and the list's nodes are seldom in the cache. */
  private final Long2ObjectMap<EpochInstances> pendingByKey = new Long2ObjectOpenHashMap<>();

  /**
   * By epoch, how many entries are {@linkplain #reserveEntries reserved}. Only an owner has any.
   */
  private final NavigableMap<Long, Integer> reserved = new TreeMap<>();

  private final UnreportedChanges changes = new UnreportedChanges();
  private final EpochInstances.Builder nextEpochInstances = new EpochInstances.Builder();

  private final BoundedEvidence bounded = new BoundedEvidence();
  private final PostponedEpochs postponed = new PostponedEpochs();
  private final PendingWeight weight = new PendingWeight();
  private final EpochRuns runs = new EpochRuns(weight);
  private final PackedEpochs packed = new PackedEpochs(weight);
  private Doubts doubts = Doubts.NONE;
  private boolean logsMetTriggers;
  private long declaredBytes;
  private Rulebook rulebook;
  private long next;
  private int restFrom;
  private long nextCompaction;
  private long stepsSinceCompaction;
  private int started;
  private long openInstances;
  private long openEntries;

  public PendingInstances(Layout layout, int owner, Rulebook rulebook) {
    this.layout = layout;
    this.owner = owner;
    this.rulebook = rulebook;
  }

  /**
   * An empty set that takes the epochs before this, and every rule of {@code on start}, as done.
   */
  public static PendingInstances from(long epoch, Layout layout, int owner, Rulebook rulebook) {
    var pending = new PendingInstances(layout, owner, rulebook);
    pending.adopt(epoch, 0, pending.isHub() ? rulebook.version() : 0, List.of());
    return pending;
  }

  /** The first epoch of which nothing is declared yet. */
  public long next() {
    return next;
  }

  /**
   * If only some <b>slices</b> of the epoch before {@link #next} are declared, the index of the
   * event with which the rest begins. Otherwise 0.
   */
  public int restFrom() {
    return restFrom;
  }

  /** The first epoch that is not declared to its end. */
  public long firstIncomplete() {
    return restFrom > 0 ? next - 1 : next;
  }

  /** The first epoch that may have instances which are not declared. */
  public long firstUndeclared() {
    return Math.min(firstIncomplete(), postponed.first());
  }

  /** The epoch after {@link #firstUndeclared} if a part of that is declared, and otherwise that. */
  public long endOfThePartlyDeclared() {
    return Math.min(firstUndeclared() + 1, next);
  }

  /**
   * Sees to it that no later slice of an epoch gets an entry below this number. An epoch with
   * nothing open forgets its entries, but the store and the shelf may still know instances by them.
   */
  public void reserveEntries(long epoch, int count) {
    reserved.headMap(firstUndeclared()).clear();
    if (count > 0 && !hasDeclaredAll(epoch)) {
      reserved.merge(epoch, count, Math::max);
    }
  }

  public int reservedEntries(long epoch) {
    return reserved.isEmpty() ? 0 : reserved.getOrDefault(epoch, 0);
  }

  /** How many instances of an epoch are open. Its next slice is copied together with them. */
  public int openInstances(long epoch) {
    EpochInstances earlier = epochInstances(epoch);
    return earlier == null ? 0 : earlier.openInstances();
  }

  /**
   * Declares a node's epoch, and that those skipped since {@link #next} held nothing. Returns null
   * if no event triggers a rule.
   */
  public @Nullable EpochInstances declare(long epoch, List<Event> events) {
    return declare(epoch, events, EpochInstances.MAX_INSTANCES);
  }

  /**
   * The same, but it stops before an event that would bring it over so many instances, unless that
   * is the first with a rule. The epoch must then be declared again, for its next slice, and the
   * changes must be {@linkplain #cut cut} before that: both ends add a slice to the same entries.
   * The entries that were open keep their numbers and their {@link EpochInstances}, but lose the
   * slots that are closed.
   */
  public @Nullable EpochInstances declare(long epoch, List<Event> events, int mostInstances) {
    return declare(epoch, events, mostInstances, new Selection.All());
  }

  /** The same with what {@link #selectionFor} gave. The changes must allow that, or be cut. */
  public @Nullable EpochInstances declare(
      long epoch, List<Event> events, int mostInstances, Selection selection) {
    return declare(epoch, events, events.size(), mostInstances, selection);
  }

  /** The same, but the slice ends before the event {@code end} at the latest. */
  public @Nullable EpochInstances declare(
      long epoch, List<Event> events, int end, int mostInstances, Selection selection) {
    boolean isInOrder = restFrom > 0 ? epoch == next - 1 && changes.isEmpty() : epoch >= next;
    if (!isInOrder
        || (isHub() && !events.isEmpty())
        || !changes.mayAdd(selection)
        || !fitsNextEpoch(selection)) {
      throw new IllegalArgumentException("Epoch " + epoch + " cannot be declared at " + next);
    }
    if (selection instanceof Selection.Postponed) {
      postponed.add(firstIncomplete(), epoch + 1);
    }
    var floors = new IntArrayList();
    boolean isCut = end < events.size();
    List<Event> some = isCut ? events.subList(0, end) : events;
    int rest = collect(epoch, some, restFrom, mostInstances, selection, floors);
    restFrom = rest == 0 && isCut ? end : rest;
    next = epoch + 1;
    return announce(nextEpochInstances, epoch, floors, selection);
  }

  /**
   * Takes those of these verdicts whose events the slice has that was just declared. They are in
   * order, and begin no earlier than that slice. Long texts in their evidence are cut.
   */
  public void decideFormerRules(List<FormerRuleVerdict> verdicts) {
    for (FormerRuleVerdict it : verdicts) {
      if (it.isDeclaredBy(next, restFrom)) {
        changes.add(
            new FormerRuleVerdict(
                it.epoch(), it.index(), it.rule(), it.verdict(), bounded.of(it.evidence())));
      }
    }
  }

  /** The rules to declare next. The later slices of an epoch have those of its first. */
  public Selection selectionFor(boolean wouldPostpone) {
    boolean postpones = restFrom > 0 ? postponed.contains(next - 1) : wouldPostpone;
    return postpones ? new Selection.Postponed() : new Selection.All();
  }

  public PostponedEpochs postponed() {
    return postponed;
  }

  /** Whether there is a postponed epoch that can be {@linkplain #resume resumed}. */
  public boolean mayResume() {
    return postponed.first() < firstIncomplete();
  }

  /**
   * Declares the instances with no deadline of the first postponed epoch, or its next slice of
   * them, in entries behind those that it has. The changes must have been cut. The epochs after it,
   * up to {@code through}, hold no events.
   */
  public @Nullable EpochInstances resume(List<Event> events, long through, int mostInstances) {
    long epoch = postponed.first();
    if (!mayResume() || !changes.isEmpty() || through < epoch) {
      throw new IllegalStateException("Epoch " + epoch + " cannot be resumed at " + next);
    }
    long end = Math.min(through + 1, Math.min(postponed.endOfFirstRun(), firstIncomplete()));
    var whole = new Selection.Resumed(epoch, end, 0);
    var floors = new IntArrayList();
    int rest = collect(epoch, events, postponed.restFrom(), mostInstances, whole, floors);
    Selection.Resumed resumed = rest == 0 ? whole : new Selection.Resumed(epoch, epoch, rest);
    postponed.follow(resumed);
    return announce(nextEpochInstances, epoch, floors, resumed);
  }

  /**
   * Gathers the entries of a slice that begins with this event, and adds their classes to {@code
   * floors}. Returns the event with which the rest begins, or 0.
   */
  private int collect(
      long epoch,
      List<Event> events,
      int first,
      int mostInstances,
      Selection selection,
      IntArrayList floors) {
    int from = Math.min(first, events.size());
    List<Event> rest = from == 0 ? events : events.subList(from, events.size());
    Triggers triggers = triggersAt(epoch);
    int[] places = triggers.placesWithRules(rest);
    int[] classIds = triggers.classIdsOf(rest, places);
    triggers.prefetch(places.length);
    floors.ensureCapacity(places.length + classIds.length);
    for (int i = 0; i < places.length; i++) {
      int type = rest.get(places[i]).type();
      int count = selection.find(triggers, epoch, type, classIds, i * triggers.mostDimensions());
      if (count == 0) {
        continue;
      }
      if (count > mostInstances - nextEpochInstances.instances() && !nextEpochInstances.isEmpty()) {
        return from + places[i];
      }
      nextEpochInstances.add(from + places[i], triggers.found(), 0, count);
      floors.add(type);
      for (int dimension = 0; dimension < triggers.dimensions(type).length; dimension++) {
        floors.add(triggers.floor(dimension));
      }
    }
    return 0;
  }

  boolean fitsNextEpoch(Selection selection) {
    return selection.equals(selectionFor(!isHub() && selection instanceof Selection.Postponed));
  }

  /**
   * Declares a hub's rules of {@code on epoch} for its next epoch. Returns null if there are none.
   */
  public @Nullable EpochInstances declareGlobal(long epoch) {
    if (epoch != next || !isHub()) {
      throw new IllegalArgumentException("Epoch " + epoch + " cannot be declared at " + next);
    }
    next = epoch + 1;
    return announce(global(epoch), epoch, IntList.of(), new Selection.All());
  }

  /**
   * Declares a hub's rules of {@code on start} that begin with the next version. Their instances
   * exist even if no ledger ever reaches its first epoch. Returns null if there are none, or if no
   * further version is known.
   */
  public @Nullable EpochInstances declareStart() {
    if (started == rulebook.version()) {
      return null;
    }
    started++;
    return announce(global(-started), -started, IntList.of(), new Selection.All());
  }

  /** Declares that a hub has no instances in the epochs from {@link #next} up to this one. */
  public void skipTo(long epoch) {
    if (epoch > next) {
      next = epoch;
      changes.advanced(new Selection.All());
    }
  }

  /** Whether this event triggers all the entry's rules. */
  public boolean triggers(EpochInstances epochInstances, int entry, Event event) {
    int[] triggered = triggersAt(epochInstances.epoch()).rulesOf(event);
    return Arrays.stream(epochInstances.rules(entry))
        .allMatch(rule -> Arrays.binarySearch(triggered, rule) >= 0);
  }

  public boolean triggers(long epoch, int rule, Event event) {
    return Arrays.binarySearch(triggersAt(epoch).rulesOf(event), rule) >= 0;
  }

  /**
   * What {@link #declare} or {@link #declareGlobal} returned for an epoch, while any of it is open.
   * An old epoch of a hub is taken out of its run, and must be asked for again after a {@link
   * #cut}.
   */
  public @Nullable EpochInstances epochInstances(long epoch) {
    EpochInstances found = unpack(epoch);
    CompactedEpoch old = found == null ? runs.take(epoch) : null;
    if (old != null) {
      found = new EpochInstances(epoch, epoch, old);
      file(found);
    }
    return found;
  }

  /** Gives the rules of the open instances of a node's event, and changes nothing. */
  public void forEachOpenRule(long epoch, int index, IntConsumer action) {
    EpochInstances unpacked = pendingByKey.get(epoch);
    CompactedEpoch old = packed.peek(epoch);
    if (unpacked != null) {
      unpacked.forEachOpenRule(index, action);
    } else if (old != null) {
      new EpochInstances(epoch, epoch, old).forEachOpenRule(index, action);
    }
  }

  /** Whether all of an epoch's instances have been declared. */
  public boolean hasDeclaredAll(long epoch) {
    return epoch < firstIncomplete() && !postponed.contains(epoch);
  }

  /** A hub's epochs before this one are old, and are kept in runs unless they are being decided. */
  public long firstYoung() {
    return Math.max(0, next - EPOCHS_BEFORE_RUNS);
  }

  /**
   * Visits each run of a hub's old epochs, with a copy of its first epoch and the epoch after its
   * last. A run lies within one version.
   */
  public void forEachRun(ObjLongConsumer<EpochInstances> visitor) {
    for (EpochRuns.Run run : runs.all()) {
      visitor.accept(new EpochInstances(run.first(), run.first(), run.each()), run.end());
    }
  }

  /**
   * A view of the pending epochs that are in no run, oldest first. They may be decided during
   * iteration. This makes an object of every {@linkplain #pack packed} epoch, which {@link
   * #firstPendingFrom} does not.
   */
  public Collection<EpochInstances> pendingEpochs() {
    while (packed.epochs() > 0) {
      var _ = epochInstances(packed.firstFrom(0));
    }
    return unpacked();
  }

  /** A node's first pending epoch from this one on, or {@link Epochs#FOREVER}. */
  public long firstPendingFrom(long epoch) {
    Long unpacked = pendingEpochs.ceilingKey(epoch);
    return Math.min(unpacked == null ? Epochs.FOREVER : unpacked, packed.firstFrom(epoch));
  }

  /**
   * Keeps one of a node's pending epochs in as few bytes as it can, unless the next record needs
   * it. It is an error to use this object afterwards: ask {@link #epochInstances} again.
   */
  public void pack(EpochInstances epochInstances) {
    if (isHub() || !epochInstances.isOpen() || changes.declares(epochInstances)) {
      return;
    }
    epochInstances.compact();
    if (epochInstances.isCompacted() && PackedEpochs.suits(epochInstances.asCompacted())) {
      withdraw(epochInstances.key());
      packed.add(epochInstances.key(), epochInstances.asCompacted());
    }
  }

  /** Drops what the decision codec keeps for each entry. It can always compute that again. */
  public void forgetSummaries() {
    pendingEpochs.values().forEach(EpochInstances::forgetSummaries);
  }

  public void heed(Doubts ofTheOwner) {
    doubts = ofTheOwner;
  }

  public Doubts doubts() {
    return doubts;
  }

  /** From now on a met verdict is logged with its trigger, at the cost of a broken one. */
  public void logMetTriggers() {
    logsMetTriggers = true;
  }

  public boolean logsEvidenceOf(Verdict verdict) {
    return verdict != Verdict.MET || logsMetTriggers;
  }

  /** What the log gets of a verdict's evidence. */
  public @Nullable Evidence toLog(Verdict verdict, @Nullable Evidence evidence) {
    if (evidence == null || !logsEvidenceOf(verdict)) {
      return null;
    }
    return bounded.of(verdict == Verdict.MET ? evidence.withReason("") : evidence);
  }

  /**
   * Gives an open instance its verdict, or {@code undecided} if that is {@linkplain #heed doubted}.
   * The evidence of a met one serves only to tell its trigger, and long texts in that of others are
   * cut.
   */
  public void decide(
      EpochInstances epochInstances,
      int entry,
      int slot,
      Verdict verdict,
      @Nullable Evidence evidence) {
    decide(epochInstances, entry, slot, verdict, evidence, Doubts.Basis.USUAL);
  }

  /** The same, for an owner that can say more of how it judged. */
  public void decide(
      EpochInstances epochInstances,
      int entry,
      int slot,
      Verdict verdict,
      @Nullable Evidence evidence,
      Doubts.Basis basis) {
    int instance = epochInstances.instance(entry, slot);
    if (!Bits.get(epochInstances.open(), instance)) {
      throw new IllegalStateException(
          "An instance of epoch " + epochInstances.epoch() + " is decided twice");
    }
    Event trigger = evidence == null ? null : evidence.trigger();
    if (verdict != Verdict.UNDECIDED
        && doubts.hasAny()
        && doubts.includes(
            epochInstances.epoch(), epochInstances.rule(entry, slot), trigger, verdict, basis)) {
      var doubt = new Evidence(trigger, Doubts.REASON, evidence == null ? 0 : evidence.delay());
      decide(epochInstances, entry, slot, Verdict.UNDECIDED, doubt);
      return;
    }
    Decisions decisions = changes.about(epochInstances);
    decisions.add(entry, instance);
    if (verdict != Verdict.MET || (logsMetTriggers && evidence != null)) {
      decisions.failures.add(new Decisions.Failure(instance, verdict, toLog(verdict, evidence)));
    }
    openInstances--;
    if (epochInstances.close(entry, instance)) {
      retired(epochInstances);
    }
  }

  /** Closes an instance that should not have been declared. The log gives out no verdict for it. */
  public void retract(EpochInstances epochInstances, int entry, int slot) {
    decide(epochInstances, entry, slot, Verdict.UNDECIDED, Decisions.RETRACTED);
  }

  /**
   * Gives the verdict met to some of the {@linkplain EpochInstances#openSlots open slots} of an
   * entry.
   */
  public void meet(EpochInstances epochInstances, int entry, int from, long slots) {
    if (slots == 0 || (slots & ~epochInstances.openSlots(entry, from)) != 0) {
      throw new IllegalStateException(
          "An instance of epoch " + epochInstances.epoch() + " is decided twice");
    }
    int first = epochInstances.firstInstance(entry) + from;
    Decisions decisions = changes.about(epochInstances);
    Bits.set(decisions.decided, first, slots);
    decisions.touched.set(entry);
    Bits.clear(epochInstances.open(), first, slots);
    openInstances -= Long.bitCount(slots);
    if (epochInstances.retireIfClosed(entry)) {
      retired(epochInstances);
    }
  }

  /**
   * Takes out an open instance with no verdict, since it is shelved. Both ends do so between two
   * reports.
   */
  public void remove(long epoch, int entry, int rule) {
    EpochInstances open = Objects.requireNonNull(unpack(epoch));
    open.entries().summaries()[entry] = 0;
    openInstances--;
    if (open.close(entry, open.instance(entry, open.slotOf(entry, rule)))) {
      retired(open);
    }
  }

  public long openInstances() {
    return openInstances + runs.openInstances() + packed.openInstances();
  }

  public long openEntries() {
    return openEntries + runs.epochs() + packed.openEntries();
  }

  /** What it takes of the heap. */
  public long bytes() {
    return weight.resident();
  }

  /** The same in a replica of the log, with the copies that a grant or a snapshot makes of it. */
  public long bytesAtTheLog() {
    return weight.withCopies();
  }

  /** A running total of what the epochs that were declared here added to {@link #bytesAtTheLog}. */
  public long declaredBytes() {
    return declaredBytes;
  }

  /** Compacts its epochs, however young, if those that are not compacted take more than this. */
  public void compactIfOver(long bytes) {
    if (weight.expanded() > bytes) {
      pendingEpochs.values().forEach(EpochInstances::compact);
    }
  }

  /** The same for a replica of the log, which can {@link #pack} them too. */
  public void packIfOver(long bytes) {
    if (weight.expanded() > bytes) {
      compactIfOver(bytes);
      pendingEpochs.values().forEach(this::pack);
    }
  }

  public int owner() {
    return owner;
  }

  public boolean isHub() {
    return layout.isHub(owner);
  }

  /** How many versions have had their rules of {@code on start} declared. */
  public int started() {
    return started;
  }

  public Rulebook rulebook() {
    return rulebook;
  }

  /** Takes a rulebook with more versions. No epoch under those may have been declared yet. */
  public void learn(Rulebook longer) {
    rulebook = longer;
  }

  public UnreportedChanges changes() {
    return changes;
  }

  /**
   * Takes all the changes, as one report unless that would keep the state machine busy for long.
   */
  public List<Report> cut() {
    List<Report> reports = changes.cut(next, restFrom, started);
    gatherRuns();
    return reports;
  }

  /** What a reader of a record makes of new entries. It does not change the pending set. */
  public Report.Declaration declarationOf(EpochInstances slice, int skipped) {
    EpochInstances earlier = unpack(slice.key());
    EpochInstances added = slice.behind(skipped);
    return earlier == null
        ? new Report.Declaration(added, skipped, skipped, IntList.of())
        : new Report.Declaration(
            new EpochInstances(earlier, added), earlier.size() + skipped, skipped, IntList.of());
  }

  /** See {@link EpochInstances#key}. */
  public long epochOf(long key) {
    return key < 0 ? rulebook.version((int) -key).start() : key;
  }

  public Triggers triggersAt(long epoch) {
    Rulebook.Version version = rulebook.inForceAt(epoch);
    Triggers triggers = triggersByVersion.get(version.number());
    if (triggers == null) {
      forgetTriggersOfFinishedVersions();
      triggers = new Triggers(layout, owner, rulebook, version);
      triggersByVersion.put(version.number(), triggers);
    }
    return triggers;
  }

  /** A verdict is coded against its version's triggers, and must not wait for them to be made. */
  private void forgetTriggersOfFinishedVersions() {
    int inForce = rulebook.inForceAt(next).number();
    IntSet finished = new IntOpenHashSet(triggersByVersion.keySet());
    finished.removeIf(version -> version >= inForce);
    if (!finished.isEmpty()) {
      pendingEpochs
          .values()
          .forEach(open -> finished.remove(rulebook.inForceAt(open.epoch()).number()));
      runs.all().forEach(run -> finished.remove(rulebook.inForceAt(run.first()).number()));
      finished.removeIf(
          version ->
              packed.firstFrom(rulebook.version(version).start())
                  < rulebook.version(version + 1).start());
      triggersByVersion.keySet().removeAll(finished);
    }
  }

  /** The single entry of a hub for this key, if it has any rules. */
  public EpochInstances.Builder global(long key) {
    Triggers triggers = triggersAt(epochOf(key));
    int[] rules = key < 0 ? triggers.onStart() : triggers.onEpoch(key);
    return new EpochInstances.Builder().add(VerdictSink.NONE, rules, 0, rules.length);
  }

  /** Takes over what a saved pending set or a report has declared. */
  void adopt(long newNext, int newRestFrom, int newStarted, List<EpochInstances> newEpochs) {
    next = newNext;
    restFrom = newRestFrom;
    started = newStarted;
    newEpochs.forEach(this::file);
    stepsSinceCompaction += newEpochs.size();
  }

  /**
   * Refuses a report that would declare an instance again, or decide one that is not open. This
   * does not rely on the codec: it is the last guard of "exactly one verdict".
   */
  public void check(Report report) {
    new ReportCheck(this).check(report);
  }

  /** Follows a report that has passed {@link #check}, and gives out its verdicts. */
  public void follow(Report report, VerdictSink sink) {
    List<EpochInstances> declared = new ArrayList<>();
    report.declared().forEach(declaration -> declared.add(declaration.epochInstances()));
    switch (report.selection()) {
      case Selection.All _ -> {}
      case Selection.Postponed _ -> postponed.add(firstIncomplete(), report.next());
      case Selection.Resumed resumed -> postponed.follow(resumed);
    }
    adopt(report.next(), report.restFrom(), report.started(), declared);
    for (Decisions decisions : report.decided()) {
      EpochInstances epochInstances = decisions.epochInstances;
      for (int word = 0; word < epochInstances.open().length; word++) {
        epochInstances.open()[word] &= ~decisions.decided[word];
        openInstances -= Long.bitCount(decisions.decided[word]);
      }
      var touched = decisions.touched;
      for (int entry = touched.nextSetBit(0); entry >= 0; entry = touched.nextSetBit(entry + 1)) {
        if (epochInstances.retireIfClosed(entry)) {
          retired(epochInstances);
        }
      }
      decisions.announce(isHub() ? VerdictSink.NONE : owner, sink);
    }
    gatherRuns();
    if (compactOldEpochs()) {
      // Only an owner holds on to these objects from one report to the next.
      pendingEpochs.values().stream().filter(EpochInstances::isCompacted).forEach(this::pack);
    }
  }

  /** Whether the instances under this key are kept in a run, unless they are being decided. */
  boolean belongsInARun(long key) {
    return isHub() && key >= 0 && key < firstYoung();
  }

  /** Puts a hub's old epochs into runs, but for those that the next record needs. */
  void gatherRuns() {
    if (belongsInARun(0)) {
      for (EpochInstances old : pendingEpochs.subMap(0L, firstYoung()).values()) {
        if (old.unreported == null) {
          withdraw(old.key());
          addRun(new EpochRuns.Run(old.key(), old.key() + 1, old.asCompacted()));
        }
      }
    }
  }

  void addRun(EpochRuns.Run run) {
    runs.add(run, rulebook.inForceAt(run.first()).start(), endOfVersionAt(run.first()));
  }

  PackedEpochs packed() {
    return packed;
  }

  Collection<EpochInstances> unpacked() {
    return Collections.unmodifiableCollection(pendingEpochs.values());
  }

  Collection<EpochRuns.Run> runs() {
    return runs.all();
  }

  /** The first later epoch that has another version. */
  public long endOfVersionAt(long epoch) {
    int number = rulebook.inForceAt(epoch).number();
    return number == rulebook.version() ? Epochs.FOREVER : rulebook.version(number + 1).start();
  }

  /** Returns whether it was time to. */
  private boolean compactOldEpochs() {
    // A sparse ledger passes many epochs with each one that it declares.
    boolean isDue =
        ++stepsSinceCompaction >= pendingByKey.size() / EPOCHS_BETWEEN_COMPACTIONS
            && next >= nextCompaction;
    if (isDue) {
      stepsSinceCompaction = 0;
      // Each compaction visits every pending epoch, so with very many it must come less often.
      nextCompaction =
          next
              + Math.max(
                  EPOCHS_BETWEEN_COMPACTIONS, pendingEpochs.size() / EPOCHS_BETWEEN_COMPACTIONS);
      pendingEpochs.values().forEach(epochInstances -> epochInstances.compactIfDue(next));
    }
    return isDue;
  }

  private @Nullable EpochInstances announce(
      EpochInstances.Builder builder, long key, IntList classIds, Selection selection) {
    changes.advanced(selection);
    compactOldEpochs();
    if (builder.isEmpty()) {
      return null;
    }
    EpochInstances earlier = withdraw(key);
    int size = earlier == null ? 0 : earlier.size();
    int skipped = Math.max(0, reservedEntries(key) - size);
    EpochInstances slice = builder.build(key, epochOf(key)).behind(skipped);
    EpochInstances epochInstances = earlier == null ? slice : earlier;
    if (earlier != null) {
      earlier.append(slice);
    }
    file(epochInstances);
    declaredBytes += PendingWeight.of(epochInstances.entries());
    changes.declared(new Report.Declaration(epochInstances, size + skipped, skipped, classIds));
    return epochInstances;
  }

  /** Takes out what earlier slices have left open under a key, if anything. */
  private @Nullable EpochInstances withdraw(long key) {
    unpack(key);
    EpochInstances earlier = pendingByKey.remove(key);
    if (earlier != null) {
      pendingEpochs.remove(key);
      openInstances -= earlier.openInstances();
      openEntries -= earlier.openEntries();
      earlier.countIn(null);
    }
    return earlier;
  }

  /** What is open under a key, unless it is in a run. It is made an object if it was packed. */
  private @Nullable EpochInstances unpack(long key) {
    EpochInstances found = pendingByKey.get(key);
    CompactedEpoch compacted = found == null ? packed.take(key) : null;
    if (compacted != null) {
      found = new EpochInstances(key, key, compacted);
      file(found);
    }
    return found;
  }

  void file(EpochInstances epochInstances) {
    withdraw(epochInstances.key());
    pendingEpochs.put(epochInstances.key(), epochInstances);
    pendingByKey.put(epochInstances.key(), epochInstances);
    openInstances += epochInstances.openInstances();
    openEntries += epochInstances.openEntries();
    epochInstances.countIn(weight);
  }

  private void retired(EpochInstances epochInstances) {
    openEntries--;
    if (!epochInstances.isOpen()) {
      pendingEpochs.remove(epochInstances.key());
      pendingByKey.remove(epochInstances.key());
      epochInstances.countIn(null);
    }
  }
}
