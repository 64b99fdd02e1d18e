package obligo.engine.settler;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import obligo.engine.rules.RecentPast;
import obligo.model.Batch;
import obligo.planner.RulePlan;
import obligo.state.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * A journal's events by key, as {@link Segment}s of which no two hold the same epoch. New epochs
 * are added as they come, and earlier ones by a {@link Scan} when somebody asks about them.
 *
 * <p>A segment begins in the heap. When it is old or has no room there, it moves to the disk if it
 * is still wanted, and is searched there in place. An epoch that the index lacks has no segment, so
 * it can never be taken for an empty one.
 *
 * <p>Ages are counted in reads of new epochs, of which an empty stretch takes one.
 */
final class KeyIndex {
  /**
   * A segment has room for no more rows, unless one epoch needs it. A key is sought in each segment
   * of its window, so even a very busy node's should hold many epochs.
   */
  static final int MOST_ROWS = 1 << 20;

  /** A segment is at most this part of the index, so that little goes at a time. */
  private static final int PARTS = 8;

  /** A new segment has room for at least so many epochs like its first. */
  private static final int LEAST_EPOCHS = 16;

  /** In a full heap, what scans have read keeps this part. */
  private static final int SCANNED_PART = 4;

  /** An old segment leaves the heap once it has not been used for so long. */
  private static final int UNUSED_EPOCHS = 50;

  /** Only use keeps a segment on the disk for longer, since the store serves long look-backs. */
  private static final int MOST_UNUSED_ON_DISK = 1_280;

  /** The segments on the disk are reviewed once in so many epochs. */
  private static final int REVIEW_EPOCHS = 16;

  /** So many segments are searched one by one. Filters cost more than that to write. */
  private static final int FEW_SEGMENTS = 24;

  /** Segments get filters for so long after a window has spanned more. */
  private static final int FILTERED_EPOCHS = 600;

  /**
   * To add a key to a filter costs about as much as to seek one without. So such windows count only
   * once they have sought a key in a segment for each so many of its rows.
   */
  private static final int ROWS_A_LONG_SEARCH = 8;

  /** To move so many rows to the disk is one unit of work. */
  private static final int ROWS_A_UNIT = 4;

  /** A segment, and what decides where it is kept. */
  private static final class Entry {
    final Segment segment;
    final boolean isScanned;
    long filedAt;
    long usedAt;
    long wantedUntil;
    long longSearches;

    Entry(Segment segment, boolean isScanned) {
      this.segment = segment;
      this.isScanned = isScanned;
    }
  }

  private final Scratch scratch;

  /** By their first epochs. */
  private final NavigableMap<Long, Entry> entries = new TreeMap<>();

  /** Each in the order in which they came. */
  private final List<Entry> inHeap = new ArrayList<>();

  private final List<Entry> onDisk = new ArrayList<>();

  /** What those on the disk still take of the heap. */
  private long bytesOnDisk;

  /** Those that scans have read for batches that have yet to look. They stay, whatever the room. */
  private final List<Segment> inHand = new ArrayList<>();

  private @Nullable Entry newest;
  private @Nullable SegmentFilter filter;
  private long mostBytes;
  private long keptEpochs = 1;
  private int keptOnDisk = 1;
  private long now;
  private long reviewAt;
  private long filtersUntil;
  private long workDone;

  KeyIndex(Scratch scratch) {
    this.scratch = scratch;
  }

  void resize(long bytesAtMost) {
    mostBytes = bytesAtMost;
  }

  /**
   * Has it keep the newest epochs that a rule may ask about, whether they are used or not. Those
   * that only a late owner needs are not worth the disk's time, since one scan brings them back.
   */
  void keepFor(RulePlan rule) {
    keptEpochs = Math.max(keptEpochs, RecentPast.epochsFor(rule));
    keptOnDisk = Math.clamp(RecentPast.usualEpochsFor(rule), keptOnDisk, MOST_UNUSED_ON_DISK);
  }

  /** How many of the newest epochs it keeps in the heap, if it has the room. */
  long keptEpochs() {
    return keptEpochs;
  }

  /** The heap that it takes, by estimate. */
  long bytes() {
    long bytes = bytesOnDisk;
    for (Entry entry : inHeap) {
      bytes += entry.segment.bytes();
    }
    return bytes;
  }

  /** A running count of the work of moving segments to the disk. */
  long workDone() {
    return workDone;
  }

  /** Has a segment stay in place of another. */
  void swapInHand(@Nullable Segment old, @Nullable Segment next) {
    inHand.remove(old);
    if (next != null) {
      inHand.add(next);
    }
  }

  boolean has(long epoch) {
    return entryOf(epoch) != null;
  }

  /**
   * The segment that holds an epoch, if any. To ask for it counts as a use, after which it is
   * wanted for as long again as it is old. A backlog's next batch comes sooner than that, since no
   * pass that is slower than the present could end.
   */
  @Nullable Segment segmentOf(long epoch) {
    Entry entry = entryOf(epoch);
    if (entry == null) {
      return null;
    }
    long age = now - entry.filedAt;
    entry.usedAt = now;
    entry.wantedUntil =
        Math.max(
            entry.wantedUntil, now + (age < keptEpochs ? Math.min(age, keptEpochs - age) : age));
    return entry.segment;
  }

  /** Notes that a batch is about to search a segment, and will go on up to an epoch. */
  void noteSearch(Segment segment, OpenBatch batch, long last) {
    long epochs = segment.to() - segment.from() + 1;
    boolean isLong = segment.size() > 0 && (last - segment.to()) / epochs > 2 * FEW_SEGMENTS;
    Entry entry = isLong ? entryOf(segment.from()) : null;
    if (entry != null) {
      // One row with no deadline does not make the others long.
      entry.longSearches += batch.rowsOpenAfter(segment.to() + 2 * FEW_SEGMENTS * epochs).count();
      if (entry.longSearches * ROWS_A_LONG_SEARCH >= segment.size()) {
        filtersUntil = now + FILTERED_EPOCHS;
      }
    }
  }

  private @Nullable Entry entryOf(long epoch) {
    Entry entry = newest != null && newest.segment.from() <= epoch ? newest : lastFrom(epoch);
    return entry != null && epoch <= entry.segment.to() ? entry : null;
  }

  private @Nullable Entry lastFrom(long epoch) {
    Map.Entry<Long, Entry> floor = entries.floorEntry(epoch);
    return floor == null ? null : floor.getValue();
  }

  /** The first epoch after this one at which a segment begins, or else the limit. */
  long nextAfter(long epoch, long limit) {
    Long next = entries.higherKey(epoch);
    return next == null ? limit : Math.min(next, limit);
  }

  /** Files the journal's newest epochs, and returns their segment. */
  Segment add(Batch epochs, Filer filer) {
    Entry entry = file(epochs, filer, /* isScanned= */ false);
    entry.filedAt = ++now;
    newest = entry;
    return entry.segment;
  }

  /** Files earlier epochs that it lacks, which ended so many ago, and returns their segment. */
  Segment fill(Batch epochs, Filer filer, long age) {
    Entry entry = file(epochs, filer, /* isScanned= */ true);
    entry.filedAt = now - age;
    return entry.segment;
  }

  private Entry file(Batch epochs, Filer filer, boolean isScanned) {
    Entry[] chosen = new Entry[1];
    var _ =
        filer.file(
            epochs,
            rows -> {
              chosen[0] = withRoomFor(epochs.epoch(), rows, isScanned);
              return chosen[0].segment;
            });
    chosen[0].usedAt = now;
    return chosen[0];
  }

  private Entry withRoomFor(long epoch, int rows, boolean isScanned) {
    Entry before = lastFrom(epoch);
    long usual = 0;
    if (before != null && before.segment.to() == epoch - 1 && before.isScanned == isScanned) {
      Segment last = before.segment;
      boolean hasRoom = last.hasRoomFor(rows);
      if (hasRoom
          && !last.isOnDisk()
          && last.bytes() < mostBytes / PARTS
          && (isScanned || last.reads() < keptEpochs / PARTS)) {
        return before;
      }
      usual = (long) last.size() + last.size() / (hasRoom ? 8 : 1);
    }
    long most = Math.min(MOST_ROWS, mostBytes / PARTS / Segment.ROW_BYTES / 2);
    long capacity = Math.min(most, Math.max(usual, (long) LEAST_EPOCHS * rows));
    var entry = new Entry(new Segment(epoch, (int) Math.max(rows, capacity)), isScanned);
    entries.put(epoch, entry);
    inHeap.add(entry);
    return entry;
  }

  /**
   * Keeps to its bytes, and drops what is no longer wanted.
   *
   * @param firstEpoch nobody can ask about an earlier one
   */
  void trim(long firstEpoch) {
    for (int at = inHeap.size() - 1; at >= 0; at--) {
      Entry entry = inHeap.get(at);
      if (now - entry.filedAt >= keptEpochs
          && !isUsedLately(entry)
          && !inHand.contains(entry.segment)) {
        evict(entry);
      }
    }
    if (now >= reviewAt) {
      reviewAt = now + REVIEW_EPOCHS;
      dropFromDisk(entry -> entry.segment.to() < firstEpoch || !isWanted(entry));
    }
    for (Entry next; bytes() > mostBytes && (next = nextToEvict()) != null; ) {
      evict(next);
    }
    // A busy node's segment takes longer to write than an epoch lasts, and no step should wait.
    Entry next = bytes() > mostBytes - 2 * (mostBytes / PARTS) ? nextToEvict() : null;
    if (next != null && !next.equals(newest) && isWorthTheDisk(next)) {
      next.segment.prepareToMove(scratch);
    }
  }

  private boolean isWorthTheDisk(Entry entry) {
    return isWanted(entry) && bytesOnDisk < mostBytes / 2;
  }

  private boolean isUsedLately(Entry entry) {
    return now - entry.usedAt <= UNUSED_EPOCHS;
  }

  private boolean isWanted(Entry entry) {
    return isUsedLately(entry) || now < entry.wantedUntil || now - entry.filedAt < keptOnDisk;
  }

  private @Nullable Entry nextToEvict() {
    long scanned =
        inHeap.stream()
            .filter(each -> each.isScanned)
            .mapToLong(each -> each.segment.bytes())
            .sum();
    boolean ofAScan = scanned > mostBytes / SCANNED_PART;
    return inHeap.stream()
        .filter(each -> !inHand.contains(each.segment))
        .min(
            Comparator.comparing((Entry each) -> each.isScanned != ofAScan)
                .thenComparingLong(each -> each.isScanned ? each.usedAt : each.filedAt))
        .orElse(null);
  }

  private void evict(Entry entry) {
    inHeap.remove(entry);
    Segment segment = entry.segment;
    if (isWorthTheDisk(entry) && segment.moveTo(scratch, () -> filterFor(segment.size()))) {
      workDone += segment.size() / ROWS_A_UNIT;
      onDisk.add(entry);
      bytesOnDisk += segment.bytes();
    } else {
      forget(entry);
    }
  }

  private @Nullable SegmentFilter filterFor(int rows) {
    if (now >= filtersUntil || onDisk.size() < FEW_SEGMENTS) {
      return null;
    } else if (filter == null || !filter.takes(rows)) {
      filter = SegmentFilter.create(rows, scratch);
    }
    return filter;
  }

  /** Gives back all its room on the disk. */
  void leaveTheDisk() {
    inHeap.forEach(entry -> entry.segment.cancelMove());
    dropFromDisk(_ -> true);
  }

  private void dropFromDisk(Predicate<Entry> isUnwanted) {
    onDisk.removeIf(
        entry -> {
          boolean goes = isUnwanted.test(entry) && !inHand.contains(entry.segment);
          if (goes) {
            bytesOnDisk -= entry.segment.bytes();
            forget(entry);
          }
          return goes;
        });
  }

  private void forget(Entry entry) {
    entries.remove(entry.segment.from());
    newest = entry.equals(newest) ? null : newest;
    entry.segment.drop();
  }

  /** Drops every segment, since events are filed in another way from now on. */
  void clear() {
    List.copyOf(entries.values()).forEach(this::forget);
    inHeap.clear();
    onDisk.clear();
    bytesOnDisk = 0;
  }
}
