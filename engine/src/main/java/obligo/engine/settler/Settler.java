package obligo.engine.settler;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import obligo.language.State;
import obligo.language.StateStart;
import obligo.model.Batch;
import obligo.model.Epochs;
import obligo.model.SavedEpochs;
import obligo.planner.Plan;
import obligo.planner.Query;
import obligo.protocol.Answerer;
import obligo.protocol.Answers;
import obligo.protocol.Coverage;
import obligo.protocol.Crowd;
import obligo.protocol.Feed;
import obligo.protocol.KeyDigest;
import obligo.protocol.Matches;
import obligo.protocol.Obligations;
import obligo.state.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * Answers obligations about one node, from its journal. A batch is in one of these places:
 *
 * <pre>
 * place       it waits for                              and then goes to
 * unplanned   the version of the rules with its query   behind
 * behind      its turn to look up its keys              any place below, or behind again
 * stalled     credit, or a state to catch up            behind
 * a scan      epochs that the index lacks               behind, or any place below that
 * live        new epochs                                stalled
 * </pre>
 *
 * <p>The past has one index by key: the {@link KeyIndex} for events, and each state's {@link
 * StateHistory}. What does not fit in the heap is on the disk, and a {@link Scan} only fills it. So
 * a late batch costs a lookup for each bundle and segment. It leaves from any place with its last
 * answer, or when it is cancelled.
 *
 * <p>One that finds its {@link Room} full is answered as far as it has come, and handed back. So
 * its asker polls while there is a shortage. Before that, one that is mostly over is cut down to
 * its open rows.
 */
public final class Settler implements Answerer {

  /** Owners that are on time ask about so many epochs of states. */
  private static final int UNSHED_EPOCHS = 16;

  /** A batch is far behind if it has so many epochs to look up. */
  private static final int FAR_EPOCHS = 64;

  /** No older epoch is recent, however far a rule looks back. */
  private static final int RECENT_EPOCHS = 600;

  /** A replay that cannot wait for steps reads so many events between two sheddings. */
  private static final int REPLAYED_AT_ONCE = 1 << 14;

  /** A burst of events is remembered for about so many epochs. */
  private static final int CROWD_EPOCHS = 16;

  private final int node;
  private final SavedEpochs saved;
  private final JournalReader journal;
  private final Filer filer;
  private final NodeStates states;
  private final LastingStates lastingStates;
  private final Supplier<SettlerLimits> newestLimits;
  private SettlerLimits limits;

  /** For batches that have yet to be looked at, for live ones that end soon, and for scans. */
  private final Room arrivals = new Room();

  private final Room brief = new Room();
  private final Room past = new Room();
  private final Room others = new Room();
  private final Searcher searcher;
  private final List<Request> unplanned = new ArrayList<>();
  private final Deque<OpenBatch> behind = new ArrayDeque<>();
  private final Deque<OpenBatch> farBehind = new ArrayDeque<>();
  private final Deque<OpenBatch> patient = new ArrayDeque<>();
  private final List<OpenBatch> stalled = new ArrayList<>();
  private final Deque<OpenBatch> cancelled = new ArrayDeque<>();
  private final Join live;
  private final Allowances allowances;
  private final KeyIndex index;

  /** What rules usually ask about has its own, so that it never waits for a backlog. */
  private final Scan recentScan;

  private final Scan distantScan;
  private final List<Scan> scans;
  private final List<StateReplay> replays = new ArrayList<>();
  private final StateReplay forACheckpoint;
  private byte @Nullable [] lastCheckpoint;

  /** The epoch of the checkpoint that waits for a replay, or -1. */
  private long awaitedCheckpoint = -1;

  private boolean hasPlan;
  private boolean hasStates;
  private boolean isIdle;
  private boolean hasGivenWay;
  private long workDone;
  private int busiest;
  private int addedFields;
  private int knownTypes;
  private Crowd crowd = Crowd.UNKNOWN;

  /**
   * @param pastEpochs how many epochs before 0 the watched system has had
   * @param checkpoint the last result of {@link #checkpoint} that was saved, if any
   */
  public Settler(
      int node, SavedEpochs journal, long secret, long pastEpochs, byte @Nullable [] checkpoint) {
    this(node, journal, secret, pastEpochs, checkpoint, () -> SettlerLimits.USUAL, Scratch.NONE);
  }

  /** The same, with other bounds, which it reads again in each epoch, and room on a disk. */
  public Settler(
      int node,
      SavedEpochs journal,
      long secret,
      long pastEpochs,
      byte @Nullable [] checkpoint,
      Supplier<SettlerLimits> newestLimits,
      Scratch disk) {
    this.node = node;
    this.saved = journal;
    this.journal = new JournalReader(journal);
    this.newestLimits = newestLimits;
    limits = newestLimits.get();
    allowances = new Allowances(limits.tests());
    var digest = new KeyDigest(secret);
    filer = new Filer(node, digest);
    Scratch scratch = new SpareDisk(disk, journal);
    states = new NodeStates(journal, digest, pastEpochs > 0, scratch);
    if (checkpoint != null) {
      states.restore(checkpoint);
    }
    lastCheckpoint = checkpoint;
    lastingStates = new LastingStates(states, newReplay());
    forACheckpoint = newReplay();
    searcher = new Searcher(node, filer, states, allowances);
    live = new Join(journal.next() - 1, limits.matches(), states);
    index = new KeyIndex(scratch);
    recentScan = new Scan(this.journal, filer, index, newReplay());
    distantScan = new Scan(this.journal, filer, index, newReplay());
    scans = List.of(recentScan, distantScan);
    followLimits();
  }

  /** The disk, while the journal has room enough. */
  private record SpareDisk(Scratch disk, SavedEpochs journal) implements Scratch {
    @Override
    public @Nullable Words save(Consumer<LongConsumer> content) {
      return journal.isShortOfRoom() ? null : disk.save(content);
    }

    @Override
    public Saving beginSaving(Consumer<LongConsumer> content) {
      return journal.isShortOfRoom() ? () -> null : disk.beginSaving(content);
    }
  }

  private StateReplay newReplay() {
    replays.add(
        new StateReplay(
            states, journal, () -> states.asOf(lastCheckpoint), () -> limits.stateBytes() / 2));
    return replays.getLast();
  }

  private void followLimits() {
    limits = newestLimits.get();
    arrivals.resize(limits.roomBytes());
    brief.resize(3 * limits.roomBytes());
    past.resize(limits.roomBytes());
    others.resize(limits.roomBytes());
    index.resize(limits.indexBytes());
  }

  /** Learns a version of the rules. The queries of earlier ones can still be asked. */
  public void addPlan(Plan plan) {
    hasPlan = true;
    knownTypes = Math.max(knownTypes, plan.ruleSet().schema().types().size());
    hasStates |= !plan.ruleSet().states().isEmpty();
    isIdle = false;
    replays.forEach(StateReplay::end);
    plan.ruleSet().states().forEach(states::declare);
    // Events that were filed before a field was heard of lack it, though the journal may have it.
    boolean outdatesIndex = plan.ruleSet().schema().addedFields() > addedFields;
    addedFields = Math.max(addedFields, plan.ruleSet().schema().addedFields());
    for (Query query : plan.queries()) {
      if (searcher.queries.putIfAbsent(query.name(), query) == null
          && query instanceof Query.Events events) {
        outdatesIndex |= filer.serve(events);
      }
    }
    plan.rules().forEach(index::keepFor);
    if (outdatesIndex) {
      scans.forEach(scan -> scan.end(batch -> queueOf(batch).add(batch)));
      index.clear();
    }
    unplanned.removeIf(request -> open(request) && forget(request));
  }

  /** Comes before {@link #addPlan} for a version after the first. */
  public void addStates(List<State> declared, StateStart start) {
    declared.forEach(state -> states.beginAt(state.name(), start));
  }

  @Override
  public void accept(Obligations batch, long answeredThrough, Reply reply) {
    isIdle = false;
    var request = new Request(batch, answeredThrough, reply);
    if (!open(request)
        && !(others.isFull() && reply.handBack(() -> nothingAfter(answeredThrough)))) {
      unplanned.add(request);
      others.add(Room.bytesOf(batch));
    }
  }

  private static Answers nothingAfter(long epoch) {
    return new Answers(new Matches(), List.of(), Coverage.of(epoch));
  }

  private boolean forget(Request unplannedOne) {
    others.add(-Room.bytesOf(unplannedOne.batch()));
    return true;
  }

  /** False while it has too many batches that it has yet to look at. Steps alone mend that. */
  public boolean hasRoom() {
    return !arrivals.isFull();
  }

  /** The heap that its batches take, by estimate. */
  public long batchBytes() {
    return arrivals.bytes() + brief.bytes() + past.bytes() + others.bytes();
  }

  /**
   * Does about so many units of work on each of the present, the recent past and the distant past,
   * so that none holds up another. True if work is left.
   */
  public boolean step(int budget) {
    // Most steps are for the owner's sake, and should read no more of a settler than this.
    if (isIdle && !journal.has(live.through() + 1)) {
      return false;
    }
    dropCancelled();
    if (saved.isShortOfRoom()) {
      index.leaveTheDisk();
      states.leaveTheDisk();
    }
    replayStates(budget);
    resumeStalled();
    // Answers leave at the end of a step, so costly batches give way, but never twice running.
    hasGivenWay = isBehind() && !hasGivenWay;
    lookUp(behind, budget);
    followJournal(budget);
    lookUp(farBehind, budget);
    lookUp(patient, hasGivenWay ? 0 : budget / 4);
    scans.forEach(scan -> scan(scan, budget));
    resumeStalled();
    boolean isLeft =
        !behind.isEmpty()
            || !farBehind.isEmpty()
            || !patient.isEmpty()
            || recentScan.hasWork()
            || distantScan.hasWork()
            || states.next() <= live.through()
            || (awaitedCheckpoint >= 0 && states.lackACheckpointAt(awaitedCheckpoint));
    if (!isLeft) {
      scans.forEach(Scan::rest);
    }
    isIdle = !isLeft && stalled.isEmpty() && unplanned.isEmpty() && !live.owesAnswers();
    return isLeft || journal.has(live.through() + 1);
  }

  /** Whether work is left on the present, as against the distant past and costly obligations. */
  public boolean isBehind() {
    return !behind.isEmpty() || journal.has(live.through() + 1);
  }

  /** Whether work is left on the past, for owners that are late. */
  public boolean hasABacklog() {
    return !farBehind.isEmpty() || recentScan.hasWork() || distantScan.hasWork();
  }

  /** Whether some batch waits for an epoch that the journal lacks. */
  public boolean isAwaited() {
    return !live.isEmpty();
  }

  /** A step for when nobody can ask yet, which is taken only if there are states to keep up. */
  public boolean followStates(int budget) {
    workDone += states.unheard.catchUp(journal, saved.next(), knownTypes, budget);
    return (hasStates && step(budget)) || states.unheard.isBehind(saved.next());
  }

  /** Notes that it has been given every version that the log has. */
  public void noteAllRulesHeard() {
    states.unheard.clear();
  }

  public LastingStates lastingStates() {
    return lastingStates;
  }

  /** A running count: about one unit for each event read, key looked up and obligation met. */
  public long workDone() {
    return workDone + allowances.workDone() + index.workDone();
  }

  /** What askers need to know in order to shorten their keys. */
  public Crowd crowd() {
    return crowd;
  }

  /** How many events it has read from the journal, counting each time. */
  public long eventsRead() {
    return journal.eventsRead();
  }

  /** The heap that the index of events takes, by estimate. */
  public long indexBytes() {
    return index.bytes();
  }

  /** The event types that could set further keys, if more than so many are set. Otherwise none. */
  public Set<Integer> typesBeyond(long mostKeys) {
    return states.typesBeyond(mostKeys);
  }

  /**
   * Whether it has the rules that declare its states. Until then it cannot bring them up to date,
   * so the journal must not be trimmed, and it is an error to take a checkpoint.
   */
  public boolean knowsItsStates() {
    return hasPlan && states.areAllDeclared();
  }

  /**
   * Whether a state has been added that a successor could not count the keys of without the log.
   */
  public boolean hasUnnotedStates() {
    return states.hasUnnotedStates() && knowsItsStates();
  }

  /** Whether a checkpoint from this epoch on would be quick. If not, steps will make it so. */
  public boolean prepareCheckpoint(long keepFrom) {
    boolean isQuick = !states.lackACheckpointAt(firstToKeep(keepFrom));
    awaitedCheckpoint = isQuick ? -1 : firstToKeep(keepFrom);
    isIdle &= isQuick;
    return isQuick;
  }

  /**
   * A checkpoint may have only the values of its first epoch, so the journal must have all from
   * there on. An earlier monitor may have released more than this one would.
   */
  private long firstToKeep(long keepFrom) {
    return Math.min(Math.max(keepFrom, saved.released()), saved.next());
  }

  /**
   * What a successor needs besides the journal from {@code keepFrom} on. Nobody may ask about an
   * earlier epoch any more: states are unknown there.
   */
  public byte[] checkpoint(long keepFrom) {
    return checkpoint(keepFrom, keepFrom);
  }

  /** The same, but a small state is kept from an earlier epoch on, for explanations. */
  public byte[] checkpoint(long keepFrom, long ifSmallFrom) {
    if (!knowsItsStates()) {
      throw new IllegalStateException(
          "A checkpoint would lose the states that are not yet declared");
    }
    long first = firstToKeep(keepFrom);
    workDone += states.catchUp(journal, first, Long.MAX_VALUE);
    while (states.lackACheckpointAt(first)) {
      workDone += forACheckpoint.advance(first, first, REPLAYED_AT_ONCE);
    }
    byte[] checkpoint = states.checkpoint(first, Math.min(keepFrom, ifSmallFrom));
    lastCheckpoint = checkpoint;
    awaitedCheckpoint = -1;
    forACheckpoint.end();
    replays.forEach(replay -> replay.noteCheckpoint(first));
    return checkpoint;
  }

  private boolean open(Request request) {
    for (int row = 0; row < request.batch().size(); row++) {
      if (!hasPlan || searcher.queryOf(request.batch().questionOf(row)) == null) {
        return false;
      }
    }
    OpenBatch batch =
        Feed.isFeed(request.batch()) ? openFeed(request) : new KeyedBatch(request, searcher);
    workDone += request.batch().size();
    request
        .reply()
        .onCancel(
            () -> {
              isIdle = false;
              cancelled.add(batch);
            });
    batch.moveTo(arrivals);
    if (!batch.isPatient() || batch.waitIn(past)) {
      queueOf(batch).add(batch);
    }
    return true;
  }

  /** An owner's backlog has a queue of its own, so that no new batch waits behind it. */
  private Deque<OpenBatch> queueOf(OpenBatch batch) {
    boolean isFar = batch.through() < live.through() - FAR_EPOCHS;
    return batch.isPatient() ? patient : isFar ? farBehind : behind;
  }

  private OpenBatch openFeed(Request request) {
    Query query = requireNonNull(searcher.queryOf(request.batch().questionOf(0)));
    Feed feed = Feed.of(request.batch(), List.of(query));
    return switch (query) {
      case Query.Events events ->
          new EventFeed(node, request, feed, filer.numberOf(events.index()));
      case Query.States state ->
          new StateFeed(node, request, feed, states.historyOf(state.state()));
    };
  }

  private void dropCancelled() {
    unplanned.removeIf(request -> request.reply().isCancelled() && forget(request));
    while (!cancelled.isEmpty()) {
      OpenBatch batch = cancelled.remove();
      batch.moveTo(null);
      batch.leaveJoin();
    }
  }

  /** Brings the states up to date, after a restart or a new declaration. */
  private void replayStates(int budget) {
    workDone += states.catchUp(journal, live.through() + 1, budget);
    if (awaitedCheckpoint >= 0 && states.lackACheckpointAt(awaitedCheckpoint)) {
      workDone += forACheckpoint.advance(awaitedCheckpoint, awaitedCheckpoint, 2L * budget);
    }
    states.shed(limits.stateBytes(), live.through() - UNSHED_EPOCHS);
  }

  private void resumeStalled() {
    stalled.removeIf(batch -> batch.hasEnded() || (canGoOn(batch) && queueOf(batch).add(batch)));
  }

  private boolean canGoOn(OpenBatch batch) {
    return batch.hasCredit() && batch.hasStatesThrough(live.through());
  }

  private void lookUp(Deque<OpenBatch> queue, int budget) {
    long limit = workDone() + budget;
    while (workDone() < limit && !queue.isEmpty()) {
      OpenBatch batch = queue.remove();
      if (batch.hasEnded()) {
        continue;
      } else if (!canGoOn(batch)) {
        if (batch.waitIn(others)) {
          stalled.add(batch);
        }
        continue;
      }
      for (Segment segment = nextSegment(batch);
          segment != null && workDone() < limit && batch.unsent() < limits.matches();
          segment = nextSegment(batch)) {
        if (batch instanceof KeyedBatch) {
          index.noteSearch(segment, batch, Math.min(batch.lastEpoch(), live.through()));
        }
        workDone += batch.lookUp(segment, limits.matches());
      }
      workDone += 1L + batch.unsent();
      batch.answer();
      if (!batch.hasEnded()) {
        place(batch);
      }
    }
  }

  /** The segment that a batch is to look up next, if the index has all that it needs for that. */
  private @Nullable Segment nextSegment(OpenBatch batch) {
    long epoch = batch.through() + 1;
    if (batch.isComplete()) {
      return null;
    } else if (batch.unfinished() != null) {
      return batch.unfinished();
    }
    return epoch > live.through() || batch.lacksStates() ? null : index.segmentOf(epoch);
  }

  private void place(OpenBatch batch) {
    if (nextSegment(batch) != null) {
      queueOf(batch).add(batch);
    } else if (batch.through() >= live.through()) {
      goLive(batch);
    } else if (batch.waitIn(past)) {
      boolean isRecent =
          journal.ageOf(batch.through()) <= Math.min(index.keptEpochs(), RECENT_EPOCHS);
      (isRecent && !batch.lacksStates() ? recentScan : distantScan).add(batch);
    }
  }

  /** A few long windows would keep all the other rows of their batch in the room. */
  private void goLive(OpenBatch batch) {
    Room room = batch.reviewBrevity() ? brief : others;
    boolean isShort = room.isHalfFull();
    if (isShort && batch.isMostlyOverAfter(batch.through())) {
      var _ = open(batch.narrow());
    } else if (batch.waitIn(room)) {
      if (isShort && room == brief) {
        batch.reviewWhenMostlyOver();
      }
      live.add(batch);
    }
  }

  private void followJournal(int budget) {
    long limit = workDone + budget;
    while (workDone < limit && !live.isFull() && journal.has(live.through() + 1)) {
      Batch epochs = journal.read(live.through() + 1, Epochs.FOREVER);
      followLimits();
      Segment segment = index.add(epochs, filer);
      states.follow(epochs);
      allowances.renew(epochs.events().size(), budget);
      busiest = Math.max(filer.busiest(), busiest - busiest / CROWD_EPOCHS);
      crowd = Crowd.of(busiest, states.mostKeys());
      workDone += 1L + epochs.events().size() + live.take(epochs, segment);
      index.trim(saved.first());
    }
    live.answer(stalled::add);
  }

  /** It has twice the present's share, or it might never reach an index that moves on. */
  private void scan(Scan scan, int budget) {
    long limit = workDone() + 2L * budget;
    while (scan.hasWork() && workDone() < limit) {
      workDone += scan.advance(limit - workDone(), live.through() + 1);
      lookUp(scan.ready, budget);
      index.trim(saved.first());
    }
  }
}
