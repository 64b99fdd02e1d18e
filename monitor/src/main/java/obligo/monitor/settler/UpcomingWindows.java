package obligo.monitor.settler;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectSortedMap;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The watches that read a state in a window that the settler has not reached. Each is told its
 * key's value when the window begins, since the key may change until then.
 */
final class UpcomingWindows {
  private final Long2ObjectSortedMap<Set<Watch>> byFirstEpoch = new Long2ObjectRBTreeMap<>();

  /** Keeps a watch if it has a window that begins after this epoch. */
  void add(Watch watch, long through) {
    long first = watch.nextWindowAfter(through);
    if (first < FOREVER) {
      watch.upcoming = byFirstEpoch.computeIfAbsent(first, _ -> new LinkedHashSet<>());
      watch.upcoming.add(watch);
    }
  }

  /** Begins the windows that the states have now reached. Returns how many watches it told. */
  int reach(long through, States states) {
    int told = 0;
    while (!byFirstEpoch.isEmpty() && byFirstEpoch.firstLongKey() <= through) {
      long first = byFirstEpoch.firstLongKey();
      for (Watch watch : byFirstEpoch.remove(first)) {
        watch.upcoming = null;
        watch.readStates(states, first, through);
        add(watch, through);
        told++;
      }
    }
    return told;
  }
}
