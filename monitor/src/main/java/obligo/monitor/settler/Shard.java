package obligo.monitor.settler;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Prefetch;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.KeyIndex;
import obligo.monitor.plan.KeyOfState;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.Question;
import obligo.monitor.time.Agenda;
import org.jspecify.annotations.Nullable;

/**
 * The watches of some owners. A settler's shards may work at once, each on its own thread. They
 * then only read the settler, and a watch must touch nothing that is not its own owner's.
 */
final class Shard implements Settling {
  /** A watch that ends within so many epochs is taken on even when there is no room. */
  private static final int SHORT_EPOCHS = 128;

  /** An owner that is so far ahead will get no answers soon: our ledger may be silent. */
  private static final int FAR_AHEAD_EPOCHS = 64;

  final HotKeyCredit credit = new HotKeyCredit();
  private final Settler settler;
  private final StateWatches stateWatches;
  private final WatchTable eventWatches = new WatchTable();
  private final Agenda<Watch> expiries = new Agenda<>();
  private final List<Watch> candidates = new ArrayList<>();
  private final int[] bunch = new int[Prefetch.BUNCH];
  private final BitSet usedIndexes = new BitSet();
  private final List<KeyIndex> newIndexes = new ArrayList<>();
  private final List<Runnable> tasks = new ArrayList<>();

  /** What must wait until the other shards are done. Null while they are. */
  private @Nullable List<Runnable> postponed;

  private long workWaiting;
  private long size;

  /** The sizes from which it declines watches that are long, and watches that are far ahead. */
  private long fullAt = Long.MAX_VALUE;

  private long fullForAheadAt = Long.MAX_VALUE;

  Shard(Settler settler, States states) {
    this.settler = settler;
    this.stateWatches = new StateWatches(states);
  }

  @Override
  public long admit(List<? extends Watch> watches) {
    long work = watches.size() + settler.recall(watches, credit);
    Question noted = null;
    for (int i = 0; i < watches.size(); i++) {
      if (i % Prefetch.BUNCH == 0 && !eventWatches.isEmpty()) {
        eventWatches.prefetch(watches, i);
      }
      Watch watch = watches.get(i);
      if (watch.recallGivenUp) {
        watch.declined(-1, Watch.Decline.TOO_COSTLY);
        continue;
      }
      boolean over = watch.asked.last() <= through() || watch.satisfied();
      if (watch.asked.question().ofState()) {
        stateWatches.add(watch, closed() ? settler.next() : through());
      } else if (over) {
        watch.finished();
        continue;
      } else {
        if (noted == null || !watch.asked.question().equals(noted)) {
          noted = watch.asked.question();
          noteIndexes(noted);
        }
        eventWatches.add(watch);
      }
      expiries.schedule(watch, watch.asked.last());
      size++;
      if (over) {
        finish(watch);
      } else if (lacksRoomFor(watch)) {
        decline(watch, through(), Watch.Decline.NO_ROOM);
      }
    }
    return work;
  }

  @Override
  public void withdraw(Watch watch) {
    if (watch.isScheduled()) {
      expiries.cancel(watch);
      size--;
      if (watch.asked.question().ofState()) {
        stateWatches.remove(watch);
      } else {
        eventWatches.remove(watch);
      }
    }
  }

  @Override
  public void soon(Runnable task, int work) {
    tasks.add(task);
    workWaiting += 1 + work;
  }

  @Override
  public void runTasks() {
    tasks.forEach(Runnable::run);
    tasks.clear();
    workWaiting = 0;
  }

  @Override
  public void whenAlone(Runnable task) {
    if (postponed == null) {
      task.run();
    } else {
      postponed.add(task);
    }
  }

  @Override
  public long ended() {
    return settler.ended();
  }

  @Override
  public boolean closed() {
    return settler.closed();
  }

  @Override
  public long through() {
    return settler.through();
  }

  @Override
  public EpochSet gaps() {
    return settler.gaps();
  }

  @Override
  public double eventsAnEpoch() {
    return settler.eventsAnEpoch();
  }

  long size() {
    return size;
  }

  /** Says how many more watches it may take on, and how many of them may be far ahead. */
  void allow(long more, long moreFarAhead) {
    fullAt = size + more;
    fullForAheadAt = size + moreFarAhead;
  }

  long workWaiting() {
    return workWaiting;
  }

  /** From now until {@link #rejoin}, other shards may be at work. */
  void part() {
    postponed = new ArrayList<>();
  }

  void rejoin() {
    List<Runnable> due = postponed == null ? List.of() : postponed;
    postponed = null;
    due.forEach(Runnable::run);
  }

  /** Says which hashes it needs. False if it needs none now. */
  boolean order(Lookups lookups) {
    newIndexes.forEach(lookups::use);
    newIndexes.clear();
    return !eventWatches.isEmpty();
  }

  /** Takes an epoch, in which the states of these keys had events. */
  void take(Batch epoch, Lookups lookups, Set<KeyOfState> touched) {
    for (int row = 0; row < lookups.size() && !eventWatches.isEmpty(); ) {
      int count = 0;
      for (; row < lookups.size() && count < bunch.length; row++) {
        bunch[count] = row;
        count += usedIndexes.get(lookups.index(row)) ? 1 : 0;
      }
      match(lookups, eventWatches.dropFruitless(lookups, bunch, count), epoch.epoch());
    }
    boolean onlyThose = epoch.end() == Batch.End.SEAL && !epoch.restate();
    stateWatches.review(onlyThose ? touched : stateWatches.keys(), epoch.epoch());
    List<Watch> expired = new ArrayList<>();
    expiries.forEachDueBy(epoch.through(), expired::add);
    for (int i = 0; i < expired.size(); i++) {
      if (i % Prefetch.BUNCH == 0) {
        eventWatches.prefetch(expired, i);
      }
      finish(expired.get(i));
    }
  }

  /** The node has closed, and all epochs from this one on are gaps. */
  void close(long epoch) {
    stateWatches.review(stateWatches.keys(), epoch);
    expiries.forEachDueBy(FOREVER, this::finish);
  }

  private void match(Lookups lookups, int count, long epoch) {
    for (int i = 0; i < count; i++) {
      int row = bunch[i];
      eventWatches.find(lookups.hash(row), candidates);
      boolean isHot = credit.isHot(candidates.size());
      for (int j = 0; j < candidates.size(); j++) {
        if (isHot) {
          offerHot(candidates.get(j), lookups.index(row), lookups.event(row), epoch);
        } else {
          offer(candidates.get(j), lookups.index(row), lookups.event(row), epoch);
        }
      }
      candidates.clear();
    }
  }

  private void offerHot(Watch watch, int index, Event event, long epoch) {
    boolean usesIndex = (watch.asked.question().indexes() & KeyIndex.bit(index)) != 0;
    if (usesIndex && credit.isUsedUp() && watch.mayBeDeclined()) {
      decline(watch, epoch - 1, Watch.Decline.TOO_COSTLY);
    } else {
      int sightings = offer(watch, index, event, epoch);
      credit.charge(HotKeyCredit.COMPARISON + (long) HotKeyCredit.SIGHTING * sightings);
    }
  }

  /** Returns how many of the watch's probes sighted the event. */
  private int offer(Watch watch, int index, Event event, long epoch) {
    int sightings = 0;
    List<Probe> probes = watch.asked.question().probes();
    for (int slot = 0; slot < probes.size(); slot++) {
      Probe probe = probes.get(slot);
      if (probe.target() instanceof Probe.Events target
          && target.index().id() == index
          && watch.first(probe) <= epoch
          && epoch <= watch.last(probe)
          && watch.matches(target, event)
          && watch.take(slot, epoch, false)) {
        watch.sighted(epoch, slot, event);
        sightings++;
      }
    }
    if (watch.satisfied()) {
      finish(watch);
    }
    return sightings;
  }

  private void noteIndexes(Question question) {
    List<Probe> probes = question.probes();
    for (int slot = 0; slot < probes.size(); slot++) {
      KeyIndex index = ((Probe.Events) probes.get(slot).target()).index();
      if (!usedIndexes.get(index.id())) {
        usedIndexes.set(index.id());
        newIndexes.add(index);
      }
    }
  }

  private boolean lacksRoomFor(Watch watch) {
    return size > fullForAheadAt
        && watch.mayBeDeclined()
        && (watch.asked.anchor() > through() + FAR_AHEAD_EPOCHS
            || (size > fullAt && watch.asked.last() > through() + SHORT_EPOCHS));
  }

  private void decline(Watch watch, long answeredThrough, Watch.Decline why) {
    withdraw(watch);
    watch.declined(answeredThrough, why);
  }

  private void finish(Watch watch) {
    withdraw(watch);
    watch.finished();
  }
}
