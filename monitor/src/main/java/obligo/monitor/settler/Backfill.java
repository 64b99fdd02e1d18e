package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import obligo.model.Batch;
import obligo.model.SavedEpochs;
import obligo.monitor.plan.Digests;
import obligo.monitor.plan.Index;
import obligo.monitor.plan.Template;

/**
 * Searches the journal for obligations whose past is no longer in memory, as when their owner is
 * catching up. It sweeps upwards through the epochs, a chunk at a time, and each chunk serves all
 * the obligations that need it. So the more there are, the less each costs.
 */
final class Backfill {
  private static final int CHUNK_EVENTS = 200_000;

  /** It is cheaper to read across a hole of so many epochs than to begin another chunk. */
  private static final long BRIDGED_EPOCHS = 16;

  private final SavedEpochs journal;
  private final Digests digests;
  private final IntArrayList found = new IntArrayList();
  private final Map<Index, History> chunk = new LinkedHashMap<>();
  private final List<Watch> served = new ArrayList<>();
  private long start;
  private long next;
  private long last = -1;
  private int events;

  Backfill(SavedEpochs journal, Digests digests) {
    this.journal = journal;
    this.digests = digests;
  }

  boolean isReading() {
    return !served.isEmpty();
  }

  /**
   * Chooses the next chunk for some of these watches, which need the epochs up to {@code limit}.
   */
  void begin(List<Watch> waiting, long limit) {
    waiting.sort(Comparator.comparingLong(watch -> watch.cursor));
    long position = waiting.getLast().cursor >= next ? next : 0;
    for (Watch watch : waiting) {
      if (watch.cursor >= position && (served.isEmpty() || watch.cursor <= last + BRIDGED_EPOCHS)) {
        if (served.isEmpty()) {
          start = watch.cursor;
          last = start;
        }
        served.add(watch);
        last = Math.max(last, Math.min(limit, watch.asked.last()));
        Template template = watch.asked.template();
        for (int slot = 0; slot < template.selectors(); slot++) {
          Index index = template.selector(slot).index();
          if (!index.ofState()) {
            chunk.computeIfAbsent(index, _ -> new History(index, digests, start));
          }
        }
      }
    }
    next = start;
    events = 0;
  }

  /** Reads on in the chunk, and searches it once it is whole. Returns its work. */
  long read(long budget) {
    long work = 1;
    // If the journal has dropped these epochs meanwhile, the settler will say so as a gap.
    boolean isLost = next < journal.first();
    while (!isLost && next <= last && events < CHUNK_EVENTS) {
      if (work > budget) {
        return work;
      }
      Batch epoch = journal.read(next);
      var byType = new EventsByType(epoch, digests);
      for (History history : chunk.values()) {
        history.append(byType);
        events += byType.places(history.index().type()).size();
      }
      next = epoch.through() + 1;
      work += 1 + epoch.events().size();
    }
    for (Watch watch : served) {
      Template template = watch.asked.template();
      for (int slot = 0; slot < template.selectors() && !watch.asked.isOver(); slot++) {
        History history = chunk.get(template.selector(slot).index());
        work += history == null ? 0 : watch.search(history, slot, watch.cursor, next - 1, found);
      }
      watch.cursor = Math.max(watch.cursor, next);
    }
    served.clear();
    chunk.clear();
    return work;
  }
}
