package obligo.sources.topics;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import obligo.sources.records.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * The times of unsaved records that lie further behind their partitions than the lateness allows.
 * They are kept in slots, which grow longer if there are too many.
 */
final class Stragglers {
  private static final int MOST_SLOTS = 2 * TopicPost.MOST_PARTITIONS;
  private static final long SHORTEST_SLOT_MS = 1000;

  private record Slot(long number, int partition) {}

  /**
   * The stragglers of a slot.
   *
   * @param end the offset after the last
   * @param ids of those that may yet turn out to be repeats. Null if any other is among them
   */
  private record Unsaved(long end, @Nullable Queue<SourceRecord.Id> ids) {
    Unsaved and(Unsaved more) {
      if (ids != null && more.ids != null) {
        ids.addAll(more.ids);
      }
      return new Unsaved(Math.max(end, more.end), more.ids == null ? null : ids);
    }
  }

  private final NavigableMap<Slot, Unsaved> slots =
      new TreeMap<>(Comparator.comparingLong(Slot::number).thenComparingInt(Slot::partition));

  private final long mostIds;
  private long slotMs = SHORTEST_SLOT_MS;
  private long added;
  private boolean lacksIds;

  Stragglers(long mostIds) {
    this.mostIds = mostIds;
  }

  void add(int partition, long offset, long timeMs, SourceRecord.@Nullable Id id) {
    slotMs = slots.isEmpty() ? SHORTEST_SLOT_MS : slotMs;
    added = slots.isEmpty() ? 1 : added + 1;
    lacksIds = !slots.isEmpty() && (lacksIds || (id != null && added > mostIds));
    var one =
        new Unsaved(
            offset + 1, id == null || added > mostIds ? null : new ArrayDeque<>(List.of(id)));
    slots.merge(new Slot(timeMs / slotMs, partition), one, Unsaved::and);
    while (slots.size() > MOST_SLOTS) {
      var shorter = new TreeMap<>(slots);
      slots.clear();
      shorter.forEach(
          (it, its) -> slots.merge(new Slot(it.number / 2, it.partition), its, Unsaved::and));
      slotMs *= 2;
    }
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  /** Whether some had ids that there was no room for. */
  boolean lacksIds() {
    return lacksIds;
  }

  Stream<SourceRecord.Id> ids() {
    return slots.values().stream().flatMap(it -> Stream.ofNullable(it.ids)).flatMap(Queue::stream);
  }

  /** None is older than this. */
  long fromMs() {
    return slots.isEmpty() ? Long.MAX_VALUE : slots.firstKey().number * slotMs;
  }

  /**
   * Drops the oldest, as long as their partitions are saved beyond them or they only repeat what
   * is.
   */
  void dropSaved(BiPredicate<Integer, Long> isSaved, Predicate<SourceRecord.Id> isRepeat) {
    while (!slots.isEmpty()) {
      Unsaved oldest = slots.firstEntry().getValue();
      Queue<SourceRecord.Id> ids = oldest.ids;
      while (ids != null && !ids.isEmpty() && isRepeat.test(ids.element())) {
        ids.remove();
      }
      if ((ids == null || !ids.isEmpty())
          && !isSaved.test(slots.firstKey().partition, oldest.end)) {
        return;
      }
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
