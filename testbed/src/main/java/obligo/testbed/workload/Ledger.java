package obligo.testbed.workload;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One node's events, epoch by epoch from 0. It holds only what is under way. For one thread. */
public final class Ledger {
  private final int node;
  private final Arrivals arrivals;
  private final Long2ObjectMap<List<Entry>> calendar = new Long2ObjectOpenHashMap<>();
  private long epoch;

  Ledger(int node, Arrivals arrivals, List<Entry> handovers) {
    this.node = node;
    this.arrivals = arrivals;
    schedule(handovers);
  }

  public Sheet next() {
    arrivals.touching(node, epoch, this::schedule);
    List<Entry> due = calendar.remove(epoch);
    return new Sheet(node, epoch++, due == null ? List.of() : inOrderOfTime(due));
  }

  private void schedule(List<Entry> entries) {
    for (Entry entry : entries) {
      if (entry.node() == node) {
        calendar.computeIfAbsent(entry.epoch(), _ -> new ArrayList<>()).add(entry);
      }
    }
  }

  /** Sorts numbers rather than objects, since that is several times as fast. */
  private static List<Entry> inOrderOfTime(List<Entry> entries) {
    long[] order = new long[entries.size()];
    Arrays.setAll(order, place -> (long) entries.get(place).micros() << 32 | place);
    Arrays.sort(order);
    Entry[] sorted = new Entry[order.length];
    Arrays.setAll(sorted, place -> entries.get((int) order[place]));
    return Arrays.asList(sorted);
  }
}
