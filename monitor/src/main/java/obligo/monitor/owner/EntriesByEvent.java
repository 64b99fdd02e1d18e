package obligo.monitor.owner;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.IntStream;
import obligo.verdicts.pending.EpochInstances;

/** Finds an epoch's open entries. If it was resumed they are out of order, and may share events. */
final class EntriesByEvent {
  private final EpochInstances epochInstances;

  /** For each an index and then the entry, in ascending order. */
  private final long[] places;

  EntriesByEvent(EpochInstances epochInstances) {
    this.epochInstances = epochInstances;
    places =
        IntStream.range(0, epochInstances.size())
            .filter(epochInstances::isOpen)
            .mapToLong(entry -> (long) epochInstances.index(entry) << Integer.SIZE | entry)
            .sorted()
            .toArray();
  }

  long epoch() {
    return epochInstances.epoch();
  }

  /** Those of the event with this index that have any of these rules. */
  int[] of(int index, Set<Integer> rules) {
    var entries = new IntArrayList();
    int found = Arrays.binarySearch(places, (long) index << Integer.SIZE);
    for (int at = found < 0 ? ~found : found;
        at < places.length && places[at] >> Integer.SIZE == index;
        at++) {
      int entry = (int) places[at];
      if (rules.stream().anyMatch(rule -> epochInstances.slotOf(entry, rule) >= 0)) {
        entries.add(entry);
      }
    }
    return entries.toIntArray();
  }
}
