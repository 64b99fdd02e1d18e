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

  Shard(Settler settler, States states) {
    this.settler = settler;
    this.stateWatches = new StateWatches(states);
  }

  @Override
  public long admit(List<? extends Watch> watches) {
    long work = watches.size() + settler.recall(watches);
    Question noted = null;
    for (int i = 0; i < watches.size(); i++) {
      if (i % Prefetch.BUNCH == 0 && !eventWatches.isEmpty()) {
        eventWatches.prefetch(watches, i);
      }
      Watch watch = watches.get(i);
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
      if (over) {
        finish(watch);
      }
    }
    return work;
  }

  @Override
  public void withdraw(Watch watch) {
    if (watch.isScheduled()) {
      expiries.cancel(watch);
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
      for (int j = 0; j < candidates.size(); j++) {
        offer(candidates.get(j), lookups.index(row), lookups.event(row), epoch);
      }
      candidates.clear();
    }
  }

  private void offer(Watch watch, int index, Event event, long epoch) {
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
      }
    }
    if (watch.satisfied()) {
      finish(watch);
    }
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

  private void finish(Watch watch) {
    withdraw(watch);
    watch.finished();
  }
}
