package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import obligo.model.Event;
import obligo.monitor.plan.Keys;
import obligo.monitor.plan.Need.Order;
import obligo.monitor.plan.Probe;

/**
 * Answers new watches for the epochs that are already over. It goes through the history once for a
 * whole batch of them, so that no segment is read back from the journal twice.
 */
final class Recall {
  private final History history;
  private final IntArrayList rows = new IntArrayList();

  private final HotKeyCredit credit;

  /** How many segments the watches at hand span. */
  private long segments;

  Recall(History history, HotKeyCredit credit) {
    this.credit = credit;
    this.history = history;
  }

  void recall(List<? extends Watch> watches, long firstKept, long through) {
    List<List<Watch>> groups = alike(watches);
    long first = Long.MAX_VALUE;
    long last = -1;
    for (List<Watch> group : groups) {
      Watch any = group.getFirst();
      for (Probe probe : any.asked.question().probes()) {
        if (history.holds(probe)) {
          first = Math.min(first, Math.max(firstKept, any.first(probe)));
          last = Math.max(last, Math.min(through, any.last(probe)));
        }
      }
    }
    if (first > last) {
      return;
    }
    for (long segment = history.segmentOf(first); segment <= history.segmentOf(last); segment++) {
      for (List<Watch> group : groups) {
        search(group, segment, through, false);
      }
    }
    for (long segment = history.segmentOf(last); segment >= history.segmentOf(first); segment--) {
      for (List<Watch> group : groups) {
        search(group, segment, through, true);
      }
    }
  }

  /** The watches of events, in runs that differ only in their keys and parameters. */
  @SuppressWarnings("ReferenceEquality") // Those that were asked together share the object.
  private static List<List<Watch>> alike(List<? extends Watch> watches) {
    List<List<Watch>> groups = new ArrayList<>();
    for (int from = 0, to = 0; from < watches.size(); from = to) {
      Watch.Asked asked = watches.get(from).asked;
      while (to < watches.size() && watches.get(to).asked == asked) {
        to++;
      }
      if (!asked.question().ofState()) {
        groups.add(new ArrayList<>(watches.subList(from, to)));
      }
    }
    return groups;
  }

  /** Searches for the probes that want the latest sightings, or for all the others. */
  private void search(List<Watch> group, long segment, long through, boolean latest) {
    Watch any = group.getFirst();
    List<Probe> probes = any.asked.question().probes();
    for (int slot = 0; slot < probes.size(); slot++) {
      Probe probe = probes.get(slot);
      if ((probe.need().order() == Order.LATEST) != latest
          || !history.holds(probe)
          || !(probe.target() instanceof Probe.Events target)) {
        continue;
      }
      long first = any.first(probe);
      long last = Math.min(through, any.last(probe));
      if (first > last || !history.overlaps(segment, first, last) || allHaveEnough(group, slot)) {
        continue;
      }
      Column column = history.column(target.index().eventType(), segment);
      if (column == null) {
        continue;
      }
      segments = history.segmentOf(last) - history.segmentOf(first) + 1;
      search(group, slot, target, column, column.stretch(target.index(), first, last), latest);
    }
  }

  private void search(
      List<Watch> group,
      int slot,
      Probe.Events target,
      Column column,
      Column.Stretch stretch,
      boolean latest) {
    Event scratch = column.blank();
    for (int from = 0; from < group.size(); from += Long.SIZE) {
      for (long hopeful = stretch.sift(group, from); hopeful != 0; hopeful &= hopeful - 1) {
        Watch watch = group.get(from + Long.numberOfTrailingZeros(hopeful));
        if (!watch.hasEnough(slot) && !watch.recallGivenUp && find(watch, stretch)) {
          tell(watch, slot, target, column, scratch, latest);
        }
      }
    }
  }

  /**
   * False if the key is hot and there is no credit for it. A watch pays for all its segments at the
   * first that is hot, or each might get through one of them and none through all.
   */
  private boolean find(Watch watch, Column.Stretch stretch) {
    long most =
        watch.recallPaid || !watch.mayBeDeclined() ? Long.MAX_VALUE : credit.mostAffordable();
    long passed = stretch.find(watch, rows, most);
    if (credit.isHot(passed)) {
      long work = passed * HotKeyCredit.COMPARISON;
      credit.count(work);
      credit.reserve(watch.recallPaid ? 0 : work * segments);
      watch.recallGivenUp = passed > most;
      watch.recallPaid = true;
    }
    return !watch.recallGivenUp;
  }

  private void tell(
      Watch watch, int slot, Probe.Events target, Column column, Event event, boolean latest) {
    for (int i = 0; i < rows.size() && !watch.hasEnough(slot); i++) {
      int row = rows.getInt(latest ? i : rows.size() - 1 - i);
      long epoch = column.epoch(row);
      column.fill(event, row);
      if ((watch.hasWholeKey() || watch.mayHaveKey(Keys.hash(event, target.index().fields())))
          && watch.matches(target, event)
          && watch.take(slot, epoch, true)) {
        watch.sighted(epoch, slot, event);
      }
    }
  }

  private static boolean allHaveEnough(List<Watch> group, int slot) {
    for (Watch watch : group) {
      if (!watch.hasEnough(slot)) {
        return false;
      }
    }
    return true;
  }
}
