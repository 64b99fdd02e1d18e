package obligo.monitor.settler;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.Consumer;

/**
 * The watches for events still to come, by the first bits of their keys. Fingerprints differ in
 * length, so there is a set of chains for each of a few lengths. Nearly always one is in use.
 */
final class WatchTable {
  private static final int[] LENGTHS = {1, 4, 8, 14, 20, 26};

  private final Int2ObjectOpenHashMap<Watch> chains = new Int2ObjectOpenHashMap<>();
  private final int[] counts = new int[LENGTHS.length];
  private int size;

  boolean isEmpty() {
    return size == 0;
  }

  void add(Watch watch) {
    int length = LENGTHS.length - 1;
    while (LENGTHS[length] > watch.asked.keyBits()) {
      length--;
    }
    watch.table = this;
    watch.chain = chainOf(watch.asked.keyHigh(), length);
    watch.next = chains.put(watch.chain, watch);
    if (watch.next != null) {
      watch.next.previous = watch;
    }
    counts[length]++;
    size++;
  }

  /** Its {@code next} stays, so that a walk along its chain can go on. */
  void remove(Watch watch) {
    Watch following = watch.next;
    if (following != null) {
      following.previous = watch.previous;
    }
    if (watch.previous != null) {
      watch.previous.next = following;
    } else if (following != null) {
      chains.put(watch.chain, following);
    } else {
      chains.remove(watch.chain);
    }
    watch.table = null;
    watch.previous = null;
    counts[watch.chain >>> LENGTHS[LENGTHS.length - 1]]--;
    size--;
  }

  /** Offers a new event to the watches that may have its key. Returns how many there were. */
  int offer(History history, int entry) {
    return forEachNear(history.high(entry), watch -> watch.offer(history, entry));
  }

  int offer(States.Key key, long epoch) {
    return forEachNear(key.high, watch -> watch.offer(key, epoch));
  }

  private int forEachNear(long high, Consumer<Watch> visitor) {
    int visited = 0;
    for (int length = 0; length < LENGTHS.length; length++) {
      Watch watch = counts[length] == 0 ? null : chains.get(chainOf(high, length));
      for (; watch != null; watch = watch.next) {
        visitor.accept(watch);
        visited++;
      }
    }
    return visited;
  }

  private static int chainOf(long high, int length) {
    return length << LENGTHS[LENGTHS.length - 1] | (int) (high >>> (Long.SIZE - LENGTHS[length]));
  }
}
