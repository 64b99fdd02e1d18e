package obligo.monitor.settler;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import obligo.model.Event;
import obligo.monitor.plan.Probe;
import obligo.monitor.time.Agenda;

/**
 * Settles the watches of one strand against events that several members feed, each at its own pace.
 * A sighting is told at once, however far behind another member is. After any call, every watch has
 * been told all that it needs of what has been fed to its lane.
 */
public final class Matcher {
  /** The events of some members, and the watches that ask about them. */
  private static final class Lane {
    final FedEvents fed = new FedEvents();
    final WatchTable watches = new WatchTable();
    final Agenda<Watch> expiries = new Agenda<>();
  }

  private final List<Lane> lanes;
  private final IntPredicate counts;
  private final List<Watch> candidates = new ArrayList<>();
  private final FedEvents.Visitor recalled = this::offerIfCounted;
  private int watches;
  private int eventsRecalled;
  private final HotKeyCredit credit = new HotKeyCredit();

  /** Only the events of members that {@code counts} accepts are sighted. */
  public Matcher(int lanes, IntPredicate counts) {
    this.lanes = Stream.generate(Lane::new).limit(lanes).toList();
    this.counts = counts;
  }

  public int watches() {
    return watches;
  }

  /** Allows so much work on hot keys, until the next call. */
  public void beginStep(long work) {
    if (!isOverloaded()) {
      credit.renew(work);
    }
  }

  /**
   * Whether hot keys have used up their work. It then matches no more, so its silence is no proof.
   */
  public boolean isOverloaded() {
    return credit.isUsedUp();
  }

  /** How many events it remembers. */
  public long events() {
    return lanes.stream().mapToLong(lane -> lane.fed.size()).sum();
  }

  /** Takes one epoch of one member, with the hash of each event's key. */
  public void take(int lane, int member, long epoch, List<Event> events, long[] hashes) {
    Lane into = lanes.get(lane);
    into.fed.add(member, epoch, events, hashes);
    for (int i = 0; i < hashes.length && counts.test(member) && !isOverloaded(); i++) {
      into.watches.find(hashes[i], candidates);
      for (int j = 0; j < candidates.size(); j++) {
        offer(candidates.get(j), events.get(i), epoch);
      }
      charge(candidates.size());
      candidates.clear();
    }
  }

  /** The watch must not ask about epochs that have been forgotten. */
  public void admit(Watch watch, int lane) {
    Lane into = lanes.get(lane);
    watch.lane = (char) lane;
    if (!isOverloaded()) {
      eventsRecalled = 0;
      into.fed.find(watch, recalled);
      charge(eventsRecalled);
    }
    into.watches.add(watch);
    into.expiries.schedule(watch, watch.asked.last());
    watches++;
  }

  public void withdraw(Watch watch) {
    if (watch.isScheduled()) {
      lanes.get(watch.lane).expiries.cancel(watch);
      lanes.get(watch.lane).watches.remove(watch);
      watches--;
    }
  }

  /** Ends the watches of a lane that ask about nothing after this epoch. */
  public void finishThrough(int lane, long epoch) {
    lanes
        .get(lane)
        .expiries
        .forEachDueBy(
            epoch,
            watch -> {
              withdraw(watch);
              watch.finished();
            });
  }

  public void forgetBefore(long epoch) {
    lanes.forEach(lane -> lane.fed.forgetBefore(epoch));
  }

  private void charge(int compared) {
    credit.charge(credit.isHot(compared) ? (long) HotKeyCredit.COMPARISON * compared : 0);
  }

  private void offerIfCounted(Watch watch, int member, long epoch, Event event) {
    eventsRecalled++;
    if (counts.test(member)) {
      offer(watch, event, epoch);
    }
  }

  private static void offer(Watch watch, Event event, long epoch) {
    List<Probe> probes = watch.asked.question().probes();
    for (int slot = 0; slot < probes.size(); slot++) {
      Probe probe = probes.get(slot);
      if (probe.target() instanceof Probe.Events target
          && target.index().eventType() == event.type()
          && watch.first(probe) <= epoch
          && epoch <= watch.last(probe)
          && watch.matches(target, event)
          && watch.takeInAnyOrder(slot, epoch)) {
        watch.sighted(epoch, slot, event);
      }
    }
  }
}
