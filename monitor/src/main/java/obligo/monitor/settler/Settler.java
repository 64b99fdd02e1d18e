package obligo.monitor.settler;

import static obligo.model.Epochs.FOREVER;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import obligo.formats.ByteReader;
import obligo.formats.ByteWriter;
import obligo.model.Batch;
import obligo.model.Event;
import obligo.model.Prefetch;
import obligo.model.SavedEpochs;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.plan.KeyIndex;
import obligo.monitor.plan.KeyOfState;
import obligo.monitor.plan.Keys;
import obligo.monitor.plan.Plans;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.Question;
import obligo.monitor.settler.WatchTable.Lookup;
import obligo.monitor.time.Agenda;

/**
 * Settles obligations against one node's journal. After any call, every watch has been told all
 * that it needs of the epochs up to {@link #through}: that is what makes silence about them a
 * proof.
 */
public final class Settler implements Settling {
  private final SavedEpochs journal;
  private final Plans plans;
  private final int segmentEpochs;
  private final States states;
  private final StateWatches stateWatches;
  private final WatchTable eventWatches = new WatchTable();
  private final Agenda<Watch> expiries = new Agenda<>();
  private final List<Lookup> lookups = new ArrayList<>();
  private final List<Watch> candidates = new ArrayList<>();

  /** For each event type, the indexes that some watch has used. */
  private final List<List<KeyIndex>> watchedIndexes = new ArrayList<>();

  private List<History> histories;
  private int plansInHistory;
  private EpochSet gaps = EpochSet.NONE;
  private long next;
  private long ended = -1;
  private boolean closed;
  private double eventsAnEpoch;
  private int epochsInMean;

  public Settler(SavedEpochs journal, Plans plans, int segmentEpochs) {
    this.journal = journal;
    this.plans = plans;
    this.segmentEpochs = segmentEpochs;
    this.states = new States(plans.rulebook().versions().getFirst().ruleSet().states());
    this.stateWatches = new StateWatches(states);
    this.histories = newHistories(List.of());
  }

  @Override
  public long ended() {
    return ended;
  }

  @Override
  public boolean closed() {
    return closed;
  }

  @Override
  public long through() {
    return closed ? FOREVER : next - 1;
  }

  /** The epoch after the last one that it has seen. */
  public long next() {
    return next;
  }

  @Override
  public EpochSet gaps() {
    return gaps;
  }

  @Override
  public double eventsAnEpoch() {
    return eventsAnEpoch;
  }

  /**
   * Takes the next epoch from the journal, or the close. Returns its work, or 0 if there was none.
   */
  public long advance() {
    boolean closing = journal.closed();
    if (next < journal.next()) {
      Batch epoch = journal.read(next);
      take(epoch);
      return 1L + epoch.events().size();
    }
    if (closing && !closed) {
      closed = true;
      declareGap(next, FOREVER);
      expiries.forEachDueBy(FOREVER, this::finish);
      return 1;
    }
    return 0;
  }

  /** Whether admitting this watch needs nothing but memory. */
  public boolean isAtHand(Watch.Asked asked) {
    return asked.anchor() >= next - segmentEpochs || asked.resume() >= next - segmentEpochs;
  }

  @Override
  public long admit(List<? extends Watch> watches) {
    if (plansInHistory != plans.compiled().size()) {
      histories = newHistories(histories);
    }
    long work = watches.size();
    for (History history : histories) {
      new Recall(history).recall(watches, journal.first(), next - 1);
      work += history.takeEventsReadBack();
    }
    Question noted = null;
    for (Watch watch : watches) {
      boolean over = watch.asked.last() <= through() || watch.satisfied();
      if (watch.asked.question().ofState()) {
        stateWatches.add(watch, closed ? next : next - 1);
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

  /**
   * Tells how these keys have changed, from an epoch up to the progress mark. Keys that have had no
   * events cost nothing.
   *
   * @param afresh whether to begin with the values in that first epoch
   */
  public void readStates(Set<KeyOfState> keys, long from, boolean afresh, StateReader reader) {
    states.read(keys, from, through(), afresh, reader);
  }

  /** Saves what cannot be recomputed from the epochs that the journal retains. */
  public void save(ByteWriter out) {
    states.forgetBefore(Math.min(journal.first(), next));
    gaps = states.gaps();
    out.writeVarint(next);
    out.writeVarint(ended + 1);
    states.save(out);
  }

  /** Takes up from a checkpoint, before any watch is admitted. */
  public void load(ByteReader in) {
    next = in.readVarint();
    ended = in.readVarint() - 1;
    states.load(in);
    gaps = states.gaps();
    histories = newHistories(List.of());
  }

  private List<History> newHistories(List<History> before) {
    plansInHistory = plans.compiled().size();
    return History.allFor(journal, plans.compiled(), segmentEpochs, next, before);
  }

  private void take(Batch epoch) {
    histories.forEach(history -> history.append(epoch));
    for (int from = 0;
        from < epoch.events().size() && !eventWatches.isEmpty();
        from += Prefetch.BUNCH) {
      Prefetch.events(epoch.events(), from);
      match(
          epoch.events().subList(from, Math.min(from + Prefetch.BUNCH, epoch.events().size())),
          epoch.epoch());
    }
    if (epoch.end() == Batch.End.SEAL) {
      Set<KeyOfState> touched = states.apply(epoch);
      stateWatches.review(epoch.restate() ? stateWatches.keys() : touched, epoch.epoch());
    } else {
      declareGap(epoch.epoch(), epoch.through() + 1);
    }
    next = epoch.through() + 1;
    ended = epoch.end() == Batch.End.MORE ? ended : epoch.through();
    epochsInMean = Math.min(epochsInMean + 1, 8);
    eventsAnEpoch += (epoch.events().size() - eventsAnEpoch) / epochsInMean;
    expiries.forEachDueBy(next - 1, this::finish);
  }

  private void declareGap(long start, long end) {
    states.addGap(start, end);
    gaps = states.gaps();
    stateWatches.review(stateWatches.keys(), start);
  }

  private void match(List<Event> bunch, long epoch) {
    for (Event event : bunch) {
      List<KeyIndex> indexes =
          event.type() < 0 || event.type() >= watchedIndexes.size()
              ? List.of()
              : watchedIndexes.get(event.type());
      for (int i = 0; i < indexes.size(); i++) {
        KeyIndex index = indexes.get(i);
        lookups.add(new Lookup(event, index, Keys.hash(event, index.fields())));
      }
    }
    eventWatches.dropFruitless(lookups);
    for (Lookup lookup : lookups) {
      eventWatches.find(lookup.hash(), candidates);
      for (int j = 0; j < candidates.size(); j++) {
        offer(candidates.get(j), lookup.index(), lookup.event(), epoch);
      }
      candidates.clear();
    }
    lookups.clear();
  }

  private void offer(Watch watch, KeyIndex index, Event event, long epoch) {
    List<Probe> probes = watch.asked.question().probes();
    for (int slot = 0; slot < probes.size(); slot++) {
      Probe probe = probes.get(slot);
      if (probe.target() instanceof Probe.Events target
          && target.index().id() == index.id()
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
      while (watchedIndexes.size() <= index.eventType()) {
        watchedIndexes.add(new ArrayList<>());
      }
      List<KeyIndex> ofType = watchedIndexes.get(index.eventType());
      if (!ofType.contains(index)) {
        ofType.add(index);
      }
    }
  }

  private void finish(Watch watch) {
    withdraw(watch);
    watch.finished();
  }
}
