package obligo.monitor.survey;

import static obligo.model.Epochs.FOREVER;
import static obligo.model.Epochs.plus;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import obligo.model.Event;
import obligo.monitor.logic.EpochSet;
import obligo.monitor.logic.Sightings;
import obligo.monitor.plan.KeyOfState;
import obligo.monitor.plan.Plan;
import obligo.monitor.plan.Probe;
import obligo.monitor.plan.Question;
import obligo.monitor.plan.StandingProbes;
import obligo.monitor.settler.Settler;
import obligo.monitor.settler.Watch;
import obligo.monitor.time.Pace;
import org.jspecify.annotations.Nullable;

/** Writes this node's diary for one order. States are read off the settler, unwatched. */
final class Diarist {
  /**
   * Beyond this the hub is taken to be away, and the rest stays in the journal until it is back.
   */
  private static final int MOST_UNTOLD_ENTRIES = 1 << 18;

  private static final int TRIM_EPOCHS = 32;

  /** A diary that is far behind is read back this many epochs at a time, to bound its size. */
  private static final int SLICE_EPOCHS = 1_024;

  private static final Comparator<DiaryEntry> IN_EFFECT =
      Comparator.comparingLong(DiaryEntry::epoch).thenComparingInt(DiaryEntry::probe);

  private final int self;
  private final int version;
  private final StandingProbes probes;
  private final Settler settler;
  private final Pace pace;
  private final StandingOrder order;
  private final Diary diary;
  private final List<EventWatch> sighted = new ArrayList<>(0);
  private @Nullable List<EventWatch> watches;

  Diarist(int self, Plan plan, Settler settler, Pace pace, StandingOrder order) {
    this.self = self;
    this.version = plan.version().number();
    this.probes = plan.standing();
    this.settler = settler;
    this.pace = pace;
    this.order = order;
    diary = new Diary(order.next(0));
    order.serve(List.of(diary), _ -> true);
  }

  /** Returns whether there is more that it could do at once. */
  boolean catchUp() {
    // An epoch that a close has cut short is told together with the close.
    boolean isClosing = !settler.closed() && settler.through() > settler.ended();
    if (isClosing || (settler.ended() == diary.ended() && settler.closed() == diary.closed())) {
      return false;
    }
    if (diary.sizeFrom(order.next(0)) > MOST_UNTOLD_ENTRIES) {
      stopWatching();
      return false;
    }
    if (order.next(0) - diary.first() > TRIM_EPOCHS) {
      diary.forgetBefore(order.next(0));
    }
    order.tellBy(pace.deadlineMs(Pace.Leg.ASK, diary.ended() + 1));
    boolean isFarBehind =
        watches == null
            && !probes.ofEvents().isEmpty()
            && diary.next() + SLICE_EPOCHS < settler.ended();
    diary.add(isFarBehind ? slice(diary.next()) : since(diary.next()));
    return isFarBehind;
  }

  void stopWatching() {
    if (watches != null) {
      watches.forEach(settler::withdraw);
    }
    watches = null;
    sighted.clear();
  }

  private Instalment since(long from) {
    long end = plus(settler.through(), 1);
    if (from >= end) {
      return Instalment.quiet(settler.ended(), settler.closed());
    }
    boolean afresh = watches == null;
    if (watches == null) {
      watches = watch(from, FOREVER);
    }
    return new Instalment(
        settler.ended(), settler.closed(), gapsIn(from, end), entries(from, end, afresh));
  }

  /** Its watches are over as soon as they have been told. */
  private Instalment slice(long from) {
    long end = from + SLICE_EPOCHS;
    watch(from, SLICE_EPOCHS - 1);
    return new Instalment(end - 1, false, gapsIn(from, end), entries(from, end, true));
  }

  private List<EventWatch> watch(long from, long moreEpochs) {
    List<EventWatch> all =
        probes.ofEvents().stream()
            .filter(probe -> StandingProbes.looksAt(probe, self))
            .map(probe -> new EventWatch(probe.lasting(moreEpochs), from))
            .toList();
    settler.admit(all);
    return all;
  }

  private EpochSet gapsIn(long from, long end) {
    return settler.gaps().intersection(EpochSet.of(from, end));
  }

  private List<DiaryEntry> entries(long from, long end, boolean afresh) {
    List<DiaryEntry> entries = new ArrayList<>(0);
    sighted.forEach(watch -> watch.moveTo(entries));
    sighted.clear();
    settler.readStates(
        probes.ofStates().keySet(),
        from,
        end - 1,
        afresh,
        (key, epoch, value) -> addState(key, epoch, value, entries));
    entries.sort(IN_EFFECT);
    return entries;
  }

  private void addState(@Nullable KeyOfState key, long epoch, int value, List<DiaryEntry> entries) {
    if (key == null) {
      entries.add(new DiaryEntry(epoch, DiaryEntry.EVERY_STATE, true, value));
      return;
    }
    for (Probe probe : probes.ofStates().getOrDefault(key, List.of())) {
      if (StandingProbes.looksAt(probe, self)) {
        entries.add(new DiaryEntry(epoch, probe.id(), true, value));
      }
    }
  }

  private final class EventWatch extends Watch {
    private final int probe;
    private Sightings untaken = Sightings.NONE;

    EventWatch(Probe probe, long from) {
      super(
          new Asked(new Question(version, List.of(probe)), from, from, WHOLE),
          probe.strand().keyHash(Event.UNDECLARED),
          Event.UNDECLARED);
      this.probe = probe.id();
    }

    void moveTo(List<DiaryEntry> entries) {
      for (int i = 0; i < untaken.size(); i++) {
        entries.add(new DiaryEntry(untaken.epoch(i), probe, false, untaken.amount(i)));
      }
      untaken = Sightings.NONE;
    }

    @Override
    protected void sighted(long epoch, int slot, Event event) {
      if (untaken.size() == 0) {
        untaken = new Sightings();
        sighted.add(this);
      }
      untaken.addEvents(epoch, probe, 1);
    }

    @Override
    protected void changed(long epoch, int value) {}

    @Override
    protected void finished() {}
  }
}
