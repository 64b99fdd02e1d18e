package obligo.sources;

import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * The times of unsaved records that lie further behind their partitions than the lateness allows.
 * They are kept in slots, which grow longer if there are too many.
 */
final class Stragglers {
  private static final int MOST_SLOTS = 2 * TopicPost.MOST_PARTITIONS;
  private static final long SHORTEST_SLOT_MS = 1000;

  private record Slot(long number, int partition) {}

  /** The offset after the last straggler of each. */
  private final NavigableMap<Slot, Long> slots =
      new TreeMap<>(Comparator.comparingLong(Slot::number).thenComparingInt(Slot::partition));

  private long slotMs = SHORTEST_SLOT_MS;

  void add(int partition, long offset, long timeMs) {
    slotMs = slots.isEmpty() ? SHORTEST_SLOT_MS : slotMs;
    slots.merge(new Slot(timeMs / slotMs, partition), offset + 1, Math::max);
    while (slots.size() > MOST_SLOTS) {
      var shorter = new TreeMap<>(slots);
      slots.clear();
      shorter.forEach(
          (it, end) -> slots.merge(new Slot(it.number / 2, it.partition), end, Math::max));
      slotMs *= 2;
    }
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  /** None is older than this. */
  long fromMs() {
    return slots.isEmpty() ? Long.MAX_VALUE : slots.firstKey().number * slotMs;
  }

  /** Drops the oldest, as long as their partitions are saved up to the offsets after them. */
  void dropSaved(BiPredicate<Integer, Long> isSaved) {
    while (!slots.isEmpty()
        && isSaved.test(slots.firstKey().partition, slots.firstEntry().getValue())) {
      slots.pollFirstEntry();
    }
  }

  /** Drops those of the oldest slot, and returns when that ends. */
  long giveUpOldest() {
    long next = slots.firstKey().number + 1;
    slots.headMap(new Slot(next, 0)).clear();
    return next * slotMs;
  }
}
