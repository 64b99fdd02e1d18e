package obligo.monitor.settler;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import obligo.model.Batch;
import obligo.model.SavedEpochs;
import obligo.monitor.plan.Digests;

/**
 * Reads the past of new histories from the journal. A history takes new epochs from the moment it
 * is begun, so what is left to read never grows, however far behind the node is.
 *
 * <p>Loads of about the same length share a <b>lane</b>, and one pass through the journal serves
 * all that were in the lane when it began. The lanes take turns. So a short load does not wait for
 * a long one, nor a long one for ever more short ones, and all lanes together read little more than
 * twice the longest.
 */
final class HistoryLoader {
  private static final long SHORTEST_LANE_EPOCHS = 32;
  private static final int LANE_RATIO = 8;

  /** The epochs of {@code history} before {@code end}, which are gathered in {@code past}. */
  private record Load(History history, History past, long end, Waiters waiters) {}

  private static final class Lane {
    final List<Load> pass = new ArrayList<>();
    final List<Load> nextPass = new ArrayList<>();

    /** The lane that has done least has the next turn. */
    long work;
  }

  private final SavedEpochs journal;
  private final Digests digests;
  private final int mostEntries;
  private final Consumer<Watch> resume;
  private final Map<History, Load> loads = new LinkedHashMap<>();

  /** By the most epochs that one of their loads may have. */
  private final Map<Long, Lane> lanes = new TreeMap<>();

  /** Keeps all histories within their share of the heap. */
  interface Room {
    void makeRoomIfGrown(History history, long bytesBefore);
  }

  /** {@code resume} takes each watch whose load has ended. */
  HistoryLoader(SavedEpochs journal, Digests digests, int mostEntries, Consumer<Watch> resume) {
    this.journal = journal;
    this.digests = digests;
    this.mostEntries = mostEntries;
    this.resume = resume;
  }

  /** Begins to extend a history back to an earlier epoch. */
  void begin(History history, long first) {
    var past = new History(history.index(), digests, first);
    var load = new Load(history, past, history.first(), new Waiters());
    long longest = SHORTEST_LANE_EPOCHS;
    while (longest < load.end - first) {
      longest *= LANE_RATIO;
    }
    long leastWork = lanes.values().stream().mapToLong(lane -> lane.work).min().orElse(0);
    Lane lane = lanes.computeIfAbsent(longest, _ -> new Lane());
    lane.work = Math.max(lane.work, leastWork);
    lane.nextPass.add(load);
    loads.put(history, load);
  }

  boolean isLoading(History history) {
    return loads.containsKey(history);
  }

  void hold(Watch watch, History loading) {
    requireNonNull(loads.get(loading)).waiters.add(watch);
  }

  /** What it has read so far. */
  Stream<History> pasts() {
    return loads.values().stream().map(Load::past);
  }

  /** Returns its work, or 0 if there is nothing to read. */
  long read(long budget, Room room) {
    long work = 0;
    while (work < budget && !lanes.isEmpty()) {
      Lane lane = Collections.min(lanes.values(), Comparator.comparingLong(each -> each.work));
      if (lane.pass.isEmpty()) {
        lane.pass.addAll(lane.nextPass);
        lane.nextPass.clear();
      }
      long done = readEpoch(lane.pass, room);
      lane.work += done;
      work += done;
      lane.pass.removeIf(load -> endIfDone(load, room));
      lanes.values().removeIf(each -> each.pass.isEmpty() && each.nextPass.isEmpty());
    }
    return work;
  }

  private long readEpoch(List<Load> pass, Room room) {
    long epoch = Long.MAX_VALUE;
    for (Load load : pass) {
      if (load.past.next() < journal.first()) {
        load.past.skipTo(Math.min(load.end, journal.first()));
      }
      epoch = isDone(load) ? epoch : Math.min(epoch, load.past.next());
    }
    Batch kept = epoch == Long.MAX_VALUE ? null : ReleasedEpochs.readIfKept(journal, epoch);
    if (kept == null) {
      return 1;
    }
    var events = new EventsByType(kept, digests);
    for (Load load : pass) {
      if (load.past.next() == epoch && !isDone(load)) {
        long bytesBefore = load.past.bytes();
        load.past.append(events);
        load.past.forgetBefore(load.past.firstWithin(mostEntries));
        room.makeRoomIfGrown(load.past, bytesBefore);
      }
    }
    return 1L + events.batch().events().size();
  }

  private static boolean isDone(Load load) {
    return load.past.next() >= load.end || isOvertaken(load);
  }

  /** Whether the history has forgotten the epochs that the past would join on to. */
  private static boolean isOvertaken(Load load) {
    return load.history.first() > load.end;
  }

  private boolean endIfDone(Load load, Room room) {
    if (!isDone(load)) {
      return false;
    }
    loads.remove(load.history);
    if (!isOvertaken(load)) {
      long bytesBefore = load.history.bytes();
      load.past.forgetBefore(load.past.firstWithin(Math.max(0, mostEntries - load.history.size())));
      load.history.prepend(load.past);
      room.makeRoomIfGrown(load.history, bytesBefore);
    }
    load.waiters.takeAll().forEach(resume);
    return true;
  }
}
