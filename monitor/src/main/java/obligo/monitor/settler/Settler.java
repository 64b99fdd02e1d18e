package obligo.monitor.settler;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import obligo.engine.Tuning;
import obligo.engine.heap.HeapShare;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.language.State;
import obligo.model.BadInput;
import obligo.model.Batch;
import obligo.model.Prefetch;
import obligo.model.SavedEpochs;
import obligo.monitor.Budget;
import obligo.monitor.obligation.Feed;
import obligo.monitor.obligation.Gaps;
import obligo.monitor.obligation.IncomingObligation;
import obligo.monitor.obligation.KeyDensity;
import obligo.monitor.obligation.MatchRoom;
import obligo.monitor.obligation.ObligationHandler;
import obligo.monitor.obligation.Retention;
import obligo.monitor.obligation.Watermarks;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Selector;
import obligo.monitor.plan.Template;
import org.jspecify.annotations.Nullable;

/**
 * Settles obligations against one node's journal. After any call, every obligation that is not
 * deferred has been given all its matches up to {@link #through}. That is what makes silence about
 * those epochs a proof. It says nothing about a later epoch.
 */
public final class Settler implements ObligationHandler {
  // In a small heap, a search of the journal may take a quarter, within these bounds.
  private static final long LEAST_BACKFILL_BYTES = 1 << 18;
  private static final long ENOUGH_BACKFILL_BYTES = 1 << 20;

  /** How many old events it may read for each new one that it takes. */
  private static final int PAST_FOR_PRESENT = 2;

  /** However large an epoch is, so many watches may test all its events. */
  private static final int LEAST_TESTS_AN_EVENT = 4;

  /** However many keys are set, this part of the room of states is left for their past. */
  private static final int LEAST_PAST_PART = 16;

  /** A replay of that past may take this part of their room again. */
  private static final int REPLAY_PART = 4;

  private final int node;
  private final SavedEpochs journal;
  private final Consumer<IncomingObligation> subformulas;
  private final Retention retention;
  private final Histories histories;
  private final Backfill backfill;

  /** That of the watches that test their events, so that they hold up no others. */
  private final Backfill testingBackfill;

  private final long testsAnEpoch;
  private final JournalFeeds journalFeeds;
  private final long spareEpochs;
  private final OldStates oldStates;
  private final WatchTable watches = new WatchTable();
  private final UpcomingWindows upcoming = new UpcomingWindows();
  private final DeferredWatches deferred;
  private final MatchRoom heldMatches;
  private final MatchRoom unsentMatches;
  private final Set<EventFeed> eventFeeds = new LinkedHashSet<>();
  private final Set<StateFeed> stateFeeds = new LinkedHashSet<>();
  private final IntArrayList found = new IntArrayList();
  private final DensityMeter density = new DensityMeter();
  private States states;

  /** Of the indexes of states that it has been asked about, the one that looks furthest back. */
  private @Nullable Index longestStateIndex;

  private Map<Integer, Gaps> told = Map.of();
  private long next;
  private long ended = -1;
  private boolean closed;
  private long work;
  private long matches;

  /** The work of the epochs that it has taken since it last read the past. */
  private long taken;

  /**
   * Starts before the first epoch.
   *
   * @param subformulas takes the obligations that are formulas, and answers them itself
   */
  public Settler(
      int node,
      SavedEpochs journal,
      Plans plans,
      Tuning tuning,
      Budget budget,
      Consumer<IncomingObligation> subformulas) {
    this.node = node;
    this.journal = journal;
    this.subformulas = subformulas;
    retention = new Retention(tuning);
    heldMatches = new MatchRoom(budget.bytesFor(HeapShare.PAST_MATCHES) / 2);
    unsentMatches = new MatchRoom(budget.bytesFor(HeapShare.PAST_MATCHES) / 2);
    deferred = new DeferredWatches(unsentMatches, this::resume);
    histories =
        new Histories(
            journal,
            plans.digests(),
            retention,
            tuning.historyEvents(),
            budget,
            deferred::awaitTurn);
    backfill = newBackfill(plans, tuning, budget);
    testingBackfill = newBackfill(plans, tuning, budget);
    testsAnEpoch = budget.workAnEpoch() / 4;
    oldStates =
        new OldStates(
            journal,
            Math.max(leastForASearch(budget), budget.keyBytes() / REPLAY_PART),
            deferred::awaitTurn);
    journalFeeds = new JournalFeeds(journal, plans.digests(), this::statesFrom);
    spareEpochs = tuning.historyEpochs();
    states =
        new States(
            plans.rulebook().versions().getFirst().ruleSet().states(),
            plans.digests(),
            plans.pastEpochs() > 0);
  }

  private static long leastForASearch(Budget budget) {
    return Math.clamp(budget.heapBytes() / 4, LEAST_BACKFILL_BYTES, ENOUGH_BACKFILL_BYTES);
  }

  private Backfill newBackfill(Plans plans, Tuning tuning, Budget budget) {
    return new Backfill(
        journal,
        plans.digests(),
        tuning.historyEvents() / 4,
        Math.max(leastForASearch(budget), budget.bytesFor(HeapShare.BACKFILL) / 2),
        this::resume,
        deferred::awaitRoom);
  }

  /** The last epoch that a batch has ended, or -1. */
  public long ended() {
    return ended;
  }

  public boolean closed() {
    return closed;
  }

  /** Its watermark. */
  public long through() {
    return closed ? FOREVER : next - 1;
  }

  /** The epoch after the last one that it has taken. */
  public long next() {
    return next;
  }

  public double eventsAnEpoch() {
    return density.eventsAnEpoch();
  }

  /** An estimate of the heap that its states take. */
  public long stateBytes() {
    return states.bytes() + oldStates.bytes();
  }

  /**
   * The room that its states need for the keys that are set now. As many may be in a snapshot
   * later, and some of the past must fit beside both.
   */
  public long keyBytes() {
    long bytesAKey = States.BYTES_A_KEY_THAT_IS_SET + StateSnapshot.BYTES_A_KEY;
    return bytesAKey * states.keysSet() * LEAST_PAST_PART / (LEAST_PAST_PART - 1);
  }

  /** The event types that can give a state another key now. */
  public IntSet typesThatAddKeys() {
    return states.typesThatAddKeys();
  }

  /** A running count: half a unit for an event or an obligation, and an eighth for a match. */
  public long work() {
    return (work + matches / 4) / 2;
  }

  /** Keeps the past that an owner will ask about, which is so many epochs behind. */
  public void noteLag(long epochs) {
    retention.noteLag(epochs);
  }

  /** Takes the next epoch of the journal, which the caller has read. */
  public void take(Batch epoch) {
    work += 1 + epoch.events().size();
    taken += 1 + epoch.events().size();
    var events = new EventsByType(epoch, states.digests());
    Gaps before = states.gaps();
    announce(states.apply(events), epoch.epoch(), before);
    watches.allowTests(Math.max(testsAnEpoch, (long) LEAST_TESTS_AN_EVENT * epoch.events().size()));
    for (History history : histories.active()) {
      int firstNew = history.end();
      long bytesBefore = history.bytes();
      history.append(events);
      matches += history.watchedThrough < epoch.epoch() ? 0 : watches.offer(history, firstNew);
      histories.makeRoomIfGrown(history, bytesBefore);
    }
    next = epoch.through() + 1;
    ended = epoch.end() == Batch.End.MORE ? ended : epoch.through();
    matches += upcoming.reach(through(), states);
    retention.advanceTo(next);
    histories.trim(next, eventFeeds);
    backfill.trim(next);
    testingBackfill.trim(next);
    density.add(events, states.mostKeys());
  }

  /** The node has closed, and all its epochs have been taken. */
  public void close() {
    closed = true;
    Gaps before = states.gaps();
    announce(states.addGap(next, FOREVER), next, before);
    matches += upcoming.reach(through(), states);
  }

  @Override
  public void admit(List<IncomingObligation> obligations, long message) {
    work += obligations.size();
    for (int first = 0; first < obligations.size(); first += Prefetch.BUNCH) {
      int end = Math.min(obligations.size(), first + Prefetch.BUNCH);
      long read = 0;
      for (int i = first; i < end; i++) {
        read += histories.prefetch(obligations.get(i));
      }
      Prefetch.keep(read);
      for (int i = first; i < end; i++) {
        admit(obligations.get(i));
      }
    }
  }

  private void admit(IncomingObligation asked) {
    if (asked.isFormula()) {
      subformulas.accept(asked);
    } else if (!asked.isOver() && asked.template().selectors() > 0) {
      retention.asked(asked);
      var watch = new Watch(asked, node);
      asked.chargeTo(unsentMatches);
      if (holdForATurn(watch) || holdForThePast(watch)) {
        watch.defer(heldMatches);
      } else {
        activate(watch);
      }
    }
  }

  /**
   * Reads some of the past that deferred obligations and new feeds wait for. False if none do.
   *
   * <p>Each kind of reading has a share of its own, so none starves another. A search that must
   * reach the present gets there only if it outruns it, so the shares grow with what was taken.
   */
  public boolean readPast(long budget) {
    long share = Math.ceilDiv(budget, 2) + PAST_FOR_PRESENT * taken;
    taken = 0;
    long done = histories.load(share) + oldStates.read(states, next, share);
    long resumed = deferred.resumeSome(share);
    done += backfill.read(share, next - 1) + testingBackfill.read(share, next - 1);
    if (journalFeeds.skipTo(firstReadable())) {
      tellFirstReadable();
    }
    done += journalFeeds.read(next, closed, share);
    work += done + resumed / 8;
    return done + resumed > 0;
  }

  /** Whether {@link #readPast} has got more to do through what was asked or sent since. */
  public boolean canResume() {
    return deferred.canResume();
  }

  @Override
  public Watermarks watermarks(long messages) {
    return Watermarks.of(through(), messages);
  }

  @Override
  public Map<Integer, Gaps> gaps() {
    return told;
  }

  @Override
  public KeyDensity density() {
    return density.current();
  }

  @Override
  public Feed open(Feed.Terms terms) {
    Index index = terms.index();
    if (!index.ofState()) {
      var feed =
          new EventFeed(terms, from -> histories.of(index, from, next, next), histories::isLoading);
      eventFeeds.add(feed);
      // No answer can leave until the feed's history is loaded, so that must not wait for one.
      var _ = histories.of(index, terms.from(), next, next);
      return feed;
    }
    var feed = new StateFeed(terms, states, this::through, () -> histories.horizon(index, next));
    stateFeeds.add(feed);
    return feed;
  }

  @Override
  public Feed openInSlices(Feed.Terms terms, Runnable onSlice) {
    return journalFeeds.open(terms, onSlice);
  }

  @Override
  public void close(Feed feed) {
    if (feed instanceof StateFeed known) {
      stateFeeds.remove(known);
    } else if (feed instanceof EventFeed known) {
      eventFeeds.remove(known);
    } else {
      journalFeeds.close(feed);
    }
  }

  /**
   * Leaves the past of its states that is seldom asked about to the journal, if their past takes
   * more than so much of the heap.
   */
  public void limitPast(long bytes) {
    states.forgetBefore(Math.min(journal.first(), next));
    long horizon =
        longestStateIndex == null ? next - spareEpochs : histories.horizon(longestStateIndex, next);
    if (states.pastBytes() > bytes && horizon > states.firstHeld()) {
      oldStates.takeOver(states, Math.min(horizon, next - 1));
    }
  }

  /**
   * Leaves as much of the past of its states to the journal as it must for them to fit in this
   * room, however recent that is. Only the node's later epochs would free it otherwise.
   */
  public void fitStatesInto(long roomBytes) {
    if (states.pastBytes() <= roomForPast(roomBytes)) {
      return;
    }
    oldStates.forgetReleased(states, next - 1);
    // Each turn visits every key, so it makes room for more than the next epoch.
    while (states.pastBytes() > roomForPast(roomBytes) / 4 * 3 && states.firstHeld() < next - 1) {
      oldStates.takeOver(states, states.firstHeld() + (next - states.firstHeld()) / 2);
    }
  }

  private long roomForPast(long roomBytes) {
    return Math.max(roomBytes / LEAST_PAST_PART, roomBytes - (stateBytes() - states.pastBytes()));
  }

  public void save(ByteWriter out) {
    states.forgetBefore(Math.min(journal.first(), next));
    SettlerCheckpoint.write(next, ended, states, oldStates.takeCheckpoint(states), out);
  }

  /** Whether its journal could drop more if another checkpoint were saved. */
  public boolean awaitsACheckpoint() {
    return oldStates.awaitsACheckpoint();
  }

  /** What to run once the checkpoint that it wrote last has been saved. */
  public Runnable whenSaved() {
    return oldStates.whenSaved();
  }

  /** Lets the journal drop what it no longer needs, now that nobody asks about earlier epochs. */
  public void releaseBefore(long epoch) {
    long kept = oldStates.release(Math.min(epoch, next));
    if (kept > 0) {
      journal.releaseBefore(kept);
    }
  }

  /**
   * Takes up from a checkpoint, before any obligation is admitted.
   *
   * @throws BadInput if its digests were made with another secret
   */
  public void load(List<State> declared, ByteReader in) {
    SettlerCheckpoint checkpoint = SettlerCheckpoint.read(declared, in).fitTo(journal);
    if (checkpoint.states().digests().secret() != states.digests().secret()) {
      throw new BadInput("The journal's checkpoint was written under another digest_secret");
    }
    next = checkpoint.next();
    ended = checkpoint.ended();
    states = checkpoint.states();
    SettlerCheckpoint older = checkpoint.older();
    oldStates.load(
        older == null
            ? null
            : new StateSnapshot(older.states(), older.states().lastChange(), older.next()));
    if (!states.gaps().readableFrom(0).equals(Gaps.NONE)) {
      tellGaps();
    }
  }

  private boolean holdForATurn(Watch watch) {
    if (watch.testsEvents) {
      deferred.awaitTurn(watch);
    }
    return watch.testsEvents;
  }

  private boolean holdForRoom(Watch watch) {
    boolean mustWait = unsentMatches.isFull() && watch.mayNeedMuchRoom(next);
    if (mustWait) {
      deferred.awaitRoom(watch);
    }
    return mustWait;
  }

  /** Counts that outgrow their room leave in slices, each once the last has been sent. */
  private boolean holdForASlice(Watch watch) {
    if (!watch.holdsTooMuch()) {
      return false;
    }
    if (!unsentMatches.isFull()) {
      watch.sendSlice();
    }
    deferred.awaitRoom(watch);
    return true;
  }

  /**
   * Leaves a watch with whatever must first read its past. False if all of that is in memory, and
   * there is room to send it.
   */
  private boolean holdForThePast(Watch watch) {
    IncomingObligation asked = watch.asked;
    long firstReadable = firstReadable();
    if (watch.cursor < firstReadable) {
      watch.cursor = firstReadable;
      tellFirstReadable();
    }
    History loading = null;
    boolean needsJournal = false;
    Template template = asked.template();
    for (int slot = 0; slot < template.selectors(); slot++) {
      Selector selector = template.selector(slot);
      if (!selector.index().ofState()) {
        long from = Math.max(watch.cursor, asked.first(selector));
        History history = histories.of(selector.index(), from, asked.last(selector), next);
        if (from < history.first() && from <= asked.last(selector)) {
          needsJournal = true;
          loading = histories.isLoading(history) ? history : loading;
        }
      } else if (longestStateIndex == null
          || selector.index().lookBack() > longestStateIndex.lookBack()) {
        longestStateIndex = selector.index();
      }
    }
    if (loading != null) {
      histories.hold(watch, loading);
    } else if (needsJournal) {
      (watch.testsEvents ? testingBackfill : backfill).add(watch);
    }
    // A watch that waits for room keeps what was replayed for it, so it waits before a replay too.
    return needsJournal || holdForRoom(watch) || oldStates.hold(watch, states);
  }

  /** The present states if they reach back to an epoch, and otherwise the oldest that there are. */
  private JournalFeeds.Known statesFrom(long epoch) {
    StateSnapshot old = oldStates.snapshot();
    return old != null && epoch < states.firstHeld()
        ? new JournalFeeds.Known(old::forEach, old.firstHeld(), old.next())
        : new JournalFeeds.Known(states::forEach, states.firstHeld(), next);
  }

  private void tellFirstReadable() {
    if (told.getOrDefault(node, Gaps.NONE).firstReadable() < firstReadable()) {
      tellGaps();
    }
  }

  private long firstReadable() {
    return Math.max(
        journal.first(), Math.max(states.gaps().firstReadable(), oldStates.firstReadable()));
  }

  /** Activates a deferred watch, unless it must wait for something more. Returns its work. */
  private long resume(Watch watch) {
    long matchesBefore = matches;
    if (!watch.asked.isOver() && !holdForASlice(watch) && !holdForThePast(watch)) {
      activate(watch);
    }
    return 1 + (matches - matchesBefore) / 4;
  }

  /** Gives a watch the rest of its past from memory, and keeps it for what is to come. */
  private void activate(Watch watch) {
    IncomingObligation asked = watch.asked;
    watch.endDeferral();
    Template template = asked.template();
    for (int slot = 0; slot < template.selectors(); slot++) {
      Selector selector = template.selector(slot);
      if (!selector.index().ofState()) {
        History history = histories.of(selector.index(), watch.cursor, asked.last(selector), next);
        history.watchedThrough = Math.max(history.watchedThrough, asked.last(selector));
        matches += watch.search(history, slot, watch.cursor, next - 1, found);
      }
    }
    if (asked.isOver()) {
      return;
    }
    if (template.readsState()) {
      watch.readStates(states, 0, through());
      upcoming.add(watch, through());
    }
    if (!watch.finishIfSatisfied() && asked.last() > through()) {
      watches.add(watch);
      asked.onEnd(watch);
    }
  }

  private void announce(List<States.Key> changed, long epoch, Gaps before) {
    for (States.Key key : changed) {
      matches += watches.offer(key, epoch);
      stateFeeds.forEach(feed -> feed.offer(key));
    }
    if (!states.gaps().equals(before)) {
      tellGaps();
    }
  }

  /**
   * Journals drop only what no open instance reads, so that is not worth a message by itself. It is
   * mentioned with a gap, or when somebody does ask about it.
   */
  private void tellGaps() {
    told = Map.of(node, states.gaps().readableFrom(firstReadable()));
  }
}
