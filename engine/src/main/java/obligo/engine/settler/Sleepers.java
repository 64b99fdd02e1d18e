package obligo.engine.settler;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import obligo.model.Epochs;

/** Things that wait for epochs, many of them for the same. */
final class Sleepers<T> {
  private final Long2ObjectOpenHashMap<List<T>> byEpoch = new Long2ObjectOpenHashMap<>();

  /** It may have epochs that nothing waits for any more. */
  private LongHeapPriorityQueue epochs = new LongHeapPriorityQueue();

  /** One that would wait for ever is not kept. */
  void add(long epoch, T sleeper) {
    if (epoch == Epochs.FOREVER) {
      return;
    } else if (!byEpoch.containsKey(epoch)) {
      byEpoch.put(epoch, new ArrayList<>());
      epochs.enqueue(epoch);
    }
    byEpoch.get(epoch).add(sleeper);
  }

  void remove(long epoch, T sleeper) {
    List<T> all = byEpoch.get(epoch);
    if (all != null && all.remove(sleeper) && all.isEmpty()) {
      byEpoch.remove(epoch);
    }
    if (epochs.size() > 2 * byEpoch.size()) {
      epochs = new LongHeapPriorityQueue(byEpoch.keySet());
    }
  }

  /** Gives up all that wait for this epoch or an earlier one. */
  void wakeThrough(long epoch, Consumer<T> waker) {
    while (!epochs.isEmpty() && epochs.firstLong() <= epoch) {
      List<T> due = byEpoch.remove(epochs.dequeueLong());
      if (due != null) {
        due.forEach(waker);
      }
    }
  }
}
