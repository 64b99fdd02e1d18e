package obligo.monitor.owner;

import static obligo.model.Epochs.FOREVER;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.BitSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a pending set that wait for a turn, and how far the turns have gone round them.
 */
final class WaitingEntries {
  record Place(long epoch, int entry) {}

  /** Its set, and its place in the map. */
  private static final int BYTES_AN_EPOCH = 96;

  private final NavigableMap<Long, BitSet> byEpoch = new TreeMap<>();
  private final Object2LongOpenHashMap<String> instancesByRule = new Object2LongOpenHashMap<>();
  private long size;
  private Place next = new Place(0, 0);

  /** A round ends here, or a stream of new entries would keep the old ones waiting. */
  private long lastEpoch = -1;

  boolean isEmpty() {
    return byEpoch.isEmpty();
  }

  long size() {
    return size;
  }

  long bytes() {
    return (long) BYTES_AN_EPOCH * byEpoch.size() + size / Byte.SIZE;
  }

  /** {@code FOREVER} if there is none. */
  long firstEpoch() {
    return isEmpty() ? FOREVER : byEpoch.firstKey();
  }

  NavigableMap<Long, ?> epochs() {
    return byEpoch;
  }

  boolean contains(long epoch, int entry) {
    BitSet entries = isEmpty() ? null : byEpoch.get(epoch);
    return entries != null && entries.get(entry);
  }

  void add(long epoch, int entry) {
    BitSet entries = byEpoch.computeIfAbsent(epoch, _ -> new BitSet());
    size += entries.get(entry) ? 0 : 1;
    entries.set(entry);
  }

  void removeEpoch(long epoch) {
    BitSet entries = byEpoch.remove(epoch);
    size -= entries == null ? 0 : entries.cardinality();
    if (isEmpty()) {
      instancesByRule.clear();
    }
  }

  /** Notes that so many more instances of a rule wait, or fewer. */
  void count(String rule, int change) {
    if (instancesByRule.addTo(rule, change) + change <= 0) {
      instancesByRule.removeLong(rule);
    }
  }

  Map<String, Long> instancesByRule() {
    return instancesByRule;
  }

  /** There must be one. */
  Place takeOldest() {
    Map.Entry<Long, BitSet> first = byEpoch.firstEntry();
    return take(first, first.getValue().nextSetBit(0));
  }

  /** The next of this round, or else the first of a new one. There must be one. */
  Place takeNext() {
    Place taken = takeFromThisRound();
    if (taken == null) {
      lastEpoch = byEpoch.lastKey();
      taken = takeOldest();
    }
    next = new Place(taken.epoch, taken.entry + 1);
    return taken;
  }

  /** Has the round go on with an entry whose turn was cut short. */
  void goBackTo(long epoch, int entry) {
    next = new Place(epoch, entry);
    lastEpoch = Math.max(lastEpoch, epoch);
  }

  private @Nullable Place takeFromThisRound() {
    for (Map.Entry<Long, BitSet> each : byEpoch.tailMap(next.epoch).entrySet()) {
      int entry = each.getValue().nextSetBit(each.getKey() == next.epoch ? next.entry : 0);
      if (entry >= 0) {
        return each.getKey() > lastEpoch ? null : take(each, entry);
      }
    }
    return null;
  }

  private Place take(Map.Entry<Long, BitSet> ofEpoch, int entry) {
    var place = new Place(ofEpoch.getKey(), entry);
    ofEpoch.getValue().clear(entry);
    size--;
    if (ofEpoch.getValue().isEmpty()) {
      removeEpoch(place.epoch);
    }
    return place;
  }
}
