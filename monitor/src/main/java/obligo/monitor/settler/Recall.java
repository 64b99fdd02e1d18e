package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import obligo.monitor.plan.Need.Order;
import obligo.monitor.plan.Probe;

/**
 * Answers new watches for the epochs that are already over. It goes through the history once for a
 * whole batch of them, so that no segment is read back from the journal twice.
 */
final class Recall {
  private final History history;
  private final IntArrayList rows = new IntArrayList();

  Recall(History history) {
    this.history = history;
  }

  void recall(List<? extends Watch> watches, long firstKept, long through) {
    long first = Long.MAX_VALUE;
    long last = -1;
    for (Watch watch : watches) {
      if (!watch.asked.question().ofState()) {
        first = Math.min(first, Math.max(firstKept, watch.asked.first()));
        last = Math.max(last, Math.min(through, watch.asked.last()));
      }
    }
    if (first > last) {
      return;
    }
    for (long segment = history.segmentOf(first); segment <= history.segmentOf(last); segment++) {
      for (Watch watch : watches) {
        search(watch, segment, through, false);
      }
    }
    for (long segment = history.segmentOf(last); segment >= history.segmentOf(first); segment--) {
      for (Watch watch : watches) {
        search(watch, segment, through, true);
      }
    }
  }

  /** Searches for the probes that want the latest sightings, or for all the others. */
  private void search(Watch watch, long segment, long through, boolean latest) {
    List<Probe> probes = watch.asked.question().probes();
    for (int slot = 0; slot < probes.size(); slot++) {
      Probe probe = probes.get(slot);
      if ((probe.need().order() == Order.LATEST) != latest
          || !(probe.target() instanceof Probe.Events target)
          || watch.hasEnough(slot)) {
        continue;
      }
      long first = watch.first(probe);
      long last = Math.min(through, watch.last(probe));
      if (first > last || !history.overlaps(segment, first, last)) {
        continue;
      }
      Column column = history.column(target.index().eventType(), segment);
      if (column == null) {
        continue;
      }
      rows.clear();
      column.find(target.index(), watch, first, last, rows);
      for (int i = 0; i < rows.size() && !watch.hasEnough(slot); i++) {
        int row = rows.getInt(latest ? i : rows.size() - 1 - i);
        long epoch = column.epoch(row);
        if (watch.matches(target, column.event(row)) && watch.take(slot, epoch, true)) {
          watch.sighted(epoch, slot, column.event(row));
        }
      }
    }
  }
}
